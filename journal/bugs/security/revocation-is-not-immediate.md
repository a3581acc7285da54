# revocation-is-not-immediate

**Found by** an independent tester (a model). **Partly open.**

**How it showed.** A gateway that resumed after a pause accepted the commit of an identity that had been revoked meanwhile. A node that restarted in an outage accepted a revoked administrator.

**Cause.** A node kept its last grants for any time, and only in memory.

**Fix.** Grants have a [lease](../../decisions/lease-of-grants.md) of 4 s, and a command waits 5 s for a node that does not confirm. Each node stores its rules in the file `access` before it confirms them.

**What remains.** A node that runs but cannot reach the log still answers stale reads, feeds and administrators under its last grants. It cannot tell that from an outage of the whole cluster, in which these must work. The command lists it, and exits with 3. At first it exited with 0, so a script took the revocation for complete.
The same holds while the settings have changed, and their shard has lost its readers before the node has read them.
A node with an empty directory knows no revocation until it reaches a gateway.

**Cost.** See the decision. `access` and `table quota` exit with 3 while any permanent node is down.

**Tests.** `SettingsLeaseTest`, `spec/access_lease_model.pml`, and in `RevocationTest`: `listsPausedElasticGatewayWhichThenServesNoRevokedIdentity`, `servesOtherShardUntilNoReaderCanConfirmGrants` and `keepsRevocationOfAdministratorAfterRestartInOutage`. `SecureStandbyTest` checks the exit code.
