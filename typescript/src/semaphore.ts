import type { Deadline } from "./deadline.js";

/** Grants its permits in the order of the requests. */
export class Semaphore {
  readonly #waiters = new Set<() => void>();
  #freePermitCount: number;

  constructor(permitCount: number) {
    this.#freePermitCount = permitCount;
  }

  /** Rejects with a NotAppliedError if the deadline passes first. */
  async acquirePermit(deadline: Deadline): Promise<void> {
    if (this.#freePermitCount > 0) {
      this.#freePermitCount--;
      return;
    }
    await new Promise<void>((resolve, reject) => {
      const grantPermit = () => {
        clearTimeout(timer);
        resolve();
      };
      const timer = setTimeout(() => {
        this.#waiters.delete(grantPermit);
        reject(deadline.createTimeoutError());
      }, deadline.getRemainingMillis());
      this.#waiters.add(grantPermit);
    });
  }

  releasePermit(): void {
    const [grantPermit] = this.#waiters;
    if (grantPermit) {
      this.#waiters.delete(grantPermit);
      grantPermit();
    } else {
      this.#freePermitCount++;
    }
  }
}
