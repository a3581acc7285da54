# add-authority-trusts-one-outdated-node

**Found by** an independent tester (a model) of the operator's tools, in two of two runs. **Open.**

**How it showed.** One of five nodes had missed step 3 of a rotation. Without the signing key, `add-authority` accepted the `ca.crt` from before that step. Once the result was distributed, a revoked key committed again.

**Cause.** `CredentialIssuer.checkTrustFileIfKeyIsMissing`, the fix of [add-authority-accepts-outdated-directory](bug-add-authority-accepts-outdated-directory.md), was written to accept one matching node.

**Attempt.** A refusal if any node answers with other authorities passed the tester's script. It did not fail, but its tests finished after the release's code freeze.

**Test.** `SecureClusterTest.addsNoAuthorityToTrustFileOfOneOutdatedNode` is expected to fail.
