import type { Deadline } from "./deadline.js";
import { hasReason, NotAppliedError } from "./errors.js";
import type { Gateways, RequestBody } from "./gateways.js";
import { encodeRange, readRecords, scanRecords } from "./reads.js";
import { encodeKey, formatKey, type Key, type StoredRecord } from "./values.js";

/** The cluster remembers the outcomes of recent ids only. */
const MAX_ID_AGE_MILLIS = 1000;

interface ReadReply {
  position: string;
  retryToken: string;
  transactionId?: string;
}

/** The reads of one run of a transaction's function, which all have the snapshot of the first. */
export class Attempt {
  /** The attempt is lost even if the function catches this error, and leaves an idempotency key unused. */
  readFailure?: NotAppliedError;
  readonly #gateways: Gateways;
  readonly #deadline: Deadline;
  readonly #startMillis = performance.now();
  readonly #readsByKey = new Map<string, { key: Key; value?: Buffer }>();
  readonly #ranges: RequestBody[] = [];
  #retryToken: string | null;
  #position?: string;
  #transactionId?: string;
  #lastRead: Promise<unknown> = Promise.resolve();
  #pendingReadCount = 0;

  constructor(gateways: Gateways, deadline: Deadline, retryToken: string | null) {
    this.#gateways = gateways;
    this.#deadline = deadline;
    this.#retryToken = retryToken;
  }

  readValues(keys: readonly Key[]): Promise<(Buffer | undefined)[]> {
    return this.#queueRead(async () => {
      const missingKeys = keys.filter((key) => !this.#readsByKey.has(formatKey(key)));
      const records = await readRecords(this.#sendRead, missingKeys);
      for (const [index, key] of missingKeys.entries()) {
        this.#readsByKey.set(formatKey(key), { key, value: records[index]?.value });
      }
      return keys.map((key) => this.#readsByKey.get(formatKey(key))?.value);
    });
  }

  scanRange(start: Key, limit: number): Promise<StoredRecord[]> {
    return this.#queueRead(async () => {
      const records = await scanRecords(this.#sendRead, start, limit);
      this.#ranges.push(encodeRange(start, records[limit - 1]?.key));
      return records;
    });
  }

  hasPendingReads(): boolean {
    return this.#pendingReadCount > 0;
  }

  /** Waits for reads that the function has not awaited, so that the attempt has its last token. */
  async waitForReads(): Promise<void> {
    await this.#lastRead;
  }

  /** Returns the id that came with the first read, while that is recent. */
  getTransactionId(): string | undefined {
    return performance.now() - this.#startMillis < MAX_ID_AGE_MILLIS ? this.#transactionId : undefined;
  }

  encodeOptions(): RequestBody {
    return { options: { retryToken: this.#retryToken } };
  }

  encodeReadSet(): RequestBody {
    const keys = [...this.#readsByKey.values()].map((read) => encodeKey(read.key));
    return this.#position === undefined ? {} : { readSet: { position: this.#position, keys, ranges: this.#ranges } };
  }

  /** Concurrent reads run in turn, because each needs the position and the token of the previous one. */
  #queueRead<Result>(read: () => Promise<Result>): Promise<Result> {
    this.#pendingReadCount++;
    const result = this.#lastRead.then(read).finally(() => this.#pendingReadCount--);
    this.#lastRead = result.catch(() => undefined);
    return result;
  }

  readonly #sendRead = async <Reply>(operation: string, body: RequestBody): Promise<Reply> => {
    const options = { retryToken: this.#retryToken, atPosition: this.#position };
    try {
      const reply: Reply & ReadReply = await this.#gateways.sendRequest(
        operation,
        { ...body, options },
        this.#deadline,
      );
      this.#position = reply.position;
      this.#retryToken = reply.retryToken;
      this.#transactionId = reply.transactionId ?? this.#transactionId;
      return reply;
    } catch (error) {
      if (
        hasReason(error, "quota_exceeded", "permission_denied") ||
        (error instanceof NotAppliedError && error.retry)
      ) {
        this.readFailure = error;
      }
      throw error;
    }
  };
}
