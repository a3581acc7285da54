import { type ChangeEvent, type ChangePage, decodeEvent } from "./feed.js";
import type { ReadSender } from "./reads.js";
import { decodeTime, encodeInteger } from "./values.js";

/** An acknowledgement is a commit, which ends the next empty page. */
const IDLE_INTERVAL_MILLIS = 5000;

interface JsonPage {
  transactions: ChangeEvent[];
  position: string;
  logId: string;
  logTimeMillis?: string;
}

/** A change feed whose position the cluster stores, for one call at a time. It needs no closing. */
export class NamedFeed {
  readonly #name: string;
  readonly #createSender: () => ReadSender;
  #after?: string;
  #logId?: string;
  #hasUnacknowledgedChanges = false;
  #acknowledgementMillis = performance.now();

  /** @internal */
  constructor(name: string, createSender: () => ReadSender) {
    this.#name = name;
    this.#createSender = createSender;
  }

  /** Returns the next page, at first after the stored position, or an empty one after about a second. */
  async readPage(): Promise<ChangePage> {
    const request = { feed: this.#name, after: this.#after, logId: this.#logId };
    const page = await this.#createSender()<JsonPage>("read-feed", request);
    this.#after = page.position;
    this.#logId = page.logId;
    this.#hasUnacknowledgedChanges ||= page.transactions.length > 0;
    return {
      transactions: page.transactions.map(decodeEvent),
      position: BigInt(page.position),
      logId: BigInt(page.logId),
      logTime: decodeTime(page.logTimeMillis),
    };
  }

  /** Raises the stored position, by default past all pages so far. That of empty ones is stored every 5 s. */
  async acknowledge(position?: bigint): Promise<void> {
    if (position !== undefined) {
      const request = { feed: this.#name, position: encodeInteger("position", position), logId: this.#logId };
      await this.#createSender()("acknowledge-feed", request);
    } else if (
      this.#after !== undefined &&
      (this.#hasUnacknowledgedChanges || performance.now() - this.#acknowledgementMillis >= IDLE_INTERVAL_MILLIS)
    ) {
      await this.acknowledge(BigInt(this.#after));
      this.#hasUnacknowledgedChanges = false;
      this.#acknowledgementMillis = performance.now();
    }
  }
}
