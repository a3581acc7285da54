import { Deadline } from "./deadline.js";
import { decodeFailure, isGatewayFailure } from "./errors.js";
import type { Gateway } from "./gateway.js";
import type { Gateways } from "./gateways.js";
import {
  type Counter,
  decodeCounter,
  decodeKey,
  decodePut,
  decodeTime,
  encodeInteger,
  type JsonCounter,
  type JsonKey,
  type JsonPut,
  type Key,
  type StoredRecord,
} from "./values.js";

export interface ChangeFeedOptions {
  /** The feed starts after this position of this log, such as a stored page. By default, at the first iteration. */
  after?: { position: bigint; logId: bigint };
  /** By default, all tables. */
  tables?: readonly string[];
  /** The start of the selected partition keys. By default, all. */
  partitionPrefix?: string;
}

export interface CommittedTransaction {
  position: bigint;
  commitTime?: Date;
  puts: Omit<StoredRecord, "version">[];
  deletes: Key[];
  /** Those of the deletes that expiry caused. */
  expired: Key[];
  counters: Counter[];
}

export interface ChangePage {
  transactions: CommittedTransaction[];
  /** The feed is complete up to this position. */
  position: bigint;
  logId: bigint;
  /** At the end of the log, its time. A record whose expiry time is not later has expired. */
  logTime?: Date;
}

export interface ChangeEvent {
  position: string;
  commitTimeMillis?: string;
  puts: JsonPut[];
  deletes: JsonKey[];
  expired: JsonKey[];
  counters: JsonCounter[];
}

/** Yields each page once. After a failure it continues from the last whole page, at any gateway. */
export async function* readChanges(
  gateways: Gateways,
  start: NonNullable<ChangeFeedOptions["after"]>,
  { tables = [], partitionPrefix }: ChangeFeedOptions,
  timeoutMillis: number,
): AsyncGenerator<ChangePage> {
  for (let after = start; ;) {
    const parameters = new URLSearchParams([
      ["after", encodeInteger("position", after.position)],
      ["logId", encodeInteger("logId", after.logId)],
      ["progress", "true"],
      ...tables.map((table): [string, string] => ["table", table]),
    ]);
    if (partitionPrefix) {
      parameters.append("partitionPrefix", partitionPrefix);
    }
    const { pages, firstPage } = await gateways.repeatExchange(async (gateway, silenceMillis) => {
      const pages = streamPages(gateway, `/v1/changes?${parameters}`, silenceMillis);
      return { pages, firstPage: (await pages.next()).value };
    }, new Deadline(timeoutMillis));
    try {
      for (let page = firstPage; ; page = (await pages.next()).value) {
        after = { position: page.position, logId: page.logId };
        yield page;
      }
    } catch (error) {
      if (!isGatewayFailure(error)) {
        throw error;
      }
    } finally {
      await pages.return(undefined as never);
    }
  }
}

/** Yields the pages of one response, and fails when that ends. */
async function* streamPages(gateway: Gateway, path: string, silenceMillis: number): AsyncGenerator<ChangePage, never> {
  const response = await gateway.openResponse({ path, silenceMillis });
  try {
    let transactions: CommittedTransaction[] = [];
    let type = "";
    for await (const line of splitLines(response.setEncoding("utf8"))) {
      if (line === "" || line.startsWith("event: ")) {
        type = line.slice("event: ".length);
      } else if (line.startsWith("data: ")) {
        const data = line.slice("data: ".length);
        if (type === "failure") {
          throw decodeFailure(gateway.url, data);
        }
        if (type === "progress") {
          const { position, logId, logTimeMillis } = JSON.parse(data);
          yield { transactions, position: BigInt(position), logId: BigInt(logId), logTime: decodeTime(logTimeMillis) };
          transactions = [];
        } else {
          transactions.push(decodeEvent(JSON.parse(data)));
        }
      }
    }
    throw new Error("the stream of changes has ended");
  } catch (error) {
    throw gateway.convertError(error);
  } finally {
    response.destroy();
  }
}

/** Unlike node:readline, this pauses its input for a slow consumer, and keeps U+2028 within a line. */
async function* splitLines(chunks: AsyncIterable<string>): AsyncGenerator<string> {
  let partialLine = "";
  for await (const chunk of chunks) {
    const lines = chunk.split("\n");
    lines[0] = partialLine + lines[0];
    partialLine = lines.pop() ?? "";
    yield* lines;
  }
}

export function decodeEvent(event: ChangeEvent): CommittedTransaction {
  return {
    position: BigInt(event.position),
    commitTime: decodeTime(event.commitTimeMillis),
    puts: event.puts.map(decodePut),
    deletes: event.deletes.map(decodeKey),
    expired: event.expired.map(decodeKey),
    counters: event.counters.map(decodeCounter),
  };
}
