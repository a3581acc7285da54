import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { EventEmitter, once } from "node:events";
import { createReadStream } from "node:fs";
import { readFile } from "node:fs/promises";
import { finished } from "node:stream/promises";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { promisify } from "node:util";
import { connectClient, createIdempotencyKey, createPartition, GATEWAY_URL, readText, TABLE } from "./cluster.mjs";

/** The commit then waits for pending work until that ends, however slow the machine is. */
const stopClock = (context) => context.mock.method(performance, "now", () => 0);

const tryCall = (run) => () => (async () => run())().catch(() => {});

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

test("commits nothing if work without a read follows the function's end", async (context) => {
  const client = connectClient(context);
  const [from, to] = ["from", "to"].map(createPartition().createKey);

  await assert.rejects(
    client.runTransaction((transaction) => {
      transaction.put(from, "-5");
      setImmediate(tryCall(() => transaction.put(to, "5")));
    }),
    /must await all of its work/,
  );

  assert.deepEqual(await client.getRecords([from, to]), [undefined, undefined]);
});

/** Each returns the promise that the transaction's function fails to await. `sharedPromise` is settled after its end. */
const UNAWAITED_WORK = {
  "a timer": async (write) => write(await setTimeout(50)),
  "a file": (write) => readFile(import.meta.filename).then(write),
  "a fetch": (write) => fetch(`${GATEWAY_URL}/ready`).then(write),
  // biome-ignore lint/suspicious/noThenProperty: database clients return such objects
  "a thenable": async (write) => write(await { then: (resolve) => globalThis.setTimeout(resolve, 50) }),
  "a promise from outside of the function": async (write, sharedPromise) => write(await sharedPromise),
  "a race": (write, sharedPromise) => Promise.race([sharedPromise.then(write), sharedPromise]),
  "a stream": (write) => finished(createReadStream(import.meta.filename).once("data", tryCall(write))),
};

for (const [name, startWork] of Object.entries(UNAWAITED_WORK)) {
  test(`commits nothing if work that is not awaited waits for ${name}`, async (context) => {
    stopClock(context);
    const client = connectClient(context);
    const [from, to] = ["from", "to"].map(createPartition().createKey);
    const events = new EventEmitter();
    const sharedPromise = once(events, "ready");

    await assert.rejects(
      client.runTransaction((transaction) => {
        transaction.put(from, "-5");
        startWork(() => transaction.put(to, "5"), sharedPromise).catch(() => {});
        globalThis.setTimeout(() => events.emit("ready"), 50);
      }),
      /must await all of its work/,
    );

    assert.deepEqual(await client.getRecords([from, to]), [undefined, undefined]);
  });
}

for (const [eventName, mode] of [
  ["unhandledRejection", "throw"],
  ["uncaughtException", "throw"],
  ["warning", "warn"],
]) {
  test(`commits nothing if work that is not awaited fails before its write, with a listener of ${eventName}`, async (context) => {
    const client = connectClient(context);
    const { partition, createKey } = createPartition();
    // The test runner would fail at the unhandled rejection, which this program survives.
    const program = `
    import { Client, Key } from "@sealstore/client";
    process.on("${eventName}", () => {});
    const client = new Client("${GATEWAY_URL}", { timeoutMillis: 120000 });
    const credit = async () => { await 0; throw new Error("no such account"); };
    const transfer = (transaction) => { transaction.put(new Key("${TABLE}", "${partition}", "from"), "-5"); credit(); };
    await client.runTransaction(transfer).catch((error) => console.log(error.message));
    client.close();`;

    const { stdout } = await promisify(execFile)(process.execPath, [
      `--unhandled-rejections=${mode}`,
      "--input-type=module",
      "--eval",
      program,
    ]);

    assert.equal(stdout, "no such account\n");
    assert.equal(await readText(client, createKey("from")), undefined);
  });
}

const fetchPrice = () => setTimeout(5, "80");
const sleepLong = (signal) => setTimeout(600_000, undefined, { ref: false, signal });
const throwTimeout = () => assert.fail("the timeout has passed");

