// Usage: node transfer.mjs CLIENT_DIRECTORY GATEWAY_URL [--control]. Prints the outcome and the effects as JSON.
import { setTimeout as sleep } from "node:timers/promises";

const [clientDirectory, url, controlFlag] = process.argv.slice(2);
const { Client, Key } = await import(`${clientDirectory}/dist/index.js`);
const client = new Client(url);
const keys = ["from", "to"].map((name) => new Key("account", name));

function addTimeout(promise) {
  return Promise.race([promise, new Promise((_, reject) => setTimeout(reject, 5000, new Error("timeout")))]);
}

async function creditAccount(transaction) {
  await sleep(200);
  transaction.put(keys[1], "5");
}

async function moveAmount(transaction) {
  await transaction.get(keys[1]);
  transaction.put(keys[0], "-5");
  creditAccount(transaction).catch(() => {}); // The await is missing.
}

async function transferAmount(transaction) {
  await transaction.get(keys[0]);
  return controlFlag ? await moveAmount(transaction) : moveAmount(transaction);
}

const outcome = await client
  .runTransaction((transaction) => addTimeout(transferAmount(transaction)))
  .then(
    () => "committed",
    (error) => error.message,
  );
await sleep(400);
const [isDebited, isCredited] = (await client.getRecords(keys)).map(Boolean);
console.log(JSON.stringify({ outcome, isDebited, isCredited }));
process.exit(0);
