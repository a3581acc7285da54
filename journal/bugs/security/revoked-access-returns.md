# revoked-access-returns

**Found in** the project's own manual, by an independent reviewer (a model).

**Symptom.** Any `access grant` to a revoked name made its leaked key valid again. A restore to a position or time before a revocation did too.

**Cause.** A grant replaced the revocation, and the settings were restored like any other record.

**Fix.** A grant to a revoked name fails. A restore reads the settings at the end of the backup too, and takes each rule from there that denies anything which the restore point's rule permits.

| Rejected option | Objection |
|---|---|
| Revoke keys instead of names | The cluster has no list of certificates, and all are valid from 1970. |
| Make a revocation permanent | A mistaken one would need a new certificate on every application server. So `--reinstate` ends it on purpose. |
| Restore the last rules as a whole | A restore that undoes an intruder's work would keep the intruder's grants. |

**What remains.** No restore can know a revocation that follows the end of its backup. If the log after the restore point is damaged, the restore warns and goes on.

**Cost.** A restore to an earlier point also replays the newest generation once, with one bucket in memory.

**Tests.** `IdentityRuleTest.grantRevivesRevokedKeyOnlyAfterReinstatement`, `AccessTest.endsConnectionsAndStreamsOfRevokedIdentity` and `AwaitedRestoreTest.keepsRestrictionsOfAccessThatFollowRestorePoint`.