/** Each awaits its result, but leaves a promise pending or rejected. */
const PRICE_LOOKUPS = {
  "an aborted timer": () => {
    const controller = new AbortController();
    return Promise.race([fetchPrice(), sleepLong(controller.signal)]).finally(() => controller.abort());
  },
  "a running timer": () => Promise.race([fetchPrice(), sleepLong().then(throwTimeout)]),
  "a timer from before an await": async () => {
    const timeout = sleepLong().then(throwTimeout);
    await fetchPrice();
    return Promise.race([fetchPrice(), timeout]);
  },
  "an async function that awaits a timer from before an await": async () => {
    const timeout = sleepLong().then(throwTimeout);
    await fetchPrice();
    return Promise.race([fetchPrice(), (async () => await timeout)()]);
  },
  "a shared timer that gets handlers between and after its races": async () => {
    const timeout = sleepLong();
    await Promise.race([fetchPrice(), timeout]);
    timeout.then(throwTimeout);
    await fetchPrice();
    const price = await Promise.race([fetchPrice(), timeout]);
    timeout.catch(() => {});
    return price;
  },
  "an async function that continues": async () => {
    const price = await Promise.any([fetchPrice(), (async () => [await setTimeout(10), await sleepLong()])()]);
    await setTimeout(20);
    return price;
  },
  "races within a race": () => {
    const addTimeout = (promise) => Promise.race([promise, sleepLong().then(throwTimeout)]);
    return Promise.any([addTimeout(fetchPrice()), addTimeout(sleepLong())]);
  },
  "an async function that returns a timer": async () => {
    const startTimeout = async () => (await setTimeout(1)) ?? sleepLong();
    return Promise.race([setTimeout(20, "80"), startTimeout()]);
  },
  "a race within the winner": () => {
    const lookUpPrice = async () => await Promise.race([fetchPrice(), sleepLong().then(throwTimeout)]);
    return Promise.race([lookUpPrice(), sleepLong().then(throwTimeout)]);
  },
  "an executor that continues": () => {
    const timeout = new Promise((_, reject) => setTimeout(1).then(() => void sleepLong().then(reject)));
    return Promise.race([setTimeout(20, "80"), timeout]);
  },
  "an event": () => Promise.race([fetchPrice(), once(new EventEmitter(), "close")]),
  "two fetches": () => Promise.any([fetch(`${GATEWAY_URL}/ready`), fetch(`${GATEWAY_URL}/ready`)]).then(fetchPrice),
  "a caught error of a loop": async () => {
    try {
      for await (const _ of [Promise.reject(new Error("no price"))]);
    } catch {}
    return fetchPrice();
  },
};

for (const [name, lookUpPrice] of Object.entries(PRICE_LOOKUPS)) {
  test(`commits without a wait after a lookup with ${name}`, { timeout: 120_000 }, async (context) => {
    stopClock(context);
    const client = connectClient(context);
    const key = createPartition().createKey("seat");

    await client.runTransaction(async (transaction) => transaction.put(key, await lookUpPrice()));

    assert.equal(await readText(client, key), "80");
  });
}

for (const readCount of [0, 1, 2]) {
  test(`commits nothing if an await is missing in the winner of a race, after readCount=${readCount}`, async (context) => {
    stopClock(context);
    const client = connectClient(context);
    const [from, to] = ["from", "to"].map(createPartition().createKey);
    const transfer = async (transaction) => {
      for (let count = 0; count < readCount; count++) await transaction.get(from);
      transaction.put(from, "-5");
      setTimeout(50).then(tryCall(() => transaction.put(to, "5")));
    };

    await assert.rejects(
      client.runTransaction((transaction) => Promise.race([transfer(transaction), sleepLong().then(throwTimeout)])),
      /must await all of its work/,
    );

    assert.deepEqual(await client.getRecords([from, to]), [undefined, undefined]);
  });
}

/** Each ends with the promise of `transfer`, without an `await`. */
const RETURNING_WINNERS = {
  "an async function": async (read, transfer) => {
    await read();
    return transfer();
  },
  "a handler": (read, transfer) => read().then(() => transfer()),
};

for (const [name, startWinner] of Object.entries(RETURNING_WINNERS)) {
  test(`commits nothing if an await is missing in a call that ${name} returns to a race`, async (context) => {
    stopClock(context);
    const client = connectClient(context);
    const [from, to] = ["from", "to"].map(createPartition().createKey);

    await assert.rejects(
      client.runTransaction((transaction) => {
        const transfer = async () => {
          await transaction.get(to);
          transaction.put(from, "-5");
          setTimeout(200).then(tryCall(() => transaction.put(to, "5")));
        };
        return Promise.race([startWinner(() => transaction.get(from), transfer), sleepLong().then(throwTimeout)]);
      }),
      /must await all of its work/,
    );

    assert.deepEqual(await client.getRecords([from, to]), [undefined, undefined]);
  });
}

test("commits nothing if an await is missing after a race", async (context) => {
  stopClock(context);
  const client = connectClient(context);
  const [from, to] = ["from", "to"].map(createPartition().createKey);

  await assert.rejects(
    client.runTransaction(async (transaction) => {
      transaction.put(from, await PRICE_LOOKUPS["a running timer"]());
      setTimeout(50).then(tryCall(() => transaction.put(to, "5")));
    }),
    /must await all of its work/,
  );

  assert.deepEqual(await client.getRecords([from, to]), [undefined, undefined]);
});

