# access-revoked-former-node-keeps-access

**Found by** an independent tester (a model).

**How it showed.** `access revoke` of a removed gateway succeeded, and its certificate still committed.

**Cause.** No rule applied to a certificate with the access `node`, but the command refused only the names in the cluster file.

**Fix.** If a name has a rule and is no node of this cluster or its peer, its node certificate counts as that of a client. So the rule applies, and it can neither take part in the protocol nor delegate. Its open connections are closed.
The command also refuses the nodes of the running cluster and of the standby, whose names often equal the primary's.

**What remains.** A new node with the same name makes the old key valid again, as any grant does for a client.

**Test.** `RevocationTest.revokesCertificateOfRemovedNode`.
