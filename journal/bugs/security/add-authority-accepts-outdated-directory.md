# add-authority-accepts-outdated-directory

**Found by** an independent tester (a model) of the operator's tools.

**How it showed.** Without the current signing key, `add-authority` extended an outdated `ca.crt`. Distributing that locks clients out or revives revoked keys.

**Cause.** Only the nodes have the `ca.crt` that is in force, and the command asked none.

**Fix.** Without `authority.pem`, the command reads the authorities' names from each node's TLS certificate request, which needs no valid identity. It refuses if [any node](add-authority-trusts-one-outdated-node.md) answers with other authorities than the file has.

**Cost.** Without a key, the command waits 5 s for a silent node, and each node sees one failed handshake.

**Left open at first.** If no up-to-date node answers (add-authority-trusts-only-answering-node), nothing tells an outdated directory from a current one. A refusal would leave no remedy for a lost key and expired certificates, with which no node starts.
With an `authority.pem`, no node was asked. We first assumed that only an outdated key matches an outdated file. Two later testers (models) showed that the current one matches the file from before step 3 too
(add-authority-with-current-key-revives-revoked-key). So the nodes are now asked with a key too. Their authorities must then be the first ones of the file, which accepts a repeat of step 1 before `ca.crt` is copied, but no retired authority.

**Second fix.** The command needs answers from more than half of the permanent nodes. For a cluster that cannot start, `--replace` writes a `ca.crt` with only the new authority, which can revive no key. It refuses while a node answers.
So step 1 no longer runs on a host that reaches no node. An outdated file still passed if all nodes that answer, and thus most nodes, had missed the same step.

**Third fix.** Every permanent node must answer, because any one may be the only node with the current file. A file that all of them have is the one in force.
`retire-authorities` refuses beside a silent node too, unless the whole cluster is stopped. The cost is that a dead node must leave the cluster file before a rotation.

**Tests.** `SecureClusterTest.addsNoAuthorityToTrustFileThatNodesDoNotUse` and `addsAndRetiresNoAuthorityWhileOneNodeIsSilent`, `CredentialIssuerTest.addsNoAuthorityToOutdatedDirectoryWithoutSigningKey`.
