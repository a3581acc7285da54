# add-authority-trusts-one-outdated-node

**Found by** an independent tester (a model) of the operator's tools, in two of two runs.

**How it showed.** One of five nodes had missed step 3 of a rotation. Without the signing key, `add-authority` accepted the `ca.crt` from before that step. Once the result was distributed, a revoked key committed again.

**Cause.** `CredentialIssuer.checkTrustFileIfKeyIsMissing`, the fix of [add-authority-accepts-outdated-directory](add-authority-accepts-outdated-directory.md), was written to accept one matching node.

**Fix.** The command refuses if any node answers with other authorities, and names those nodes.

**Cost.** Without the signing key, the current rotation step must first be finished on every running node.

**Test.** `SecureClusterTest.addsNoAuthorityToTrustFileOfOneOutdatedNode`.
