// Usage: node worker.mjs CLIENT_INDEX_JS DIRECTORY URLS
import { appendFileSync, existsSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
const [modulePath, directory, urls] = process.argv.slice(2);
const { Client, Key, NotAppliedError } = await import(modulePath);
const createClient = (identity) =>
  new Client(urls, {
    credentialsDirectory: `${directory}/cluster/credentials`,
    identity,
    timeoutMillis: 6000,
  });
const writeLine = (name, fields) =>
  appendFileSync(
    `${directory}/${name}.jsonl`,
    `${JSON.stringify(fields, (_, value) => (typeof value === "bigint" ? Number(value) : value))}\n`,
  );
const drawInteger = (bound) => Math.floor(Math.random() * bound);
const formatKey = (key) => `${key.table}/${key.partitionKey}/${key.sortKey}`;
const getTag = (value) => (value ? String(value).split("|")[0] : null);
const chooseKey = () => new Key("hot", `p${drawInteger(12)}`, `s${drawInteger(6)}`);

async function runWriter(index) {
  const client = createClient(index % 2 ? "shop" : "read-write");
  for (let sequence = 0; !existsSync(`${directory}/stop-writer`); sequence++) {
    const id = `ts-${index}-${sequence}`,
      start = Date.now() / 1000;
    const idempotencyKey =
      Math.random() < 0.5
        ? undefined
        : { name: `hot/${id}`, deadline: new Date(Date.now() + 100000) };
    const runCall = () =>
      client.runTransaction(
        async (tx) => {
          const key = chooseKey(),
            other = chooseKey();
          const [value, rows] = await Promise.all([
            tx.get(key),
            tx.scan("hot", other.partitionKey, { limit: 2 }),
          ]);
          tx.put(
            chooseKey(),
            `${id}.${drawInteger(9999)}|`,
            Math.random() < 0.3 ? { timeToLiveMillis: 100 + drawInteger(2000) } : undefined,
          );
          tx.addToCounter(new Key("hot", "count"), 1);
          tx.put(
            new Key("txlog", id),
            `${JSON.stringify([
              ["get", formatKey(key), getTag(value)],
              [
                "scan",
                `hot/${other.partitionKey}`,
                2,
                rows.map((row) => [formatKey(row.key), getTag(row.value)]),
              ],
            ])}|`,
          );
        },
        { idempotencyKey },
      );
    let outcome = "unknown",
      position = null,
      unknownId;
    for (let count = 0; count < 8 && outcome === "unknown"; count++) {
      try {
        position =
          (unknownId ? await client.resolveOutcome(unknownId) : (await runCall()).position) ?? null;
        outcome = position === null ? "refused:resolved" : "committed";
      } catch (error) {
        if (error instanceof NotAppliedError) outcome = `refused:${error.reason}`;
        unknownId ??= error.transactionId;
      }
    }
    writeLine("writer-ts", { id, outcome, position, start, end: Date.now() / 1000 });
    await sleep(50);
  }
  client.close();
}

async function runSubscriber() {
  const client = createClient("reports");
  for (let after; ;) {
    try {
      for await (const page of client.readChanges({ after, tables: ["hot", "cold", "txlog"] })) {
        writeLine("feed-stream", {
          after: after?.position ?? null,
          position: page.position,
          counts: page.transactions.map((tx) => [
            tx.position,
            tx.puts.length + tx.deletes.length + tx.counters.length,
          ]),
        });
        after = page;
        if (existsSync(`${directory}/stop-feed`)) process.exit(0);
        if (Math.random() < 0.002) await sleep(drawInteger(8000));
      }
    } catch (error) {
      writeLine("feed-stream", { error: String(error).slice(0, 200) });
      if (error.reason === "position_trimmed") after = undefined;
    }
  }
}
await Promise.all([runSubscriber(), ...[0, 1, 2, 3].map(runWriter)]);
