import { Deadline } from "./deadline.js";
import { OutcomeUnknownError } from "./errors.js";
import { type ChangeEvent, type ChangePage, decodeEvent } from "./feed.js";
import type { Gateways } from "./gateways.js";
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
  readonly #gateways: Gateways;
  readonly #timeoutMillis: number;
  #after?: string;
  #logId?: string;
  #hasUnacknowledgedChanges = false;
  #acknowledgementMillis = performance.now();

  /** @internal */
  constructor(name: string, gateways: Gateways, timeoutMillis: number) {
    this.#name = name;
    this.#gateways = gateways;
    this.#timeoutMillis = timeoutMillis;
  }

  /** Returns the next page, at first after the stored position, or an empty one after about a second. */
  async readPage(): Promise<ChangePage> {
    const request = { feed: this.#name, after: this.#after, logId: this.#logId };
    const page = await this.#gateways.sendRequest<JsonPage>("read-feed", request, new Deadline(this.#timeoutMillis));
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

  /**
   * Raises the stored position, by default past all pages so far. That of empty ones is stored every 5 s. Repeat the
   * call after an OutcomeUnknownError.
   */
  async acknowledge(position?: bigint): Promise<void> {
    if (position !== undefined) {
      const request = { feed: this.#name, position: encodeInteger("position", position), logId: this.#logId };
      const deadline = new Deadline(this.#timeoutMillis);
      await this.#gateways.sendRequest("acknowledge-feed", request, deadline).catch((cause) => {
        const message = `the acknowledgement has failed, but another copy may take effect: ${cause}`;
        throw deadline.mayHaveCopy ? new OutcomeUnknownError(message, { cause }) : cause;
      });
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
