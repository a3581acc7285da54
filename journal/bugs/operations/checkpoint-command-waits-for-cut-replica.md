# checkpoint-command-waits-for-cut-replica

**Found by** an independent tester (a model) of the core. 0.2.0 has it too.

**Symptom.** With one cut link between the asked reader and a replica, `sealstore checkpoint` timed out although all replicas had trimmed. `restore` uses the same request.

**Cause.** The reader waited for the trim offset of every named replica.

**Fix.** It leaves out a minority of each stripe that has not answered for 2 s. Such a replica copies the trim from its peers. Asking another reader would not help if none reaches that replica.

That broke the manual's way to erase deleted data: the command succeeded while an isolated replica still had the entries. So it now asks every storage node
for its trim offset (`TrimReport`), names those that do not confirm, and exits with 3 if one is a replica. The reader's list of silent replicas would also name one that has trimmed.

**Cost.** The command needs a route to the storage nodes, and waits up to 10 s for one that lags.

**Tests.** `CheckpointProgressScenarioTest.confirmsRequestOnceMostReplicasHaveTrimmed` and `InterruptedOperationsTest.namesStorageNodeThatCheckpointHasNotTrimmed`.
