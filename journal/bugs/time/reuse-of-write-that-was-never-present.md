# A client reused a write that had expired at its own commit

**Symptom.** In seed 295, shortly after `0f21947d`, an attempt saw its client's last write as present, although no snapshot had that record. The attempt then aborted.

**Cause.** Most clocks jumped a minute ahead between the stamp of a put and its commit. The client judged the expiry by its own clock and by the commit's latency, and neither shows log time.

**Fix.** `Verdicts` carries the log time of its entry. The gateway withholds the expiry base if a write had expired by then, so the client reads the record.
Polled log time would not do: it can be older or newer than the entry.

**Test.** `ExpiredAtCommitScenarioTest`, and the mutant `reuses-expired-write`.