/** Each races reads against one timeout, and then calls `transfer`. */
const SHARED_TIMEOUT_USES = {
  "two awaited races": async (startTimeout, transfer) => {
    const readInTime = startTimeout();
    await readInTime();
    await readInTime();
    transfer();
  },
  "a race in a callee": async (startTimeout, transfer) => {
    const readInTime = startTimeout();
    await (async () => [await setTimeout(1), await readInTime()])();
    transfer();
  },
  "a race in a function that returns a promise": async (startTimeout, transfer) => {
    const readInTime = startTimeout();
    await setTimeout(1);
    await readInTime();
    transfer();
    return fetchPrice();
  },
  "two chained races": (startTimeout, transfer) => {
    const readInTime = startTimeout();
    return readInTime().then(readInTime).then(transfer);
  },
};

for (const [name, runSteps] of Object.entries(SHARED_TIMEOUT_USES)) {
  test(`commits nothing if an await is missing after a shared timeout of ${name}`, async (context) => {
    stopClock(context);
    const client = connectClient(context);
    const [from, to] = ["from", "to"].map(createPartition().createKey);

    await assert.rejects(
      client.runTransaction((transaction) => {
        const startTimeout = () => {
          const timeout = sleepLong().then(throwTimeout);
          return () => Promise.race([transaction.get(from), timeout]);
        };
        const transfer = () => {
          transaction.put(from, "-5");
          setTimeout(200).then(tryCall(() => transaction.put(to, "5")));
        };
        return runSteps(startTimeout, transfer);
      }),
      /must await all of its work/,
    );

    assert.deepEqual(await client.getRecords([from, to]), [undefined, undefined]);
  });
}

/** Too many to find their losers without blocking the event loop. */
async function runManyRaces(timeout) {
  for (let count = 0; count < 1000; count++) await Promise.race(["80", timeout]);
}

test("counts the losers of very many races as work", async (context) => {
  stopClock(context);
  const client = connectClient(context);
  const [from, to] = ["from", "to"].map(createPartition().createKey);

  await assert.rejects(
    client.runTransaction(async (transaction) => {
      transaction.put(from, "-5");
      await runManyRaces(setTimeout(2000).then(tryCall(() => transaction.put(to, "5"))));
    }),
    /must await all of its work/,
  );

  assert.deepEqual(await client.getRecords([from, to]), [undefined, undefined]);
});

test("commits after very many races whose losers stay pending", async (context) => {
  const client = connectClient(context);
  const key = createPartition().createKey("seat");

  await client.runTransaction(async (transaction) => {
    await runManyRaces(sleepLong());
    transaction.put(key, "80");
  });

  assert.equal(await readText(client, key), "80");
});

/** The known issue typescript-late-call-commits-part. Each leaves `work` behind, which writes after the commit. */
const UNDETECTED_WORK = {
  "the loser of a race": (work) => Promise.race([work, undefined]),
  "work that outlasts the wait": () => {},
};

for (const [name, leaveWork] of Object.entries(UNDETECTED_WORK)) {
  test(`is expected to commit half a transfer whose other half is ${name}`, async (context) => {
    const client = connectClient(context);
    const [from, to] = ["from", "to"].map(createPartition().createKey);
    const events = new EventEmitter();
    const callEnd = once(events, "end");
    let work;

    await client.runTransaction(async (transaction) => {
      transaction.put(from, "-5");
      work = callEnd.then(() => transaction.put(to, "5"));
      await leaveWork(work);
    });
    events.emit("end");

    await assert.rejects(work, /must await all of its work/);
    assert.deepEqual([await readText(client, from), await readText(client, to)], ["-5", undefined]);
  });
}

test("leaves time for the commit beside a promise that stays pending", async (context) => {
  let nowMillis = 0;
  context.mock.method(performance, "now", () => (nowMillis += 10));

  await connectClient(context, GATEWAY_URL, 1000).runTransaction(() => void new Promise(() => {}).then(throwTimeout));

  assert.ok(nowMillis < 600, `nowMillis=${nowMillis}`);
});

test("commits while a shared limiter runs another caller's task in the function's context", async (context) => {
  const client = connectClient(context);
  const key = createPartition().createKey("seat");
  const queuedTasks = [async () => await sleepLong()];
  const runLimited = (task) => task().finally(() => void queuedTasks.shift()?.());

  await client.runTransaction(async (transaction) => transaction.put(key, await runLimited(fetchPrice)));

  assert.equal(await readText(client, key), "80");
});

test("commits beside work that cannot lose a write", async (context) => {
  const client = connectClient(context);
  const key = createPartition().createKey("seat");

  await client.runTransaction(async (transaction) => {
    let timer;
    await Promise.race([transaction.get(key), new Promise((resolve) => (timer = globalThis.setTimeout(resolve, 1e6)))]);
    clearTimeout(timer);
    await fetch(`${GATEWAY_URL}/ready`);
    await (await fetch(`${GATEWAY_URL}/v1/position`, { method: "POST", body: "{}" })).text();
    await Promise.allSettled([readFile("/absent"), client.getRecords([key])]);
    await client.runTransaction((inner) => inner.get(key));
    await assert.rejects(async () => readFile("/absent"));
    transaction.put(key, "sold");
    setTimeout(1).then(() => "background work that ends");
  });

  assert.equal(await readText(client, key), "sold");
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
