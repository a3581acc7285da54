# add-authority-accepts-outdated-directory

**Found by** an independent tester (a model) of the operator's tools. **Partly open.**

**How it showed.** Without the current signing key, `add-authority` extended an outdated `ca.crt`. Distributing that locks clients out or revives revoked keys.

**Cause.** Only the nodes have the `ca.crt` that is in force, and the command asked none.

**Fix.** Without `authority.pem`, the command reads the authorities' names from each node's TLS certificate request, which needs no valid identity. It refuses if nodes answer and none has those of the file.

**Cost.** Without a key, the command waits 5 s for a silent node, and each node sees one failed handshake.

**Still open.** If no node answers, nothing tells an outdated directory from a current one. A refusal would leave no remedy for a lost key and expired certificates, with which no node starts.
With an equally outdated `authority.pem`, no node is asked. That was not attempted: the same check would work, but would make every rotation use the network, and refuse a repeat of step 1 before `ca.crt` is copied.

**Tests.** `SecureClusterTest.addsNoAuthorityToTrustFileThatNodesDoNotUse`. `CredentialIssuerTest.addsNoAuthorityToOutdatedDirectoryWithoutSigningKey` is expected to fail.
