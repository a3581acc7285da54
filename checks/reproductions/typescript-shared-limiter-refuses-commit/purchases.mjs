// Usage: node purchases.mjs CLIENT_DIRECTORY GATEWAY_URL [--control]. Prints the purchases that failed, as JSON.
import { setTimeout as sleep } from "node:timers/promises";

const [clientDirectory, url, controlFlag] = process.argv.slice(2);
const { Client, Key } = await import(`${clientDirectory}/dist/index.js`);
const client = new Client(url);
const PURCHASE_COUNT = 40;

/** Like p-queue 8, p-limit 3 and Bottleneck, it starts the next task when the previous one ends. */
function createLimiter(maxActiveCount) {
  const tasks = [];
  let activeCount = 0;
  const startNextTask = () => {
    if (activeCount < maxActiveCount && tasks.length > 0) {
      activeCount++;
      const { run, resolve, reject } = tasks.shift();
      run()
        .then(resolve, reject)
        .finally(() => {
          activeCount--;
          startNextTask();
        });
    }
  };
  return (run) =>
    new Promise((resolve, reject) => {
      tasks.push({ run, resolve, reject });
      startNextTask();
    });
}

const runLimited = createLimiter(controlFlag ? PURCHASE_COUNT : 2);

async function fetchPrice() {
  await sleep(100);
  return "80";
}

function purchaseSeat(name, idempotencyKey) {
  const seat = new Key("seat", "event", name);
  const purchase = async (transaction) => {
    await transaction.get(seat);
    transaction.put(seat, await runLimited(fetchPrice));
  };
  return client.runTransaction(purchase, { idempotencyKey }).then(
    () => "committed",
    (error) => error.message.split("\n")[0],
  );
}

const deadline = new Date(Date.now() + 600_000);
const names = Array.from({ length: PURCHASE_COUNT }, (_, index) => `purchase-${index}`);
const outcomes = await Promise.all(names.map((name) => purchaseSeat(name, { name, deadline })));
const failures = {};
for (const [index, name] of names.entries()) {
  if (outcomes[index] !== "committed") {
    failures[name] = { first: outcomes[index], repeat: await purchaseSeat(name, { name, deadline }) };
  }
}
console.log(JSON.stringify(failures));
process.exit(0);
