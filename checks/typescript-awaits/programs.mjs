// Usage: node programs.mjs CLIENT_DIRECTORY GATEWAY_URL PROGRAM_COUNT [--control]. Prints the result as JSON.
import { setTimeout as sleep } from "node:timers/promises";

const [clientDirectory, url, programCount, controlFlag] = process.argv.slice(2);
const { Client, Key } = await import(`${clientDirectory}/dist/index.js`);
const client = new Client(url);
const AsyncFunction = (async () => {}).constructor;

const PRELUDE = `
  const createTimeout = () => new Promise((_, reject) => setTimeout(reject, 20000, new Error("timeout")));
  const throwTimeout = async () => { await sleep(20000); throw new Error("timeout"); };
  const addTimeout = (promise) => Promise.race([promise, createTimeout()]);
  const deadline = createTimeout();
  deadline.catch(() => {});
  const creditAccount = async () => { await sleep(400); transaction.put(to, "5"); };`;
const LOOKUPS = ["transaction.get(from)", "sleep(2)", "Promise.resolve(1)"];
/** Each returns a promise that awaits `work`. */
const WRAPPERS = [
  (work) => `addTimeout(${work})`,
  (work) => `Promise.race([${work}, deadline])`,
  (work) => `Promise.race([deadline, ${work}])`,
  (work) => `Promise.race([${work}, throwTimeout()])`,
  (work) => `Promise.race([throwTimeout(), ${work}])`,
  (work) => `Promise.any([${work}, sleep(20000).then(() => 0)])`,
  (work) => `Promise.all([${work}, sleep(3)])`,
  (work) => `${work}.then((value) => value)`,
  (work) => `${work}.finally(() => {})`,
  (work) => `(async () => { await ${work}; })()`,
  (work) => `(async () => ${work})()`,
  (work) => `(async () => { await ${work}; await sleep(1); })()`,
];
if (!controlFlag) {
  WRAPPERS.push(
    (work) => `sleep(1).then(() => ${work})`,
    (work) => `(async () => { await sleep(1); return ${work}; })()`,
  );
}

const chooseIndex = (count) => Math.floor(Math.random() * count);
const chooseItem = (items) => items[chooseIndex(items.length)];

function wrapWork(work) {
  for (let count = chooseIndex(3); count > 0; count--) work = chooseItem(WRAPPERS)(work);
  return work;
}

/** The credit starts in a step of its own, and never in the loser of a race. */
function createSource(isAwaited) {
  const statements = Array.from({ length: chooseIndex(3) }, () => `await ${wrapWork(chooseItem(LOOKUPS))};`);
  const credit = isAwaited ? "await creditAccount()" : "creditAccount().catch(() => {})";
  const work = `(async () => { await sleep(1); ${credit}; await sleep(1); })()`;
  statements.splice(chooseIndex(statements.length + 1), 0, `await ${wrapWork(work)};`);
  return statements.join("\n");
}

const counts = {};
const violations = [];
async function runProgram(index) {
  const isAwaited = index % 4 === 0;
  const source = createSource(isAwaited);
  const keys = ["from", "to"].map((name) => new Key("account", String(index), name));
  const body = `${PRELUDE}\n${source}\ntransaction.put(from, "-5");`;
  const run = new AsyncFunction("sleep", "from", "to", "transaction", body).bind(null, sleep, ...keys);
  const outcome = await client.runTransaction(run).then(
    () => "committed",
    (error) => error.message,
  );
  const recordCount = (await client.getRecords(keys)).filter(Boolean).length;
  const label = `isAwaited=${isAwaited} recordCount=${recordCount}`;
  counts[label] = (counts[label] ?? 0) + 1;
  if (recordCount !== (outcome === "committed" ? 2 : 0) || (isAwaited && outcome !== "committed")) {
    violations.push({ label, outcome, source });
  }
}

let nextIndex = 0;
await Promise.all(
  Array.from({ length: 32 }, async () => {
    while (nextIndex < Number(programCount)) await runProgram(nextIndex++);
  }),
);
violations.sort((left, right) => left.source.length - right.source.length);
console.log(JSON.stringify({ counts, violationCount: violations.length, violations: violations.slice(0, 12) }));
process.exit(0);
