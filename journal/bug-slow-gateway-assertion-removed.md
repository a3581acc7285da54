# slow-gateway-assertion-removed

**Open. Found in** the project's own history: ea90e1d7 removed the assertion, and 459e7652 restored only the other limits.

**Symptom.** A congested gateway gave half of its 20 clients to an empty one, and kept the rest for at least 1 s. The restored assertion, 8 to 11 clients after that second,
fails with 9 of 12 seeds, which leave 3 to 6. It holds with seed 1, so restoring it with that seed alone would have hidden this.

**Cause.** Weights replaced redirects in that commit. Why the second step follows so soon was not traced.

**Fix.** None was tried.

**Test.** `SlowGatewayScenarioTest.keepsHalfOfItsClientsForOneSecondAfterFirstStep`, expected to fail. It has the former limits, and runs up to 12 seeds.
