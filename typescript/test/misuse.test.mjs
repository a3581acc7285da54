import assert from "node:assert/strict";
import { test } from "node:test";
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
  await assert.rejects(client.scan(TABLE, "", { reverse: true }), /option=reverse/);
  await assert.rejects(client.readChanges({ position: 0n }).next(), /option=position/);

  assert.equal(await client.getCounter(key), 0n);
});
