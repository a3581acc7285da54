# public-export-lost-omits-revocation

**Found by** an independent tester (a model).

**How it showed.** A forced failover lost a revocation. The identity read payments again, and no command mentioned that.

**Cause.** `export-lost` reads the change feed, which omits the reserved tables.

**Fix.** It also compares the settings and the named feeds of both clusters, and prints each difference. Settings are compared only if the former primary changed them after the last copied position. A lost acknowledgement is not listed, because it only repeats a delivery.
`access revoke` had no way to say that the standby lacked the change. It now [lists the standby's nodes](access-revoke-omits-silent-elastic-gateway.md).

**Test.** `SecureStandbyTest.standbyAppliesGrantsOfPrimaryAndLostRevocationIsReported`.
