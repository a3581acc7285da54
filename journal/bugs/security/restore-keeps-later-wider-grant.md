# restore-keeps-later-wider-grant

**Found by** an independent tester (a model), on real processes. **Fixed.** The fix of [revoked-access-returns](revoked-access-returns.md) caused it.

**How it showed.** At the restore point an identity could only read `seat`. It later got `*` with `read-write`, and lost the redundant grant. After a restore to that point, it could write payments.

**Cause.** A rule that lacked any earlier pattern counted as a restriction, and was restored whole, with its additions and its rate.

**Fix.** The restore keeps the intersection of both rules: for each pair of overlapping patterns, the longer one with the lower access. The rate is that of the restore point.

**Tests.** `LaterRestrictionsTest` and `IdentityRuleTest.intersectsOverlappingPatternsWithLowerAccess`.
