// Needs the feed typescript-feed, of the table typescript-feed.
import assert from "node:assert/strict";
import test from "node:test";
import { connectClient, createPartition } from "./cluster.mjs";

const FEED = "typescript-feed";

async function readPositions(feed, lastPosition) {
  const positions = [];
  for (;;) {
    const page = await feed.readPage();
    positions.push(...page.transactions.map((transaction) => transaction.position));
    if (page.position >= lastPosition) {
      return positions;
    }
  }
}

test("a named feed continues after its acknowledgement", async (context) => {
  const client = connectClient(context);
  const { createKey } = createPartition(FEED);
  const commitPut = async () => (await client.runTransaction(async (tx) => tx.put(createKey("seat"), "sold"))).position;
  const first = await commitPut();
  const feed = client.openNamedFeed(FEED);
  assert.equal((await readPositions(feed, first)).at(-1), first);
  assert.equal((await readPositions(client.openNamedFeed(FEED), first)).at(-1), first);

  await feed.acknowledge();
  const second = await commitPut();

  assert.deepEqual(await readPositions(client.openNamedFeed(FEED), second), [second]);
  await assert.rejects(client.openNamedFeed("unknown").readPage(), /feed=unknown does not exist/);
});

test("a feed selects a partition prefix", async (context) => {
  const client = connectClient(context);
  const [selected, other] = [createPartition(), createPartition()];
  const pages = client.readChanges({ partitionPrefix: selected.partition.slice(0, -1) });
  await pages.next();
  await client.runTransaction(async (tx) => {
    tx.put(other.createKey("seat"), "other");
    tx.put(selected.createKey("seat"), "selected");
  });

  for await (const { transactions } of pages) {
    if (transactions.length > 0) {
      assert.deepEqual(
        transactions[0].puts.map((put) => put.value.toString()),
        ["selected"],
      );
      break;
    }
  }
});
