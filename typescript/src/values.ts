/** A string stands for its UTF-8 bytes. */
export type Bytes = string | Uint8Array;

/** The key of a record or of a counter. */
export class Key {
  readonly table: string;
  readonly partitionKey: Buffer;
  readonly sortKey: Buffer;

  constructor(table: string, partitionKey: Bytes, sortKey: Bytes = "") {
    this.table = copyBytes(table).toString();
    this.partitionKey = copyBytes(partitionKey);
    this.sortKey = copyBytes(sortKey);
  }
}

export interface Entry {
  key: Key;
  value: Buffer;
}

export interface StoredRecord extends Entry {
  /** The position of the commit that wrote the record. */
  version: bigint;
  expiryTime?: Date;
}

export interface Counter {
  key: Key;
  value: bigint;
}

export type JsonBytes = string | { base64: string };

export interface JsonKey {
  table: string;
  partitionKey: JsonBytes;
  sortKey?: JsonBytes;
}

export interface JsonPut {
  key: JsonKey;
  value: JsonBytes;
  expiryTimeMillis?: string;
}

export interface JsonRecord extends JsonPut {
  version: string;
}

export interface JsonCounter {
  key: JsonKey;
  value: string;
}

/** The last time that a Date can hold. */
const MAX_TIME_MILLIS = 8.64e15;

export function copyBytes(value: Bytes): Buffer {
  if (value instanceof Uint8Array) {
    return Buffer.from(value);
  }
  if (typeof value !== "string") {
    throw new TypeError(`a value of type=${typeof value} is neither a string nor a Uint8Array`);
  }
  // Buffer.from would replace it, so that different strings name the same key.
  if (!value.isWellFormed()) {
    throw new TypeError("a string has an unpaired surrogate, which UTF-8 cannot encode");
  }
  return Buffer.from(value);
}

/** Returns the decimal form of an integer. A number above 2^53 may have been rounded, so it is refused. */
export function encodeInteger(name: string, value: number | bigint): string {
  if (typeof value !== "bigint" && !Number.isSafeInteger(value)) {
    throw new RangeError(`${name}=${value} is neither a safe integer nor a bigint`);
  }
  return value.toString();
}

/** Returns the integer that a caller has stored, exactly or as a decimal string. */
export function convertInteger(name: string, value: number | bigint | string): bigint {
  return BigInt(typeof value === "string" && /^-?\d+$/.test(value) ? value : encodeInteger(name, value as bigint));
}

/** Throws unless `options` has only `names`, because a misspelled bound or idempotency key would be ignored. */
export function checkOptions(options: object, ...names: string[]): void {
  if (typeof options !== "object") {
    throw new TypeError(`options=${options} is not an object with some of [${names.join(", ")}]`);
  }
  const unknownName = Object.keys(options).find((name) => !names.includes(name));
  if (unknownName !== undefined) {
    throw new TypeError(`option=${unknownName} is not one of [${names.join(", ")}]`);
  }
}

/** The fields and buffers of a caller's key can change. */
export function copyKey(key: Key): Key {
  return new Key(key.table, key.partitionKey, key.sortKey);
}

export function encodeBytes(value: Bytes): JsonBytes {
  return { base64: copyBytes(value).toString("base64") };
}

export function decodeBytes(value: JsonBytes): Buffer {
  return typeof value === "string" ? Buffer.from(value) : Buffer.from(value.base64, "base64");
}

export function encodeKey(key: Key): JsonKey {
  return { table: key.table, partitionKey: encodeBytes(key.partitionKey), sortKey: encodeBytes(key.sortKey) };
}

export function decodeKey(key: JsonKey): Key {
  return new Key(key.table, decodeBytes(key.partitionKey), decodeBytes(key.sortKey ?? ""));
}

/** Returns a string that is equal exactly for equal keys. */
export function formatKey(key: Key): string {
  return JSON.stringify(encodeKey(key));
}

export function decodeTime(timeMillis: string | undefined): Date | undefined {
  return timeMillis === undefined ? undefined : new Date(Math.min(Number(timeMillis), MAX_TIME_MILLIS));
}

export function decodePut(put: JsonPut): Omit<StoredRecord, "version"> {
  return { key: decodeKey(put.key), value: decodeBytes(put.value), expiryTime: decodeTime(put.expiryTimeMillis) };
}

export function decodeRecord(record: JsonRecord): StoredRecord {
  return { ...decodePut(record), version: BigInt(record.version) };
}

export function decodeCounter(counter: JsonCounter): Counter {
  return { key: decodeKey(counter.key), value: BigInt(counter.value) };
}
