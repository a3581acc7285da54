# checkpoint-command-waits-for-cut-replica

**Found by** an independent tester (a model) of the core. 0.2.0 has it too.

**Symptom.** With one cut link between the asked reader and a replica, `sealstore checkpoint` timed out although all replicas had trimmed. `restore` uses the same request.

**Cause.** The reader waited for the trim offset of every named replica.

**Fix.** It leaves out a minority of each stripe that has not answered for 2 s. Such a replica copies the trim from its peers. Asking another reader would not help if none reaches that replica.

**Cost.** The command can succeed while an isolated replica still has the entries.

**Test.** `CheckpointProgressScenarioTest.confirmsRequestOnceMostReplicasHaveTrimmed`.
