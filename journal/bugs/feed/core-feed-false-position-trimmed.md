# The feed reported an untrimmed position as trimmed

Report: core-feed-false-position-trimmed, by an independent tester (a model) of the core.

**How it showed.** With one reader paused and the other restarted from a new checkpoint, the feed answered `POSITION_TRIMMED`. The same request
succeeded once the first reader resumed.

**Cause.** The gateway counted its requests and not the readers that answered. A request for the silent reader moved to the restarted one, whose miss counted twice.
A disconnected reader was not asked at all.

**Fix.** A `VerdictReply` names its reader, and says whether the miss holds for every reader, as after a trim, or only for this one. The second kind is final only
when every reader has reported it. Until then the answer is `UNAVAILABLE`, which clients repeat. A reader that has been absent for a minute no longer counts, because
under light load no trim may ever end the wait.

**Cost.** With a dead reader, such a subscriber learns of the loss up to a minute later.

**Test.** `FeedHistoryScenarioTest`. Its first version held the `Trim` messages, which also carry the anchor, so the restarted reader replayed the whole log.
