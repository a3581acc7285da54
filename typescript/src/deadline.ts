import { setTimeout as sleep } from "node:timers/promises";
import { NotAppliedError } from "./errors.js";

/** The limit of Node's timers. */
const MAX_TIMEOUT_MILLIS = 2 ** 31 - 1;
const MIN_BACKOFF_MILLIS = 2;
const MAX_BACKOFF_MILLIS = 500;

/** The time limit of one call, and the backoff between its retries. */
export class Deadline {
  /** For each gateway that was silent during this call, the longer timeout of its next request. */
  readonly silenceTimeoutsByIndex = new Map<number, number>();
  lastFailure: unknown;
  /** Whether a write of this call has ended without an answer that holds for all of its copies. */
  mayHaveCopy = false;
  readonly #timeoutMillis: number;
  readonly #endMillis: number;
  #backoffMillis = MIN_BACKOFF_MILLIS;

  constructor(timeoutMillis: number) {
    if (!(timeoutMillis >= 1 && timeoutMillis <= MAX_TIMEOUT_MILLIS)) {
      throw new RangeError(`timeoutMillis=${timeoutMillis} is not from 1 to ${MAX_TIMEOUT_MILLIS}`);
    }
    this.#timeoutMillis = timeoutMillis;
    this.#endMillis = performance.now() + timeoutMillis;
  }

  /** Throws NotAppliedError once no time remains. */
  getRemainingMillis(): number {
    const remainingMillis = Math.floor(this.#endMillis - performance.now());
    if (remainingMillis <= 0) {
      throw this.createTimeoutError();
    }
    return remainingMillis;
  }

  endsWithin(durationMillis: number): boolean {
    return this.#endMillis - performance.now() < durationMillis;
  }

  createTimeoutError(): NotAppliedError {
    const message = `timeoutMillis=${this.#timeoutMillis} passed; lastFailure=${this.lastFailure}`;
    return new NotAppliedError({ error: "timeout", message }, this.lastFailure);
  }

  async waitFor(delayMillis: number): Promise<void> {
    if (delayMillis > 0) {
      await sleep(Math.min(delayMillis, this.getRemainingMillis()));
    }
  }

  async waitForRetry(failure: unknown): Promise<void> {
    this.lastFailure = failure;
    await this.waitFor(Math.random() * this.#backoffMillis);
    this.#backoffMillis = Math.min(2 * this.#backoffMillis, MAX_BACKOFF_MILLIS);
  }
}
