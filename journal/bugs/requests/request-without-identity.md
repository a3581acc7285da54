# request-without-identity

**Found by** an independent tester (a model), on real processes. [Earlier fixes](http-python-repeat-not-final.md) store the refusal of an HTTP commit with a key, and a fence for 24 hours after "forgotten".

**What remains,** for a commit with neither a `transactionId` nor a deadline. No fix is possible for either case. Each has two runs in which the cluster receives the same bytes at the same times, and which need different answers.

| Case | Run 1 | Run 2 |
|---|---|---|
| It applies after "forgotten" | A proxy delays the first call until after the fence has expired. It must not apply. | The first call is lost, and then the caller sends the same bytes as a new request. The manual requires that it applies, because the key is free again. |
| `not_applied` holds for one copy | A proxy sends a second copy after the refusal of the first. It must not apply. | The caller repeats the call after `not_applied`, as the manual tells it to. It must apply. |

**Considered.**

- A longer fence moves the limit, and a permanent one takes [1 TB a day](../../decisions/request-identity.md) at full load.
- Answering "unknown" instead of `not_applied` would be true, but wrong for every caller without such a proxy: the released manual lets it repeat a call that has no key.
- Requiring an id or a deadline ends both cases, and every released HTTP program that sends neither. The Python and TypeScript clients always send an id.

**Test.** `RequestWithoutIdScenarioTest.abortsRequestThatHttpServiceReadsAfterRefusal` is expected to fail.
