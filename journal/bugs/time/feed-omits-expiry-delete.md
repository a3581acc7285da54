# feed-omits-expiry-delete

**Found in** the project's own manual, by an independent reviewer (a model).

**Symptom.** If a put without a read replaces a record that has expired but is not purged yet, the feed has no `DELETE` for that expiry.

**Cause.** The feed is derived from the log, and only the key's shard knows that the replaced record had expired.

**Fix, of most cases.** Readers report which of 64 groups of tables have expiring records. While a record is due, a gateway reads the keys that a commit writes into those without having read them, and purges the expired ones first.
If such a record's tick is outstanding, it waits for that for up to 250 ms, because the commit's own stamp would expire the record.

**Cost.** One more read for such a commit, and none for tables without expiring records. `onsale --expiring-holds --idempotent-payments` creates each hold with a blind put.
On 4 CPUs at tolerance 0, in alternating runs, it committed 28,600, 28,200 and 25,600 a second before, and 27,000, 25,300 and 24,300 after: 5 to 10% less. [At full size](../../measurements/final-audit-0.5.0.md), the offered rate was still committed; the capacity was not measured there.
On 14 CPUs of a quiet machine, 954a1de3 committed 129,145, 122,844 and 134,563 a second, and 09780a21 committed 114,539, 118,103 and 121,484, alternating: 9% less, with 3.6 us more in the gateways. That includes all fixes between them.

**A bug of the first attempt,** which an independent tester (a model) found: time-holder-waits-for-own-pin. The read treated such records as overdue, so a holder that wrote its scanned holds waited for the end of its own pin, and starved.
The read now ignores overdue records, and omits the keys of scans. The test is `commitsBlindPutOfHolderWithinItsPin`.

**A second one,** found by another: while one shard had no reader, blind puts into it were refused if a record of another shard was due. They now commit without the purge (`commitsBlindPutsWhileOneShardHasNoReader`).

**What remains.** The record expires, or is written and expires, between the gateway's check and the commit. Or the check is [refused or takes over 1 s](blind-delete-reads-all-values.md). Or the gateway has no report that names the table: the shard's readers are down or loading, the table's first expiring record is newer than their report, or the cluster version is below 6.

| Way to close it | Why not |
|---|---|
| The shard notices the overwrite, and the feed adds the event | The event has no position. The previous one can belong to a delivered page, and in the put's own transaction an HTTP consumer would get one key in the unordered `puts` and `deletes`, and could delete the new record. |
| Replay notices it | Every reader would keep the expiry time of every shard's records, evicted ones too, and look up each write. |
| Every blind write becomes a read with `validUntil` | This is exact, but blind writes would conflict with each other and need a reader. A caller who wants that reads the record, and then gets every `DELETE`. |

**Tests.** `reportsExpiryBeforeBlindOverwrite` and `reportsExpiryBeforeBlindPutThatPrecedesItsTick` in `GatewayExpiryScenarioTest`, and the search `rule13_blind_put_without_purge`. `reportsExpiryThatOvertakesBlindPut` is expected to fail.
