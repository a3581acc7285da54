# rewritten-hold-never-expires

**Found by** an independent tester (a model) of expiry. It is a regression of the [due times](reads-table-scan-starves-on-new-overdue-records.md).

**Symptom.** While a shard's first reader was down, a record that was updated every 300 ms with its own expiry time never expired, and a purchase committed on it 10 s late.

**Cause.** Each write replaced the record's element in the expiry queue by one that was due at about that moment. The second reader takes only what has been due for 1 s.

**Fix.** An element whose time has passed stands for later versions too, if they expire by then. Not raising the due time of an overwrite, as the report proposed, would make a table
overdue for as long as clients overwrite its records with past times. For the same reason, a key's due time starts anew once its sweep has committed.

**Tests.** In `PastExpiryTimeScenarioTest`: `expiresRecordThatIsRewrittenWithItsExpiryTimeWhileFirstReaderIsDown` and `scansTableWhileFewKeysAreRewrittenWithPastExpiryTime`.
