# status-misreports

**Found by** an independent tester (a model), once each. **Fixed.**

| How it showed | Cause | Fix |
|---|---|---|
| `status --wait` succeeded while it printed "Available: NO". | It waited for a healthy status, and then fetched and printed another. | It prints the one that ended the wait. |
| `feed list` showed half of an overtaken feed's lag. | The lag is the age of the first mark after the feed's position, and the trim had discarded that mark. | A reader keeps that mark while the feed is overtaken. |

A reader that starts after the trim has no such mark, so it reports the age of the remaining log. The stored position has no time, and a format change was not worth that.

**Tests.** `NamedFeedScenarioTest.reportsWholeLagOfOvertakenFeed`. The first has no test that fails without the fix: it needs a failover between two requests that are a millisecond apart.
