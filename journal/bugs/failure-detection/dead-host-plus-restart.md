# dead-host-plus-restart

**Open, and no fix is possible without trusting disks. Found in** the project's own records ([lost members](../../decisions/lost-members.md)).

**Symptom.** One member of three is dead, and another restarts before the dead one is replaced. The group changes no epoch until the dead member
returns or an operator runs `declare-lost`.

**Why no fix exists.** Let A be dead, B restarted and C running. Compare two histories:

1. B has its current disk, and A and B stored nothing that C lacks.
2. A and B stored an entry, which was acknowledged, while the messages to C were delayed. Then B restarted with a copy of its disk from before that entry.

B and C have the same disks and receive the same messages in both. A protocol that continues in the first therefore continues in the second, and loses
an acknowledged commit. The same holds for a layout that two layout servers accepted. A mark on B's disk does not help, because the copy has it too
([clean-stop-volume-snapshot](../storage/clean-stop-volume-snapshot.md)). Other nodes that saw the entry can be down or cut off as well, so they can prove a loss, but not its absence.

If A, B and C are hosts with all roles, even a sequencer on C is no witness: A and B can have replaced it while C was cut off.
The argument does not cover every case with separate nodes. A running sequencer knows all released offsets of a stripe, and replicas that are unsealed show that no layout was decided.
Such witnesses would be further voters in another recovery protocol, for failures beyond the tolerance. That was not attempted.

So a restarted member counts as failed until it is repaired, and these are two failures. With `tolerance = 2` they are within the model.
No promise is broken: the [failure model](../../../docs/guarantees.md#failure-model) serves with at most F failed members and counts a restarted one, and nothing has removed a working member. It is a stated limit, which follows from trusting no disk.
`declare-lost` is the operator's statement that the remaining disks are current.

**Tests.** `SuccessiveFaultsScenarioTest.commitsWhileOneReplicaIsDeadAndAnotherHasRestarted` and `commitsWhileOneLayoutServerIsDeadAndAnotherHasRestarted`,
expected to fail. They must keep failing while disks are
not trusted. `LostHostScenarioTest` covers the remedy.
