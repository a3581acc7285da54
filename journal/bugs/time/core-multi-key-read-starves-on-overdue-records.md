# core-multi-key-read-starves-on-overdue-records

**Found by** an independent tester (a model) of the core. The fix of [expired-record-readable](expired-record-readable.md) caused it, so no release has it.

**Symptom.** With two of a shard's three readers down and 40 holds expiring per second, every read of a section's 400 keys timed out.

**Cause.** A read that met an overdue record was refused, and each repeat met new ones. The fix of the same starvation for scans had assumed that given keys stop expiring soon.

**Fix.** A read or comparison of several keys waits at the reader like a scan, and only for the records that were overdue when it first ran.

**Test.** `OverdueExpiryScenarioTest.answersReadsAndComparisonsOfManyKeysWhileRecordsKeepBecomingOverdue`.
