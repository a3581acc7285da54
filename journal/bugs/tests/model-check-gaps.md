# model-check-gaps

Found by a review of the project's records (by a model). The models had f = 1 only, are not composed, and omit several behaviors, which
[the manual](../../../docs/model-checking.md#not-covered-by-the-models) lists.

**Done.** `TOLERANCE` is a parameter of the log and layout models. The searches `*-f2*` cover a group of five: two old disks, hole filling beside an empty disk, the refusal after three
lost members or disks, and Paxos without faults. `log-mutant-4-f2-majority` shows that they can fail.

**What it found.** The first search with two old disks lost a commit: an entry on one replica was copied to one more, both lost it, and the layout kept it. That looked like a bug of the
protocol, but it was a shortcut of the model, which ended the copying after one copy. That is right for f = 1 only. `EntryCopier` waits for f + 1 holders, and the model now does too.

**What failed.** Layout Paxos with five servers and two empty disks did not finish in six minutes on a busy machine, and its mutant with one empty disk needed 5.3 million states
to reach its violation. Neither is among the searches.

**What stays a stated limit.** The promise is that the commit and recovery protocol is specified and exhaustively model checked, which is only ever possible within bounds. A composition of the
models would multiply state spaces of millions each. The simulator and the conformance tests run the parts together instead. No wrong behavior is known here, so there is no test to mark as failing.
