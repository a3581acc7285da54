import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { connectClient, createIdempotencyKey, createPartition, readText, TABLE } from "./cluster.mjs";

test("commits nothing if a write follows a read that the function has not awaited", async (context) => {
  const client = connectClient(context);
  const [from, to] = ["from", "to"].map(createPartition().createKey);
  const addAmount = async (transaction, key, amount) =>
    transaction.put(key, String(Number((await transaction.get(key)) ?? 0) + amount));

  // The second read of a key needs no request.
  for (const key of [to, from]) {
    await assert.rejects(
      client.runTransaction(async (transaction) => {
        await addAmount(transaction, from, -5);
        await transaction.get(from);
        transaction
          .getAll([key])
          .then(() => addAmount(transaction, key, 5))
          .catch(() => {});
      }),
      /must await all of its work/,
    );
  }

  assert.deepEqual(await client.getRecords([from, to]), [undefined, undefined]);
});

test("commits nothing if the function ends during a read, however late the write follows", async (context) => {
  const client = connectClient(context);
  const [from, to] = ["from", "to"].map(createPartition().createKey);
  const creditSlowly = async (transaction) => {
    await transaction.get(to);
    await setTimeout(500);
    transaction.put(to, "5");
  };

  await assert.rejects(
    client.runTransaction((transaction) => {
      transaction.put(from, "-5");
      creditSlowly(transaction).catch(() => {});
    }),
    /must await all of its work/,
  );

  assert.deepEqual(await client.getRecords([from, to]), [undefined, undefined]);
});

test("commits nothing if work without a read follows the function's end", {
  todo: "typescript-late-call-commits-part",
}, async (context) => {
  const client = connectClient(context);
  const [from, to] = ["from", "to"].map(createPartition().createKey);

  const call = client.runTransaction((transaction) => {
    transaction.put(from, "-5");
    setImmediate(() => call.then(() => transaction.put(to, "5")).catch(() => {}));
  });
  await Promise.allSettled([call]);

  assert.deepEqual(await client.getRecords([from, to]), [undefined, undefined]);
});

test("refuses a feed's position or log id that may have been rounded", async (context) => {
  const client = connectClient(context);

  await assert.rejects(
    client.readChanges({ after: { position: 2 ** 54, logId: 1n } }).next(),
    /position=.* is neither/,
  );
  await assert.rejects(client.readChanges({ after: { position: 1n, logId: 2 ** 54 } }).next(), /logId=.* is neither/);
});

test("uses each key as it was at the call", async (context) => {
  const client = connectClient(context);
  const { createKey } = createPartition();
  let attemptCount = 0;

  await client.runTransaction(async (transaction) => {
    const [readKey, writtenKey] = [createKey("seat-1"), createKey("copy-1")];
    const value = await transaction.get(readKey);
    if (attemptCount++ === 0) await client.runTransaction((other) => other.put(readKey, "sold"));
    transaction.put(writtenKey, value ?? "free");
    for (const key of [readKey, writtenKey]) key.sortKey.write("2", 5);
  });

  assert.equal(await readText(client, createKey("copy-1")), "sold");
});

test("refuses unknown options", async (context) => {
  const client = connectClient(context);
  const key = createPartition().createKey("stock");
  const sellItem = (bounds) => (transaction) => transaction.addToCounter(key, -1, bounds);

  await assert.rejects(client.runTransaction(sellItem({ min: 0 })), /option=min is not one of/);
  await assert.rejects(client.runTransaction(sellItem(0)), /options=0 is not an object/);
  await assert.rejects(client.runTransaction(sellItem(), createIdempotencyKey()), /option=name/);
  await assert.rejects(client.runTransaction(sellItem(), { idempotencyKey: "" }), /is not a Date/);
  const idempotencyKey = { ...createIdempotencyKey(), fingerPrint: "80 EUR" };
  await assert.rejects(client.runTransaction(sellItem(), { idempotencyKey }), /option=fingerPrint/);
  const holdItem = (expiry) => client.runTransaction((transaction) => transaction.put(key, "held", expiry));
  await assert.rejects(holdItem({ timeToLiveMillis: 1, expiry: new Date() }), /option=expiry /);
  await assert.rejects(holdItem({ timeToLiveMillis: 1, expiryTime: new Date() }), /has both/);
  await assert.rejects(holdItem(0), /options=0 is not an object/);
  await assert.rejects(client.scan(TABLE, "", { reverse: true }), /option=reverse/);
  await assert.rejects(client.readChanges({ position: 0n }).next(), /option=position/);

  assert.equal(await client.getCounter(key), 0n);
});
