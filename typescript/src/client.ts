import { readFileSync } from "node:fs";
import { join } from "node:path";
import { createSecureContext, type SecureContext } from "node:tls";
import { type IdempotencyKey, resolveOutcome } from "./commits.js";
import { Deadline } from "./deadline.js";
import { type ChangeFeedOptions, type ChangePage, readChanges } from "./feed.js";
import { Gateway } from "./gateway.js";
import { Gateways, type RequestBody } from "./gateways.js";
import { NamedFeed } from "./named-feed.js";
import {
  encodeRange,
  getLimit,
  MAX_PAGE_SIZE,
  type ReadSender,
  type RecordPage,
  readRecords,
  type ScanOptions,
  scanRecords,
} from "./reads.js";
import { type TransactionFunction, type TransactionResult, TransactionRunner } from "./runner.js";
import {
  type Bytes,
  type Counter,
  checkOptions,
  convertInteger,
  decodeCounter,
  decodeRecord,
  encodeKey,
  type JsonCounter,
  Key,
  type StoredRecord,
} from "./values.js";

export interface ClientOptions {
  /** Holds ca.crt and the identity's .pem file, and turns on TLS. */
  credentialsDirectory?: string;
  /** By default "read-write". */
  identity?: string;
  /** The limit of each call with all of its retries, by default 10,000. */
  timeoutMillis?: number;
  /** Permits other than loopback addresses without TLS. */
  allowInsecure?: boolean;
}

export interface TransactionOptions {
  idempotencyKey?: IdempotencyKey;
  timeoutMillis?: number;
}

/** A process needs only one client. */
export class Client {
  readonly #gateways: Gateways;
  readonly #timeoutMillis: number;

  /** `urls` are those of the gateways' HTTP listeners, as an array or comma-separated. */
  constructor(urls: string | readonly string[], options: ClientOptions = {}) {
    checkOptions(options, "credentialsDirectory", "identity", "timeoutMillis", "allowInsecure");
    const { credentialsDirectory, identity = "read-write", timeoutMillis = 10_000, allowInsecure = false } = options;
    const secureContext =
      credentialsDirectory === undefined ? undefined : loadCredentials(credentialsDirectory, identity);
    const urlList = typeof urls === "string" ? urls.split(",") : urls;
    this.#gateways = new Gateways(urlList.map((url) => new Gateway(url, secureContext, allowInsecure)));
    this.#timeoutMillis = timeoutMillis;
  }

  /** Closes all connections. Calls that are still running fail. */
  close(): void {
    this.#gateways.closeConnections();
  }

  /**
   * Runs a function, and commits its writes atomically and at most once. After a conflict the function runs again, so
   * it should have no other side effects. Rejects with its error, a NotAppliedError or an OutcomeUnknownError.
   */
  async runTransaction<Value>(
    run: TransactionFunction<Value>,
    options: TransactionOptions = {},
  ): Promise<TransactionResult<Value>> {
    checkOptions(options, "idempotencyKey", "timeoutMillis");
    const { idempotencyKey, timeoutMillis = this.#timeoutMillis } = options;
    return new TransactionRunner(this.#gateways, new Deadline(timeoutMillis), run, idempotencyKey).runTransaction();
  }

  /**
   * Returns the position of the commit that an OutcomeUnknownError names, or undefined if it has had no effect. Both
   * answers are final: a commit that is still undecided is cancelled.
   */
  async resolveOutcome(transactionId: string): Promise<bigint | undefined> {
    const position = await resolveOutcome(this.#gateways, transactionId, new Deadline(this.#timeoutMillis));
    return position === undefined ? undefined : BigInt(position);
  }

  /** Reads up to 1,000 keys at one current snapshot. An absent record is undefined. */
  async getRecords(keys: readonly Key[]): Promise<(StoredRecord | undefined)[]> {
    return readRecords(this.#createReadSender(), keys);
  }

  async getCounter(key: Key): Promise<bigint> {
    const reply = await this.#createReadSender()<{ counters: [JsonCounter] }>("read", { counters: [encodeKey(key)] });
    return BigInt(reply.counters[0].value);
  }

  /** Returns records in the order of their sort keys. Each page of 1,000 has a snapshot of its own. */
  async scan(table: string, partitionKey: Bytes, options: ScanOptions = {}): Promise<StoredRecord[]> {
    return scanRecords(this.#createReadSender(), new Key(table, partitionKey, options.prefix), getLimit(options));
  }

  /** Returns the counters that are not 0, in the order of their sort keys, in pages like those of scan. */
  async scanCounters(table: string, partitionKey: Bytes, prefix: Bytes = ""): Promise<Counter[]> {
    const sendRead = this.#createReadSender();
    const counters: Counter[] = [];
    let request: RequestBody | undefined = {
      ...encodeRange(new Key(table, partitionKey, prefix)),
      limit: MAX_PAGE_SIZE,
    };
    while (request) {
      const page: { counters: JsonCounter[]; next?: RequestBody } = await sendRead("scan-counters", request);
      counters.push(...page.counters.map(decodeCounter));
      request = page.next;
    }
    return counters;
  }

  /** Yields all records of a table at one snapshot, in no order, and at least one page. Each has its own timeout. */
  async *scanTable(table: string): AsyncGenerator<{ records: StoredRecord[]; position: bigint; logId: bigint }> {
    for (let request: RequestBody | undefined = { table }; request;) {
      const page: RecordPage & { position: string; logId: string } = await this.#createReadSender()(
        "scan-table",
        request,
      );
      yield { records: page.records.map(decodeRecord), position: BigInt(page.position), logId: BigInt(page.logId) };
      request = page.next;
    }
  }

  /** Yields the committed transactions in log order, and an empty page about once a second. */
  async *readChanges(options: ChangeFeedOptions = {}): AsyncGenerator<ChangePage> {
    checkOptions(options, "after", "tables", "partitionPrefix");
    const start =
      options.after ?? (await this.#createReadSender()<{ position: string; logId: string }>("position", {}));
    const after = { position: convertInteger("position", start.position), logId: convertInteger("logId", start.logId) };
    yield* readChanges(this.#gateways, after, options, this.#timeoutMillis);
  }

  /** Returns the feed that `sealstore feed create` has named. Its first call fails if there is none. */
  openNamedFeed(name: string): NamedFeed {
    return new NamedFeed(name, this.#gateways, this.#timeoutMillis);
  }

  #createReadSender(): ReadSender {
    const deadline = new Deadline(this.#timeoutMillis);
    return (operation, body) => this.#gateways.sendRequest(operation, body, deadline);
  }
}

function loadCredentials(directory: string, identity: string): SecureContext {
  const credentials = readFileSync(join(directory, `${identity}.pem`));
  // The authority can be an intermediate.
  const ca = readFileSync(join(directory, "ca.crt"));
  return createSecureContext({ ca, cert: credentials, key: credentials, allowPartialTrustChain: true });
}
