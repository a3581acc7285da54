# An interrupted replacement of the standby allowed two primaries

**Found by** an independent tester (a model) of the standby.

**Symptom.** `standby start` for a new standby was killed after its first step. The primary died, and the previous standby was promoted by force. The primary returned, took its lease from the new standby, and sold the seat again.

**Cause.** The first step replaced the primary's only peer, while the previous standby stayed the only complete copy, and could be promoted. That step also gave its controller a lease, even in a primary that had none.

| Option | Result |
|---|---|
| The previous standby refuses a promotion from the first step on | No cluster could be promoted during the whole first copy. |
| The primary changes its peer only in the last step | The new standby could then be promoted without the primary's knowledge. |
| **The primary needs both until the last step** | Chosen. |

**Fix.** The layout keeps the previous standby, and a layout server without a lease needs a quorum of each. A lease outlasts the change, which starts none. The last step of `standby start` releases the previous standby,
if the new one has caught up and the primary is available. The command first has that standby store its release, after which it refuses `--force` until its next `standby start`. So does `standby stop`, except that it first changes a primary that is unavailable, because it must end that outage. A switchover waits for the end of a replacement.

**A wrong guess.** At first the standby inferred its release from the primary's layout. An independent tester (a model) found two bugs in that. An old layout of one returning node released the only standby for good (standby-stale-layout-blocks-failover).
And a primary that died just after its last step left the previous standby unaware (standby-interrupted-release-allows-two-primaries). The command's own step replaced the inference.

**What no protocol can do.** A standby that the command cannot reach has the state of one that was never released. If the primary kept waiting for it, a dead standby could never be replaced. So the operator must not promote it.
The same holds after a `standby stop` of an unavailable primary that was killed between its two steps, because a repeat no longer finds that standby in the layout.
A second replacement is refused until the first has finished. It used to drop the newer standby, which could be promoted (standby-second-replacement-allows-two-primaries, by an independent tester, a model).

**Cost.** One more epoch change per replacement. Until then `status` lists a problem, and a restart of all layout servers needs the previous standby or `standby stop`. A change of grants or quotas lists that standby as unconfirmed. `checkpoint --erase` and a rotation [ask it too](../security/previous-standby-is-not-asked.md).

**Tests.** In `ReturningPrimaryScenarioTest`, `needsPreviousStandbyUntilItsReplacementHasFinished`, `refusesThirdStandbyDuringReplacement`, `needsOnlyNewStandbyAfterReplacement` and `promotesReleasedStandbyOnlyAfterItsNextStart`. `StandbyReplacementTest`. `standby_return_model.pml` has two mutants for it.
