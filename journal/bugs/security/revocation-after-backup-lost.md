# A restore gave access back to a revoked identity

**Found by** a model, and listed among the known issues. **Partly open.**

**Symptom.** With damage after its point, a restore only warned that it lacked the later revocations, and served. If the newest manifest was lost, it did not even warn. It also dropped the readable revocations before the damage.

**Cause.** The rule that damage after the point must not prevent a restore also covered the search for later rules.

**Fix.** A restore into a cluster with TLS now fails before its first change. The damage can lie in the only generation, so the recovery needs a way past it: `--ignore-later-damage`, which still applies every readable revocation.
Revoking all identities instead is not possible, because the settings name only those with a rule.

**No fix is possible for revocations after the backup's end.** Take one execution in which the cluster is lost at the end of its backup, and one in which an identity is revoked just before the loss. The backup, the credentials and the new,
empty nodes are equal. So a restore that refuses the identity in the second also refuses it in the first, and thus refuses every identity. A new cluster with a new authority does exactly that.
A revocation that waited for the backup would need the cluster to know all backups, and a stopped one would block it.

**Cost.** One option. A script that restores from a damaged backup must pass it.

**Tests.** `RestoredRevocationTest`, with an expected failure for what remains.
