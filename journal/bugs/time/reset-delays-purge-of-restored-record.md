# reset-delays-purge-of-restored-record

**Fixed. Found by** simulator seeds 7003 and 8519 on `b200a79f`.

**How it showed.** An expired record was not purged within a minute, and no reader reported it as due. Reads did not return it, but it kept its memory, and the change feed would have lacked its `DELETE` for hours.

**Cause.** A checkpoint's records can be newer than the offset from which the log is replayed. A reader restored a record that was written after a reset of log time, while its replay was still before that reset.
The record looked expired, so `ExpiryQueue` queued it at the wrong log time, hours ahead. The reset then lowered only the due times of expired records.

**Fix.** A reset lowers the due time of such a record to its expiry time.

**Test.** `ExpiryQueueTest.returnsRecordThatIsRestoredBeforeReplayOfEarlierReset`. Both seeds pass with the fix alone.
