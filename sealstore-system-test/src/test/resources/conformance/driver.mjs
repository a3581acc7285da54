// Runs each argument after the partition as a transaction of cases.txt, and prints its result.
import { setTimeout } from "node:timers/promises";
import { Client, Key, NotAppliedError, OutcomeUnknownError } from "@sealstore/client";

const TABLE = "conformance";
const [partition, ...cases] = process.argv.slice(2);
const startMillis = Date.now();
const client = new Client(process.env.SEALSTORE_URL, { timeoutMillis: 120_000 });

class CallerError extends Error {}

function decodeToken(token) {
  const text = token.replace(/%(..)/g, (_, hex) => String.fromCharCode(Number.parseInt(hex, 16)));
  return Buffer.from(token === "~" ? "" : text, "latin1");
}

function encodeToken(value) {
  const encodeByte = (character) => `%${Buffer.from(character, "latin1").toString("hex").toUpperCase()}`;
  return value === undefined ? "-" : value.toString("latin1").replace(/[^A-Za-z0-9]/g, encodeByte) || "~";
}

function createKey(token) {
  return new Key(TABLE, partition, decodeToken(token));
}

/** Returns what the operation has read. */
async function runOperation(tx, isFirstAttempt, [name, ...values]) {
  if (name === "get") {
    return (await tx.getAll(values.map(createKey))).map(encodeToken);
  }
  if (name === "scan") {
    const entries = await tx.scan(TABLE, partition, { prefix: decodeToken(values[0]), limit: Number(values[1]) });
    return entries.map(({ key, value }) => `${encodeToken(key.sortKey)}=${encodeToken(value)}`);
  }
  if (name === "counter") {
    return [await client.getCounter(createKey(values[0]))];
  }
  if (name === "put") {
    tx.put(createKey(values[0]), decodeToken(values[1]), values[2] && { timeToLiveMillis: Number(values[2]) });
  } else if (name === "delete") {
    tx.delete(createKey(values[0]));
  } else if (name === "add") {
    const [delta, minimum, maximum] = values.slice(1).map(BigInt);
    tx.addToCounter(createKey(values[0]), delta, { minimum, maximum });
  } else if (name === "result") {
    tx.setStoredResult(decodeToken(values[0]));
  } else if (name === "interfere" && isFirstAttempt) {
    await runCase(["put", ...values].join(" "));
  } else if (name === "call" && isFirstAttempt) {
    await runTransaction(values.join(" ").replaceAll(",", ";"));
  } else if (name === "sleep") {
    await setTimeout(Number(values[0]));
  } else if (name === "throw") {
    throw new CallerError();
  }
  return [];
}

async function runTransaction(line) {
  const operations = line.split("; ").map((operation) => operation.split(" "));
  const [firstName, keyName, fingerprint, kind] = operations[0];
  const deadline = new Date(startMillis + (kind === "later" ? 3_660_000 : 3_600_000));
  const idempotencyKey = firstName === "key" ? { name: partition + keyName, deadline, fingerprint } : undefined;
  let attemptCount = 0;
  const runAttempt = async (tx) => {
    const reads = [];
    attemptCount++;
    for (const operation of operations) {
      reads.push(...(await runOperation(tx, attemptCount === 1, operation)));
    }
    return reads;
  };
  const result = await client.runTransaction(runAttempt, { idempotencyKey });
  return result.isDuplicate ? `duplicate ${encodeToken(result.storedResult)}` : [...result.value, "ok"].join(" ");
}

async function runCase(line) {
  try {
    return await runTransaction(line);
  } catch (error) {
    if (error instanceof NotAppliedError) {
      return error.reason;
    }
    if (error instanceof OutcomeUnknownError) {
      return "unknown";
    }
    if (error instanceof CallerError) {
      return "thrown";
    }
    throw error;
  }
}

for (const line of cases) {
  console.log(await runCase(line));
}
client.close();
