# commit-withdrawal-starves-on-slow-disks

**Found by** an independent tester (a model) of expiry. It is a regression of the fix for [expired-record-readable](../time/expired-record-readable.md).

**How it showed.** With fsyncs of 0.6 s, large puts and holds that expired continuously, no commit with a read succeeded in 60 s. Those commits had read no hold.

**Cause.** A commit's check for overdue records is valid for 1 s, and the commit left its queue for it. When the queue took longer, the check was outdated each time that the commit's turn came.

**Fix.** The commits of the batches without an offset, and the first 4,096 of the queue, are checked where they wait, again after 0.5 s. One whose check does not pass in time leaves as before.
A batch is withdrawn only when it could be sent.

| Rejected option | Objection, by reasoning |
|---|---|
| Put the new batch of a withdrawn commit first | Other commits take the free batch while the check runs, and batches that go first can starve the deletes of expiry. |
| Let the reader return the earliest expiry time of the records read | It is exact, and saves checks, but changes the wire and the reader's reply. |

**Cost.** While records are overdue, each of those delayed commits costs a validation twice a second.

**Test.** `CheckedBacklogScenarioTest.commitsSalesBesideBlindWritesWhileOtherRecordIsOverdue` had 24 sales beside 82 puts, and now has 88.
