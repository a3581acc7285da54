# access-revoke-omits-silent-elastic-gateway

**Found by** an independent tester (a model).

**How it showed.** `access revoke` printed "Every node applies the change" while an elastic gateway was paused. It then applied 8 of 8 later commits.

**Cause.** The command took every silent elastic gateway for a stopped one.

**Fix.** It omits one only if the connection is refused or the name does not resolve. It also asks every node of the standby, whose gateways it learns from a `NodeListRequest`, because the layout omits them.
If the standby does not answer that, or has an earlier version, the result has `standby/*`.

**Cost.** A change takes 5 s while the host of an elastic gateway or a node of the standby is down. Two messages of version 6.

**Tests.** `RevocationTest.listsPausedElasticGatewayWhichThenServesNoRevokedIdentity`, `SecureStandbyTest.standbyAppliesGrantsOfPrimaryAndLostRevocationIsReported`.
