import type { Attempt } from "./attempt.js";
import type { RequestBody } from "./gateways.js";
import { getLimit, type ScanOptions } from "./reads.js";
import {
  type Bytes,
  checkOptions,
  copyBytes,
  copyKey,
  type Entry,
  encodeBytes,
  encodeInteger,
  encodeKey,
  formatKey,
  type JsonBytes,
  type JsonKey,
  Key,
} from "./values.js";
import { runUntracked } from "./work-tracker.js";

export type Expiry = { timeToLiveMillis: number } | { expiryTime: Date };

export interface CounterBounds {
  minimum?: number | bigint;
  maximum?: number | bigint;
}

/** A put, or without a value a delete. */
interface Write {
  key: Key;
  value?: Buffer;
  expiryFields?: Record<string, string>;
}

/** The argument of a transaction's function. It reads its own writes, and ends when that function does. */
export class Transaction {
  /** @internal */
  storedResult?: JsonBytes;
  readonly #attempt: Attempt;
  readonly #writesByKey = new Map<string, Write>();
  readonly #additions: { key: JsonKey; [field: string]: unknown }[] = [];
  #hasEnded = false;
  #lateCallError?: Error;

  /** @internal */
  constructor(attempt: Attempt) {
    this.#attempt = attempt;
  }

  /** Returns the value, or undefined if there is no record. */
  get(key: Key): Promise<Buffer | undefined> {
    return runUntracked(async () => (await this.#readValues([key]))[0]);
  }

  /** Reads up to 1,000 keys with one request. */
  getAll(keys: readonly Key[]): Promise<(Buffer | undefined)[]> {
    return runUntracked(() => this.#readValues(keys));
  }

  /** Returns records in the order of their sort keys. Any write in the covered range is a conflict. */
  scan(table: string, partitionKey: Bytes, options: ScanOptions = {}): Promise<Entry[]> {
    return runUntracked(() => this.#scanEntries(table, partitionKey, options));
  }

  async #readValues(keys: readonly Key[]): Promise<(Buffer | undefined)[]> {
    this.#checkActive();
    const writes = keys.map((key) => this.#writesByKey.get(formatKey(key)));
    const unwrittenKeys = keys.filter((_, index) => !writes[index]).map(copyKey);
    const storedValues = (await this.#attempt.readValues(unwrittenKeys)).values();
    return writes
      .map((write) => (write ? write.value : storedValues.next().value))
      .map((value) => value && copyBytes(value));
  }

  async #scanEntries(table: string, partitionKey: Bytes, options: ScanOptions): Promise<Entry[]> {
    this.#checkActive();
    const limit = getLimit(options);
    const start = new Key(table, partitionKey, options.prefix);
    const writes = [...this.#writesByKey.values()].filter((write) => startsWith(write.key, start));
    // Each own delete can hide one stored record.
    const records = await this.#attempt.scanRange(start, limit + writes.filter((write) => !write.value).length);
    return [...new Map([...records, ...writes].map((entry) => [formatKey(entry.key), entry])).values()]
      .flatMap(({ key, value }) => (value ? [{ key: copyKey(key), value: copyBytes(value) }] : []))
      .sort((left, right) => left.key.sortKey.compare(right.key.sortKey))
      .slice(0, limit);
  }

  put(key: Key, value: Bytes, expiry?: Expiry): void {
    this.#checkActive();
    this.#writesByKey.set(formatKey(key), {
      key: copyKey(key),
      value: copyBytes(value),
      expiryFields: expiry === undefined || expiry === null ? undefined : encodeExpiry(expiry),
    });
  }

  delete(key: Key): void {
    this.#checkActive();
    this.#writesByKey.set(formatKey(key), { key: copyKey(key) });
  }

  /** Never conflicts. A sum outside the bounds fails the transaction with the reason "out_of_bounds". */
  addToCounter(key: Key, delta: number | bigint, bounds: CounterBounds = {}): void {
    this.#checkActive();
    checkOptions(bounds, "minimum", "maximum");
    const { minimum, maximum } = bounds;
    this.#additions.push({
      key: encodeKey(key),
      delta: encodeInteger("delta", delta),
      minimum: minimum === undefined ? undefined : encodeInteger("minimum", minimum),
      maximum: maximum === undefined ? undefined : encodeInteger("maximum", maximum),
    });
  }

  /** Stores up to 64 KiB with the idempotency key, for every repeat of the transaction. */
  setStoredResult(result: Bytes): void {
    this.#checkActive();
    this.storedResult = encodeBytes(result);
  }

  /** @internal */
  endTransaction(): void {
    this.#hasEnded = true;
    if (this.#attempt.hasPendingReads()) {
      this.#lateCallError = new Error(
        "the transaction has ended during a read; its function must await all of its work",
      );
    }
  }

  /** @internal */
  checkNoLateCall(): void {
    if (this.#lateCallError) {
      throw this.#lateCallError;
    }
  }

  /** @internal */
  hasWrites(): boolean {
    return this.#writesByKey.size > 0 || this.#additions.length > 0;
  }

  /** @internal */
  encodeWrites(): RequestBody {
    const writes = [...this.#writesByKey.values()];
    return {
      puts: writes.flatMap(({ key, value, expiryFields }) =>
        value ? [{ key: encodeKey(key), value: encodeBytes(value), ...expiryFields }] : [],
      ),
      deletes: writes.filter((write) => !write.value).map((write) => encodeKey(write.key)),
      additions: this.#additions,
    };
  }

  /** @internal */
  encodeWrittenKeys(): RequestBody {
    return {
      keys: [...this.#writesByKey.values()].map((write) => encodeKey(write.key)),
      counters: this.#additions.map((addition) => addition.key),
    };
  }

  #checkActive(): void {
    if (this.#hasEnded) {
      this.#lateCallError = new Error("the transaction has ended; its function must await all of its work");
      throw this.#lateCallError;
    }
  }
}

function encodeExpiry(expiry: Expiry): Record<string, string> {
  checkOptions(expiry, "timeToLiveMillis", "expiryTime");
  if ("timeToLiveMillis" in expiry && "expiryTime" in expiry) {
    throw new TypeError("expiry has both timeToLiveMillis and expiryTime");
  }
  return "expiryTime" in expiry
    ? { expiryTimeMillis: encodeInteger("expiryTime", expiry.expiryTime.getTime()) }
    : { timeToLiveMillis: encodeInteger("timeToLiveMillis", expiry.timeToLiveMillis) };
}

function startsWith(key: Key, start: Key): boolean {
  return (
    key.table === start.table &&
    key.partitionKey.equals(start.partitionKey) &&
    key.sortKey.subarray(0, start.sortKey.length).equals(start.sortKey)
  );
}
