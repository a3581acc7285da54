# storage-reload-omits-starting-former-member

**Found by** an independent tester (a model), on real processes. **Fixed.**

**Symptom.** `reload` accepted the omission of a node that had the only copies of a removed stripe's files, after that node was killed during its start.

**Cause.** The guard applied to nodes whose last heartbeat said that their disk was open.

**Fix.** A layout server reports whether its cluster file gives the node the storage role. Applying the guard to every node was rejected, because a repair would then delay the removal of a gateway.

**Test.** `ReloadTest.refusesOmissionOfStorageNodeThatHasNotOpenedItsDisk`.

**Cost.** One field of `NodeStatus` in wire version 6.
