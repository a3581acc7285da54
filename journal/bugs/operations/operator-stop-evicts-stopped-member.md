# operator-stop-evicts-stopped-member

**Open. Found by** an independent tester (a model) of the operator's tools.

**How it showed.** With tolerance 2, five hosts were stopped one after another. The sequencer's hand-over at the second stop dropped
the first host from both groups, although a stopped node is promised 15 s. Nothing was lost. The node rejoins when it returns, unless a spare has replaced it.

**Cause.** A hand-over is an epoch change, and a layout can name only replicas that have written their start record by answering the seal.

**Options.** Each is worse than the bug, so none was built.

| Option | Result |
|---|---|
| The sequencer waits for the stopped member | It exits after up to 15 s instead of 3 s, and is killed by a supervisor that allows 10 s. The failover then drops the member too. |
| The epoch change waits | Commits stop for up to 12 s with no more than F nodes down. |
| The next layout names the stopped member without a start record | Its intact disk counts as lost (rule 4). After two such stops, a full stop and one really lost disk, the cluster refuses for good, where today it recovers. |
| A stopping replica writes start records in advance | It would need one for each later epoch, and each is a seal, which tells the controllers to end that epoch. |

**Why it stays a limit.** The dropped incarnation has exited, so it is no working member: it can never vote or acknowledge again, and its successor needs an epoch change whether or not the layout still names it.
The stop of the sequencer must end the epoch, and the next one either omits that incarnation or counts it as a lost disk. The manual's 15 s save a copy to a spare, and name this exception.

**Test.** `MembershipScenarioTest.keepsGroupsOfFiveWhenTwoSequencersStopOneAfterAnother`, expected to fail.
