// Runs one request per input line through the TypeScript client, and prints what it returned.
import { createInterface } from "node:readline";

const { Client, Key, NotAppliedError, OutcomeUnknownError } = await import(
  `${process.env.TYPESCRIPT_CLIENT_DIRECTORY}/dist/index.js`
);
const client = new Client(
  process.argv[2],
  process.argv[3] ? { credentialsDirectory: process.argv[3] } : {},
);
const namedFeeds = new Map();
let changePages;

class FunctionError extends Error {}

const createKey = (fields) => new Key(fields[0], fields[1], Buffer.from(fields[2], "latin1"));
const decodeValue = (value) => (value === undefined ? null : value.toString("latin1"));
const encodeBytes = (bytes) => ({ base64: bytes.toString("base64") });
const encodeKey = (key) => ({
  table: key.table,
  partitionKey: encodeBytes(key.partitionKey),
  sortKey: encodeBytes(key.sortKey),
});
const encodeRecord = (record) => ({
  key: encodeKey(record.key),
  value: encodeBytes(record.value),
  version: record.version?.toString(),
  expiryTimeMillis: record.expiryTime?.getTime(),
});

function encodePage(page) {
  const transactions = page.transactions.map((commit) => ({
    position: commit.position.toString(),
    commitTimeMillis: commit.commitTime?.getTime(),
    puts: commit.puts.map(encodeRecord),
    deletes: commit.deletes.map(encodeKey),
    expired: commit.expired.map(encodeKey),
    counters: commit.counters.map((counter) => ({
      key: encodeKey(counter.key),
      value: counter.value.toString(),
    })),
  }));
  return {
    transactions,
    position: page.position.toString(),
    logTimeMillis: page.logTime?.getTime(),
  };
}

async function runProgram(request, attempts, transaction) {
  const attemptId = `${request.id}.${attempts.length}`;
  const results = [];
  attempts.push(results);
  for (const [index, step] of request.steps.entries()) {
    const key = step.keys && createKey(step.keys[0]);
    let result = null;
    if (step.kind === "GET") {
      result = (
        await Promise.all(
          step.keys.length === 2
            ? step.keys.map((fields) => transaction.get(createKey(fields)))
            : await transaction.getAll(step.keys.map(createKey)),
        )
      ).map(decodeValue);
    } else if (step.kind === "SCAN") {
      const rows = await transaction.scan(key.table, key.partitionKey, {
        prefix: key.sortKey,
        limit: step.limit,
      });
      result = rows.map((row) => [decodeValue(row.key.sortKey), decodeValue(row.value)]);
    } else if (step.kind === "PUT") {
      transaction.put(
        key,
        `${attemptId}:${index}`,
        step.ttl ? { timeToLiveMillis: step.ttl } : undefined,
      );
    } else if (step.kind === "DELETE") {
      transaction.delete(key);
    } else if (step.kind === "ADD") {
      transaction.addToCounter(key, step.delta, { minimum: step.minimum, maximum: step.maximum });
    } else if (step.kind === "THROW") {
      throw new FunctionError();
    }
    results.push(result);
  }
  if (request.hasWrites) transaction.put(new Key("mark", request.markerPartition, attemptId), "");
  if (request.key) transaction.setStoredResult(attemptId);
}

async function handleRequest(request, attempts) {
  if (request.resolve)
    return { position: String((await client.resolveOutcome(request.resolve)) ?? 0) };
  if (request.scanTable) {
    const records = [];
    const positions = new Set();
    for await (const page of client.scanTable(request.scanTable)) {
      for (const record of page.records) records.push(encodeRecord(record));
      positions.add(page.position.toString());
    }
    if (positions.size !== 1) throw new Error(`the pages have positions=${[...positions]}`);
    return { outcome: "READ_ONLY", records, position: [...positions][0] };
  }
  if (request.readChanges) {
    const after = { position: BigInt(request.after), logId: BigInt(request.logId) };
    if (!request.isOpen)
      changePages = client.readChanges({
        after,
        tables: request.readChanges,
        partitionPrefix: request.partitionPrefix,
      });
    return encodePage((await changePages.next()).value);
  }
  if (request.feed) {
    if (!request.isOpen) namedFeeds.set(request.feed, client.openNamedFeed(request.feed));
    const feed = namedFeeds.get(request.feed);
    return request.acknowledge
      ? { isAcknowledged: await feed.acknowledge(BigInt(request.acknowledge)).then(() => true) }
      : encodePage(await feed.readPage());
  }
  const options = { timeoutMillis: request.timeout };
  if (request.key)
    options.idempotencyKey = {
      name: request.key,
      fingerprint: request.fingerprint,
      deadline: new Date(request.deadline),
    };
  const result = await client.runTransaction(
    (transaction) => runProgram(request, attempts, transaction),
    options,
  );
  const outcome = result.isDuplicate
    ? "DUPLICATE"
    : result.position === undefined
      ? "READ_ONLY"
      : "COMMITTED";
  return {
    outcome,
    position: String(result.position ?? 0),
    storedResult: decodeValue(result.storedResult),
  };
}

function encodeFailure(error) {
  if (error instanceof FunctionError) return { outcome: "THROWN" };
  if (error instanceof OutcomeUnknownError)
    return {
      outcome: "UNKNOWN",
      message: error.message,
      transactionId: error.transactionId,
      isForgotten: error.isForgotten,
    };
  if (!(error instanceof NotAppliedError)) return { outcome: "ERROR", message: `${error.stack}` };
  const key = error.key && [
    error.key.table,
    decodeValue(error.key.partitionKey),
    decodeValue(error.key.sortKey),
  ];
  return {
    outcome: error.reason === "invalid_request" ? "ERROR" : "NOT_APPLIED",
    reason: error.reason.toUpperCase(),
    message: error.message,
    storedResult: decodeValue(error.storedResult),
    key,
  };
}

console.log("ready");
for await (const line of createInterface({ input: process.stdin })) {
  const attempts = [];
  console.log(
    JSON.stringify({
      ...(await handleRequest(JSON.parse(line), attempts).catch(encodeFailure)),
      attempts,
    }),
  );
}
client.close();
