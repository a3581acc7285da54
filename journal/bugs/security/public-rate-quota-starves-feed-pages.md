# public-rate-quota-starves-feed-pages

**Open.** **Found by** an independent tester (a model), on real processes.

**Symptom.** An identity with a quota of 30 requests/s sent 20 requests/s to `/v1/read-feed`, and at most 2.1 per second succeeded. All requests to `/v1/read` at that rate did.

**Cause.** A page takes three messages: a lookup of the feed, its changes, and another lookup. Each costs a token, and none may borrow. The first messages of pages that are refused later consume the tokens.

**Test.** `FeedPageRateTest.admitsPagesOfNamedFeedBelowRate` is expected to fail, beside a control with reads.
