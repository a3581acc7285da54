import type { RequestBody } from "./gateways.js";
import {
  type Bytes,
  checkOptions,
  decodeRecord,
  encodeBytes,
  encodeKey,
  type JsonRecord,
  type Key,
  type StoredRecord,
} from "./values.js";

export const MAX_PAGE_SIZE = 1000;

export interface ScanOptions {
  /** The start of every sort key. */
  prefix?: Bytes;
  /** The most records. By default there is no limit. */
  limit?: number;
}

export interface RecordPage {
  records: JsonRecord[];
  next?: RequestBody;
}

export type ReadSender = <Reply>(operation: string, body: RequestBody) => Promise<Reply>;

export async function readRecords(sendRead: ReadSender, keys: readonly Key[]): Promise<(StoredRecord | undefined)[]> {
  if (keys.length === 0) {
    return [];
  }
  const reply = await sendRead<RecordPage>("read", { keys: keys.map(encodeKey) });
  return reply.records.map((record) => ("value" in record ? decodeRecord(record) : undefined));
}

export async function scanRecords(sendRead: ReadSender, start: Key, limit: number): Promise<StoredRecord[]> {
  const records: StoredRecord[] = [];
  for (let request: RequestBody | undefined = encodeRange(start); request && records.length < limit;) {
    const pageSize = Math.min(MAX_PAGE_SIZE, limit - records.length);
    const page: RecordPage = await sendRead("scan", { ...request, limit: pageSize });
    records.push(...page.records.map(decodeRecord));
    request = page.next;
  }
  return records;
}

export function getLimit(options: ScanOptions): number {
  checkOptions(options, "prefix", "limit");
  const { limit = Number.POSITIVE_INFINITY } = options;
  if (!(limit >= 1 && limit === Math.floor(limit))) {
    throw new RangeError(`limit=${limit} is not a positive integer`);
  }
  return limit;
}

/** Returns the range of the keys whose sort key starts with that of `start`, through any `lastKey`. */
export function encodeRange(start: Key, lastKey?: Key): RequestBody {
  const partition = { table: start.table, partitionKey: encodeBytes(start.partitionKey) };
  const first = encodeBytes(start.sortKey);
  return lastKey
    ? { ...partition, from: first, to: encodeBytes(Buffer.concat([lastKey.sortKey, Buffer.of(0)])) }
    : { ...partition, prefix: first };
}
