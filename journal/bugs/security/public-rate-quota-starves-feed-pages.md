# public-rate-quota-starves-feed-pages

**Found by** an independent tester (a model), on real processes.

**Symptom.** An identity with a quota of 30 requests/s sent 20 requests/s to `/v1/read-feed`, and at most 2.1 per second succeeded. All requests to `/v1/read` at that rate did.

**Cause.** A page takes three messages: a lookup of the feed, its changes, and another lookup. Each costs a token, and none may borrow. The first messages of pages that are refused later consume the tokens.

**Fix.** The lookup of a feed costs nothing, so a page and an acknowledgement cost one token each. In the reproduction, 20 of 20 and 30 of 90 pages per second succeed.
`import` and `export` ended at their first refusal. A table scan that has begun now waits for the quota in every client, and `import` repeats a refused batch.

**Cost.** No quota limits a loop of lookups alone.

**Tests.** `FeedPageRateTest.admitsPagesOfNamedFeedBelowRate` and `QuotaTest.importsAndExportsAtRateQuota`.
