# access-read-write-sets-restore-fence

**Found by** an independent tester (a model).

**How it showed.** With an internal method of the client, a `read-write` identity set the fence of a restore. That stopped all reads, and its own revocation.

**Cause.** `AccessGuard` listed the reserved tables that need `admin`, and the list lacked `$restore`.

**Fix.** It lists the two that clients may write, `$idempotency` and `$absent`.

**Test.** `AccessTest.changesNothingForInvalidInputOrOtherIdentities`.
