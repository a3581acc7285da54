# Modelling the log and layout Paxos

The design had been checked for one stripe and one epoch change. Dense offsets, groups of fewer than 2f+1 members, the
seal record as start record, the parallel barrier, rule 6, refusal and liveness had not. The models were written before
the Java of these roles. State counts are exact; times come from a shared, busy machine.

## What the design lacked

All four gaps were suspected while the handlers were being written. In each case SPIN then gave a counterexample for
the weaker rule and passed the corrected one, and the weaker rule remains as a mutant.

1. **A delayed `Seal` forges a start record** (`MUTANT_RULE_4_START_RECORD_WITHOUT_INCARNATION`, found after 477,843
   states). The start record of epoch 1 was "this disk has recorded the seal of epoch 0". Two replicas acknowledge an
   entry in epoch 1 and both lose their disks, which must end in a refusal. But a slow controller's `Seal` of epoch 0
   reaches the empty disks, they record it, and the recovery of epoch 1 decides an empty segment: a released entry is
   lost silently. It needs two epoch changes, so a smaller model cannot show it. Options, reasoned:
   - Address `Seal` to one incarnation. The slow controller probes, finds the new incarnation and addresses that.
   - Keep only the last incarnation that recorded the seal. After a restart with an intact disk, a delayed `Seal` would
     then erase a valid start record and cause a false refusal.
   - Keep every `(epoch, incarnation)` pair and count only the incarnation that the layout names. Chosen.
2. **Layout servers need refusal too** (`layout-mutant-4-no-refusal`, 146,359 states). This failure stays within the
   tolerance of one unrepaired fault. Of servers A, B and C, B loses its disk. The repair replaces the group by C, D
   and E, and A misses that decision. Later C loses its disk. A, B and C are all members of the old
   group and none knows a later layout, so the restart query succeeds and the old instance is decided again. Using "the
   named incarnation stored this layout" as the start record was rejected on paper: a power loss just after a decision
   leaves two servers without it, and the cluster would refuse for ever. A layout server instead records each
   incarnation when it starts. That detects empty disks only. With two rolled-back disks the same history still decides
   twice; `layout-limit-two-rollbacks` keeps that counterexample, and the protocol page states the limit.
3. **A marker must not delete an entry** (`MUTANT_RULE_6_MARKER_DELETES_ENTRY`). "A marker overrides a stored entry"
   invites freeing the entry. A recovery that misses the marker keeps the entry and may count that very replica as one
   of its f+1 copies; one disk fault then loses it.
4. **A replica's own seal does not make a segment sealed** (`MUTANT_RULE_3_SURVIVE_CHECKSUM_FAILURE`). A replica that
   has recorded `Seal`, drops a corrupt entry and keeps its incarnation answers the next controller as a named member
   without the entry. A checksum failure is harmless only once a decided layout holds the segment.

Dense offsets passed unchanged, but need the epoch in both lookups: a reader's cache of pushed entries has the same
flaw as a replica's index (`MUTANT_RULE_6_PUSHED_ENTRY_WITHOUT_EPOCH`). Groups of f+1, the parallel barrier, and copying
only what no reply shows released also passed unchanged.

## A liveness check that could not fail

The first liveness search passed. So did both of its mutants, including the one without hole filling. The fault limits
and the failure detector were `provided` clauses on their processes, and with them `pan -a -f` reported no fair cycle at
all; presumably a process that its clause disables is never counted as having had its turn. With the same conditions as
ordinary guards, the mutants fail after 13 and 688 states, and the unmodified model passes with the same 61,915 states
as before. Nothing but the mutants distinguished the two versions.

Fairness has a second trap, avoided by design: it forces every enabled action, so an always-enabled reconfiguration
would close every hole and hide a missing hole filler. Under `WITH_LIVENESS` a controller needs a cause, and wrong
suspicions come from the fault injector, which can idle.

As a check on the mutants themselves, each one's configuration was run once without the mutation; all passed.

## Size

One configuration with everything enabled is out of reach, so each search combines a few options.

| Search | Result | Instead |
|---|---|---|
| Three restarts, an old disk, write buffer, stale controllers, degraded groups | stopped after 100 s | two restarts: 18.5 million states |
| Three independent restarts of layout servers | over 22.9 million states and 2.8 GB | one simultaneous power loss: 2.5 million |
| Two restarts of layout servers and an old disk | stopped after 170 s | one restart and an empty disk: 5.7 million |
| Liveness with two offsets, three replicas and an epoch change | stopped after 170 s | two replicas, or no epoch change |

The second row was listed as a passing search for five minutes: a timeout had cut off the run, and its missing result
line went unnoticed among 48 others. The summary line of `scripts/model-check` is the thing to read.

Weak fairness costs about 20 times the time per stored state of a safety search, because every state is visited once for
each process. Each restart query adds three sets of nodes, which is why layout restarts are so expensive.

Replies are accumulated in the step that sends them instead of passing through channels, and all quorums of
acknowledgements are stored as one value. Both were there from the start, so their gain was not measured.
