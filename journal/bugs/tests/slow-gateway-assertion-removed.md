# slow-gateway-assertion-removed

**Found in** the project's own history: ea90e1d7 removed the assertion, and 459e7652 restored only the other limits.

**Symptom.** A congested gateway gave half of its 20 clients to an empty one, and kept the rest for at least 1 s. The restored assertion, 8 to 11 clients after that second,
failed with 9 of 12 seeds, which left 3 to 6. It held with seed 1, so restoring it with that seed alone would have hidden this.

**Cause and fix.** Those of [slow-gateway-weight-undershoots](../client-failover/slow-gateway-weight-undershoots.md).

**Test.** `SlowGatewayScenarioTest.keepsHalfOfItsClientsForOneSecondAfterFirstStep` has the former limits, and runs 12 seeds. It also held for 60.
