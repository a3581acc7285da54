// Usage: node prices.mjs CLIENT_DIRECTORY GATEWAY_URL [--control]. Prints the outcome and the timer delay as JSON.
import { monitorEventLoopDelay } from "node:perf_hooks";
import { setTimeout as sleep } from "node:timers/promises";

const [clientDirectory, url, controlFlag] = process.argv.slice(2);
const { Client, Key } = await import(`${clientDirectory}/dist/index.js`);
const client = new Client(url);
const SEAT_COUNT = 3000;

function addTimeout(promise) {
  let timer;
  const timeout = new Promise((_, reject) => {
    timer = setTimeout(reject, 5000, new Error("timeout"));
  });
  return Promise.race([promise, timeout]).finally(() => clearTimeout(timer));
}

async function fetchPrice() {
  return "80";
}

async function createSeats(transaction) {
  await transaction.get(new Key("section", "event", "A"));
  for (let index = 0; index < SEAT_COUNT; index++) {
    const price = await (controlFlag ? fetchPrice() : addTimeout(fetchPrice()));
    transaction.put(new Key("seat", "event/A", String(index)), price);
  }
}

await client.getRecords([new Key("section", "event", "A")]);
const delays = monitorEventLoopDelay();
delays.enable();
await sleep(30);
const outcome = await client.runTransaction(createSeats).then(
  () => "committed",
  (error) => error.message,
);
await sleep(30);
console.log(JSON.stringify({ outcome, maxDelayMillis: Math.round(delays.max / 1e6) }));
process.exit(0);
