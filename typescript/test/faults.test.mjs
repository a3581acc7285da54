import assert from "node:assert/strict";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import {
  connectClient,
  connectWithFaults,
  createIdempotencyKey,
  createPartition,
  dropReply,
  GATEWAY_URL,
  readText,
  refuseRequest,
  relayReply,
  startProxy,
} from "./cluster.mjs";

const denyRequest = (_, response) => refuseRequest(response, 403, "permission_denied");

for (const hasKey of [false, true]) {
  test(`applies once whatever happens to a commit, with hasKey=${hasKey}`, async (context) => {
    const delayedRequests = [];
    const faults = [
      dropReply,
      (forwardRequest, response) => {
        delayedRequests.push(forwardRequest);
        response.destroy();
      },
      // A proxy has repeated the request, and only the second copy was refused.
      async (forwardRequest, response) => {
        await buffer(await forwardRequest());
        refuseRequest(response, 503, "overloaded");
      },
      (_, response) => response.writeHead(502).end("<html>"),
    ];
    const key = createPartition().createKey("sales");

    for (const fault of faults) {
      const client = await connectWithFaults(context, fault, dropReply);
      const options = hasKey ? { idempotencyKey: createIdempotencyKey() } : {};
      await client.runTransaction((transaction) => transaction.addToCounter(key, 1), options);
    }
    await buffer(await delayedRequests[0]());

    assert.equal(await connectClient(context).getCounter(key), BigInt(faults.length));
  });
}

test("reports an unknown outcome that another client resolves", async (context) => {
  const key = createPartition().createKey("seat");
  const client = await connectWithFaults(context, dropReply, denyRequest);

  const error = await client.runTransaction((transaction) => transaction.put(key, "sold")).catch((error) => error);

  const otherClient = connectClient(context);
  assert.equal(error.name, "OutcomeUnknownError");
  assert.equal(await otherClient.resolveOutcome(error.transactionId), (await otherClient.getRecords([key]))[0].version);
});

test("reports no refusal of a repeat with an idempotency key as final", async (context) => {
  const key = createPartition().createKey("seat");
  const client = await connectWithFaults(context, dropReply, denyRequest);
  const sellSeat = (transaction) => transaction.put(key, "sold");
  const idempotencyKey = createIdempotencyKey();

  await assert.rejects(client.runTransaction(sellSeat, { idempotencyKey }), { name: "OutcomeUnknownError" });

  assert.equal((await client.runTransaction(sellSeat, { idempotencyKey })).isDuplicate, true);
});

test("leaves an idempotency key unused after a read was refused for a quota or a grant", async (context) => {
  for (const [status, reason, name] of [
    [429, "quota_exceeded", "OutcomeUnknownError"],
    [403, "permission_denied", "NotAppliedError"],
  ]) {
    const key = createPartition().createKey("seat");
    const url = await startProxy(context, (path, forwardRequest, response) =>
      path === "/v1/read" ? refuseRequest(response, status, reason) : relayReply(forwardRequest, response),
    );
    const sellSeat = async (transaction) => transaction.put(key, (await transaction.get(key)) ?? "sold");
    const options = { idempotencyKey: createIdempotencyKey() };

    await assert.rejects(connectClient(context, url).runTransaction(sellSeat, options), { name });

    assert.equal((await connectClient(context).runTransaction(sellSeat, options)).isDuplicate, false);
  }
});

test("reports an invalid idempotency key only without an unanswered copy", async (context) => {
  const key = createPartition().createKey("seat");
  const reject = (_, response) => refuseRequest(response, 400, "invalid_request");
  const client = await connectWithFaults(context, reject, reject, dropReply, reject, reject);
  const options = { idempotencyKey: createIdempotencyKey() };
  const sellSeat = () => client.runTransaction((transaction) => transaction.put(key, "sold"), options);

  await assert.rejects(sellSeat(), { reason: "invalid_request" });
  await assert.rejects(sellSeat(), { name: "OutcomeUnknownError" });

  const storeLargeResult = (transaction) => transaction.setStoredResult(Buffer.alloc(70_000));
  assert.equal((await client.runTransaction(storeLargeResult, options)).isDuplicate, true);
});

test("reports an unknown outcome of an acknowledgement with an unanswered copy", async (context) => {
  const feed = (await connectWithFaults(context, dropReply, denyRequest, denyRequest)).openNamedFeed("unknown");

  await assert.rejects(feed.acknowledge(1n), { name: "OutcomeUnknownError" });
  await assert.rejects(feed.acknowledge(1n), { reason: "permission_denied" });
});

