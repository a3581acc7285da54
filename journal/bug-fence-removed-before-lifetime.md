# fence-removed-before-lifetime

**Found by** an independent tester (a model) of the fences. It is open, and no fix was attempted.

**Symptom.** An id that a 409 has cancelled commits after a refused repeat with a shorter lifetime, or after a deletion of the key that answers `deletedCount=0`.

**Cause.** The [fence](bug-java-payment-repeat-not-held.md) is the key's record. A later fence replaces its expiry time, and a deletion removes it. Without fences, that id could commit in any case, so they stay.

**Ideas.** A fence keeps the later of both expiry times. A deletion could skip fences, but would then not free their memory.

**Tests.** `RepeatScenarioTest.keepsIdCancelledAfterRefusalWithShorterLifetime` and `keepsIdCancelledAfterDeletionOfUnusedKey`, both expected to fail.
