# A corrected clock error gave a gateway a lease of ten minutes

**Found by** an independent tester (a model), on real processes. A regression of [the fix for suspensions](suspended-primary-commits.md).

**Symptom.** A node with the layout and gateway roles had a slow clock during an epoch change, before its cluster had a standby. After a later pause and a forced failover, it sold a seat that the new primary had sold.

**Cause.** Each role had its own `SuspensionAwareClock`, which counts only the jumps that it sees. Only the layout server's had seen the correction. Both roles take every confirmation of their node, so the gateway started a lease at a time of the other clock.

**Fix.** `NodeContext` has the only such clock of an incarnation. A confirmation names its incarnation, so no time of another clock reaches a lease.

A developer (a model) then looked for other ways to outlast a bound:

| Case | Result |
|---|---|
| A fast clock is corrected during a suspension, so the jump is backward | The former primary committed. Backward jumps now count too. |
| A request of `standby stop` is undecided when the machines are suspended | Its lifetime used the monotonic clock, so it ended the pairing after the failover. It now uses the shared clock. |
| Many suspensions of under 100 ms | None counted. They now accumulate. |
| Jumps of centuries | Their sum could overflow. Each counts as at most a day. |
| A pause between the readings of the two clocks | It counted twice, which is safe. The readings are now repeated. |
| The two commands that use this clock | Each compares only readings of its own instance. |

**Cost.** A backward jump by 5 s now costs what a forward one does: a gateway closes its clients' connections, and after a jump at all layout servers the primary needs an answer of its standby.

**What remains.** A suspension is invisible if the wall clock ends up within 5 s of where it stopped.

**Tests.** `LeaseClockScenarioTest`, with a mutant for each of its cases, and `SuspensionAwareClockTest`. The reproduction has this file's name.

The changed schedule exposed an error of the simulated commands in seed 8 of `StandbyFaultTest`: they planned from the empty layout of servers that had just restarted. `SimulatedPair` now ignores a status of no log, as `PairedCluster` does.