test("reports a denial while another gateway is down", async (context) => {
  const url = await startProxy(context, (_, __, response) => denyRequest(_, response));
  const client = connectClient(context, [url, "http://127.0.0.1:1"]);

  await assert.rejects(client.getCounter(createPartition().createKey("sales")), { reason: "permission_denied" });
});

test("passes silent, broken and unsuitable gateways", async (context) => {
  const handlers = [
    () => {},
    () => {},
    (_, __, response) => response.destroy(),
    (_, __, response) => denyRequest(_, response),
  ];
  const urls = await Promise.all(handlers.map((handler) => startProxy(context, handler)));
  const key = createPartition().createKey("sales");

  // Each client starts at a random gateway.
  const clients = Array.from({ length: 20 }, () => connectClient(context, [...urls, GATEWAY_URL]));
  await Promise.all(clients.map((client) => client.runTransaction((transaction) => transaction.addToCounter(key, 1))));

  assert.equal(await clients[0].getCounter(key), 20n);
});

test("times out at a silent gateway", async (context) => {
  const client = connectClient(context, await startProxy(context, () => {}), 200);

  await assert.rejects(readText(client, createPartition().createKey("seat")), { reason: "timeout" });
});

test("continues a feed whose streams end within a page", async (context) => {
  let streamCount = 0;
  const url = await startProxy(context, async (path, forwardRequest, response) => {
    if (!path.startsWith("/v1/changes") || ++streamCount > 4) {
      return relayReply(forwardRequest, response);
    }
    let events = "";
    for await (const chunk of (await forwardRequest()).setEncoding("utf8")) {
      events += chunk;
      if (events.split("event: progress").length > 1 + (streamCount % 2)) break;
    }
    response.end(events.slice(0, events.lastIndexOf("event: progress") - 5));
  });
  const client = connectClient(context, url);
  const table = createPartition().partition;
  const key = createPartition(table).createKey("\u2028");
  const after = (await client.scanTable(table).next()).value;
  const positions = [];
  for (const value of ["first", "second", "third"]) {
    positions.push((await client.runTransaction((transaction) => transaction.put(key, value))).position);
  }
  positions.push((await client.runTransaction((transaction) => transaction.delete(key))).position);

  const transactions = [];
  for await (const page of client.readChanges({ after, tables: [table] })) {
    transactions.push(...page.transactions);
    if (streamCount > 4 && page.position >= positions[3]) break;
  }

  assert.deepEqual(
    transactions.map(({ position }) => position),
    positions,
  );
  assert.deepEqual(transactions[1].puts, [{ key, value: Buffer.from("second"), expiryTime: undefined }]);
  assert.deepEqual(transactions[3].deletes, [key]);
});

test("refuses a feed from a position of another log", async (context) => {
  const pages = connectClient(context).readChanges({ after: { position: 1n, logId: 12345n } });

  await assert.rejects(pages.next(), { reason: "position_trimmed" });
});

test("sends no queued call to a gateway that was silent", async (context) => {
  let silentIndex;
  let silentReadCount = 0;
  const startGateway = (index) =>
    startProxy(context, (path, forwardRequest, response) => {
      silentIndex ??= index;
      if (index !== silentIndex) return relayReply(forwardRequest, response);
      if (path === "/v1/read") silentReadCount++;
    });
  const client = connectClient(context, [await startGateway(0), await startGateway(1)]);
  const key = createPartition().createKey("seat");

  await Promise.all(Array.from({ length: 600 }, () => client.getRecords([key])));

  assert.ok(silentReadCount <= 256, `silentReadCount=${silentReadCount}`);
});

test("answers a call beside 256 open streams of changes", { timeout: 120_000 }, async (context) => {
  const client = connectClient(context);
  const streams = Array.from({ length: 256 }, () => client.readChanges({ tables: ["typescript-unused"] }));
  await Promise.all(streams.map((stream) => stream.next()));

  assert.deepEqual(await client.getRecords([createPartition().createKey("seat")]), [undefined]);
});

test("ends a queued call at its own timeout", async (context) => {
  const client = connectClient(context, await startProxy(context, () => {}));
  const key = createPartition().createKey("seat");
  Promise.allSettled(Array.from({ length: 256 }, () => client.getRecords([key])));

  const call = client.runTransaction((transaction) => transaction.get(key), { timeoutMillis: 100 });

  await assert.rejects(call, { reason: "timeout", message: /lastFailure=undefined/ });
});

test("completes a slow read that needs half of its timeout at the only gateway", async (context) => {
  const url = await startProxy(context, (path, forwardRequest, response, body) => {
    if (path === "/ready" || JSON.parse(body).options.timeoutMillis >= 7200)
      return relayReply(forwardRequest, response);
  });

  const records = await connectClient(context, url, 15_000).getRecords([createPartition().createKey("seat")]);

  assert.deepEqual(records, [undefined]);
});
