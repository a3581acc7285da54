# standby-authority-rotation-cuts-link

**Found by** an independent tester (a model).

**How it showed.** After the documented rotation in both clusters, the standby copied nothing, and a forced promotion left two primaries.

**Cause.** `add-authority` created another authority in each cluster, and steps 2 and 3 asked no node.

**Fix.** `add-authority --authority-of` adds the authority of the other cluster. `renew` refuses while a node of either cluster does not trust the signer, and `retire-authorities` while one has a certificate of another.
Both read that from the TLS handshake, and wait 5 s for a reload. They name the nodes that do not answer, but continue, because a cluster with expired certificates cannot start. Only step 3 refuses if no node of the other cluster answers.

**Cost.** One failed handshake at each node for each step. Finding the peer [needs a usable identity](previous-standby-is-not-asked.md).

**Test.** `SecureStandbyTest.rotationKeepsStandbyAndErasureAwaitsIt`.
