import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Key } from "@sealstore/client";
import { connectClient, createIdempotencyKey, createPartition, GATEWAY_URL, readText, TABLE } from "./cluster.mjs";

test("stores every byte, and empty values", async (context) => {
  const client = connectClient(context);
  const { createKey } = createPartition();
  const bytes = Buffer.from(Array.from({ length: 256 }, (_, index) => index));
  const keys = [createKey(bytes), createKey("é\u2028😀"), createKey("absent")];

  const { position } = await client.runTransaction((transaction) => {
    const reusedBuffer = Buffer.from(bytes);
    transaction.put(keys[0], reusedBuffer);
    reusedBuffer.fill(0);
    transaction.put(keys[1], "");
  });

  assert.deepEqual(await client.getRecords(keys), [
    { key: keys[0], value: bytes, version: position, expiryTime: undefined },
    { key: keys[1], value: Buffer.alloc(0), version: position, expiryTime: undefined },
    undefined,
  ]);
});

test("reads its own writes, also in a scan with a limit", async (context) => {
  const client = connectClient(context);
  const { partition, createKey } = createPartition();
  await client.runTransaction((transaction) => {
    for (const name of ["a1", "a2", "a4", "a5", "b1"]) transaction.put(createKey(name), "old");
  });

  const { value } = await client.runTransaction(async (transaction) => {
    const earlierRead = transaction.get(createKey("a2"));
    transaction.delete(createKey("a1"));
    transaction.put(createKey("a2"), "new");
    transaction.put(createKey("a3"), "new");
    const entries = await transaction.scan(TABLE, partition, { prefix: "a", limit: 3 });
    const values = await transaction.getAll(["a1", "b1", "a2"].map(createKey));
    return [await earlierRead, ...entries.map((entry) => `${entry.key.sortKey}=${entry.value}`), ...values].map(String);
  });

  assert.deepEqual(value, ["old", "a2=new", "a3=new", "a4=old", "undefined", "old", "new"]);
});

test("runs again after a write into a scanned range, but not beyond its limit", async (context) => {
  const client = connectClient(context);
  const { partition, createKey } = createPartition();
  await client.runTransaction((transaction) => transaction.put(createKey("m"), ""));
  const insertedNames = ["a", "z"];
  let attemptCount = 0;

  await client.runTransaction(async (transaction) => {
    await transaction.scan(TABLE, partition, { limit: 1 });
    const name = insertedNames[attemptCount++];
    await client.runTransaction((other) => other.put(createKey(name), ""));
    transaction.put(createKey("result"), "");
  });

  assert.equal(attemptCount, 2);
});

test("gives concurrent reads one snapshot, and loses no contended transfer", async (context) => {
  const client = connectClient(context);
  const keys = ["from", "to"].map(createPartition().createKey);
  const transferOne = async (transaction) => {
    const values = await Promise.all(keys.map((key) => transaction.get(key)));
    const [from, to] = values.map((value) => Number(value ?? 0));
    assert.equal(from + to, 0);
    transaction.put(keys[0], String(from - 1));
    transaction.put(keys[1], String(to + 1));
  };

  await Promise.all(Array.from({ length: 100 }, () => client.runTransaction(transferOne)));

  assert.equal(await readText(client, keys[1]), "100");
});

test("scans several pages, tables and counters", async (context) => {
  const client = connectClient(context);
  const table = createPartition().partition;
  const { partition, createKey } = createPartition(table);
  const names = Array.from({ length: 2500 }, (_, index) => String(10_000 + index));
  await client.runTransaction((transaction) => {
    for (const name of names) {
      transaction.put(createKey(name), name);
      transaction.addToCounter(createKey(name), 2n ** 60n + 1n);
    }
  });

  const tableNames = [];
  for await (const page of client.scanTable(table)) tableNames.push(...page.records.map(({ value }) => String(value)));

  assert.deepEqual(tableNames.sort(), names);
  assert.deepEqual(
    (await client.scan(table, partition)).map(({ value }) => String(value)),
    names,
  );
  assert.equal((await client.scan(table, partition, { prefix: "1", limit: 1001 })).length, 1001);
  assert.deepEqual(
    (await client.scanCounters(table, partition)).map(({ value }) => value),
    names.map(() => 2n ** 60n + 1n),
  );
});

