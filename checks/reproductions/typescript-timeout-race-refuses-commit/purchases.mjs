// Usage: node purchases.mjs CLIENT_DIRECTORY GATEWAY_URL [--control]. Prints the outcome of each purchase as JSON.
import { EventEmitter, once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";

const [clientDirectory, url, controlFlag] = process.argv.slice(2);
const { Client, Key } = await import(`${clientDirectory}/dist/index.js`);
const client = new Client(url);
const fetchPrice = () => sleep(5, "80");

function throwTimeout() {
  throw new Error("fetchPrice exceeded its timeout");
}

/** Each awaits its result, uses no transaction, and succeeds after 5 ms. */
const PRICE_LOOKUPS = {
  async abortedTimer() {
    const controller = new AbortController();
    try {
      return await Promise.race([fetchPrice(), sleep(5000, undefined, { signal: controller.signal })]);
    } finally {
      controller.abort();
    }
  },
  async clearedTimer() {
    let timer;
    try {
      const timeout = new Promise((resolve) => (timer = setTimeout(resolve, 5000)));
      return await Promise.race([fetchPrice(), timeout.then(throwTimeout)]);
    } finally {
      clearTimeout(timer);
    }
  },
  runningTimer: () => Promise.race([fetchPrice(), sleep(5000).then(throwTimeout)]),
  async firstEvent() {
    const connection = new EventEmitter();
    fetchPrice().then((price) => connection.emit("reply", price));
    return String(await Promise.race([once(connection, "reply"), once(connection, "close")]));
  },
};

function purchaseSeat(name, lookUpPrice, idempotencyKey) {
  const seat = new Key("seat", "event", name);
  const purchase = async (transaction) => {
    await transaction.get(seat);
    transaction.put(seat, await lookUpPrice());
  };
  return client.runTransaction(purchase, { idempotencyKey }).then(
    () => "committed",
    (error) => error.message.split("\n")[0],
  );
}

const outcomes = {};
for (const [name, lookUpPrice] of Object.entries(PRICE_LOOKUPS)) {
  const idempotencyKey = { name, deadline: new Date(Date.now() + 600_000) };
  const first = await purchaseSeat(name, controlFlag ? fetchPrice : lookUpPrice, idempotencyKey);
  outcomes[name] = { first, repeat: await purchaseSeat(name, fetchPrice, idempotencyKey) };
}
console.log(JSON.stringify(outcomes));
process.exit(0);
