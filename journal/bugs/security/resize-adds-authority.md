# resize-adds-authority

**Found by** reading, as an unconfirmed lead, and then reproduced on real processes.

**Symptom.** With `authority.pem` offline, as the manual advises, `local start --gateways 2` exited with 0, and had added a second authority to `ca.crt` and written its key, without a message.
The new gateway's certificate came from that authority, which no client's copy of `ca.crt` holds.

**Cause.** A resize shares `issueMissingCredentials` with the creation of a cluster, which took a missing key for an interrupted creation.

**Fix.** It does so only while no identity exists. A resize checks the authority before it records its target, so a refusal changes nothing. The `credentials` commands give the same error.

**Cost.** A resize that adds no node needs the key too. Whether it needs temporary readers shows only after it has begun.

**Test.** `SecureClusterTest.refusesResizeWithoutSigningKey`.
