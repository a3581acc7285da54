# feed-overtaken-early

Found by an independent tester (a model), in [a trial of feeds and stripes](../../measurements/feeds-and-stripes-trial.md). **It is open.** In each case the feed's read fails with `POSITION_TRIMMED`, and skips nothing silently.

| Case | Cause | Why it has no small fix |
|---|---|---|
| Full disks | Every feed yields while a stripe refuses commits, however short its backlog. | A storage node frees whole log files, so a backlog of one entry can keep the file whose space would end the refusals. An exemption for small backlogs would let a feed stop commits, for up to its retention. |
| Overlapping split commits | The log is cut only at a mark without pending parts. Under saturation only a checkpoint's discard creates one, so the feed counts up to an interval, 23% of the capacity, more than it needs. | Holding until the following mark exceeds the limit would take 73% of the capacity, beside the replaced files. An exact cut needs the lowest pending part in each stored `LogMark`, and so a new block type in the tables. In memory alone it fails after any reader's restart, because the highest trim wins. |
| An interrupted split commit | Its parts stay pending until that discard, with the same effect. In [an audit's workload](../../measurements/independent-audit-0.5.0.md), the marks had a gap of 29 s and 43% of the limit. | Readers could record every mark, and remove those that a completed upload spans. That needs no new format, but a mistake trims the parts of a commit that a feed still needs, and rule 18 needs a new model. |
| A stripe's removal | The limit is half of the capacity, which falls with the stripes. | The remaining stripes must take the log. `feed list` shows beforehand whether it fits. |

All options are on paper, except a mark after every split batch, which changed nothing.

**Tests.** In `NamedFeedScenarioTest`, `keepsSmallBacklogWhileOtherProgramFillsDisks` and `countsNoAcknowledgedLogAfterInterruptedLargeCommit` are expected to fail.