test("applies nothing if a counter meets its bound or the function fails", async (context) => {
  const client = connectClient(context);
  const key = createPartition().createKey("seat");
  const error = new Error("declined");

  await assert.rejects(
    client.runTransaction((transaction) => {
      transaction.put(key, "sold");
      transaction.addToCounter(key, -1, { minimum: 0 });
    }),
    { name: "NotAppliedError", reason: "out_of_bounds", key },
  );
  await assert.rejects(
    client.runTransaction((transaction) => {
      transaction.put(key, "sold");
      throw error;
    }),
    error,
  );

  assert.equal(await readText(client, key), undefined);
  assert.equal(await client.getCounter(key), 0n);
});

test("expires records", async (context) => {
  const client = connectClient(context);
  const keys = ["short", "long"].map(createPartition().createKey);
  const expiryTime = new Date(Date.now() + 3_600_000);

  await client.runTransaction((transaction) => {
    transaction.put(keys[0], "", { timeToLiveMillis: 100 });
    transaction.put(keys[1], "", { expiryTime });
  });

  while ((await readText(client, keys[0])) !== undefined) await sleep(50);
  assert.deepEqual((await client.getRecords(keys))[1].expiryTime, expiryTime);
});

test("keeps the first outcome of an idempotency key", async (context) => {
  const client = connectClient(context);
  const key = createPartition().createKey("payments");
  const [paidKey, refusedKey] = [createIdempotencyKey("order 1"), createIdempotencyKey()];
  const payOrder = (transaction) => {
    transaction.addToCounter(key, 1);
    transaction.setStoredResult("paid");
  };

  const first = await client.runTransaction(payOrder, { idempotencyKey: paidKey });
  await client.runTransaction((transaction) => transaction.setStoredResult("sold out"), { idempotencyKey: refusedKey });

  const duplicate = { isDuplicate: true, position: first.position, storedResult: Buffer.from("paid") };
  for (const repeat of [payOrder, () => {}, () => assert.fail("the order is paid")]) {
    assert.deepEqual(await client.runTransaction(repeat, { idempotencyKey: paidKey }), duplicate);
  }
  await assert.rejects(client.runTransaction(payOrder, { idempotencyKey: { ...paidKey, fingerprint: "order 2" } }), {
    reason: "idempotency_key_reused",
  });
  await assert.rejects(client.runTransaction(payOrder, { idempotencyKey: refusedKey }), {
    reason: "already_refused",
    storedResult: Buffer.from("sold out"),
  });
  await assert.rejects(
    client.runTransaction(payOrder, {
      idempotencyKey: { ...createIdempotencyKey(), deadline: new Date(Date.now() - 60_000) },
    }),
    { name: "OutcomeUnknownError", isForgotten: true },
  );
  assert.equal(await client.getCounter(key), 1n);
});

test("refuses invalid input", async (context) => {
  const client = connectClient(context);
  const key = createPartition().createKey("seat");
  const { value: endedTransaction } = await client.runTransaction((transaction) => transaction);

  assert.throws(() => endedTransaction.put(key, ""), /has ended/);
  assert.throws(() => new Key(TABLE, "\ud800"), /unpaired surrogate/);
  assert.throws(() => new Client("http://gateway.invalid:7417"), /not a loopback address/);
  assert.throws(() => new Client(`${GATEWAY_URL}/v1`), /is not http:/);
  await assert.rejects(
    client.runTransaction((transaction) => transaction.put(key, 17)),
    /type=number/,
  );
  await assert.rejects(
    client.runTransaction((transaction) => transaction.addToCounter(key, 2 ** 53)),
    /safe integer/,
  );
  await assert.rejects(
    client.runTransaction((transaction) => transaction.setStoredResult("")),
    /needs an idempotencyKey/,
  );
  await assert.rejects(
    client.runTransaction(() => {}, { idempotencyKey: { name: "order" } }),
    /is not a Date/,
  );
  await assert.rejects(
    client.runTransaction((transaction) => transaction.put(key, Buffer.alloc(2 << 20))),
    {
      reason: "invalid_request",
    },
  );
  await assert.rejects(client.scan(TABLE, "", { limit: 0 }), /limit=0/);
});
