# grants-leak-metadata

**Narrowed. Found in** the manual's own limits, by an independent reviewer (a model).

**How it showed.** An identity with a grant for `mkt-*` alone read the name, record count and size of `payment`. Polling that count shows the rate of sales.

**Cause.** `/tables.json`, a reader's `/metrics` and `TableSizesRequest` needed only `monitor` access, which every identity has.

**Fix.** All three need a grant for `*`, like the hot keys. `/metrics` omits the tables instead of failing, because probes read it too.

**Cost.** The status page of a limited identity shows a denial in place of the tables, also of its own.

**What remains.**

- The list of named feeds names their tables. `status` and a consumer's `feed list` need it, so it must be filtered and not denied, and a reader's replies do not know the identity. That was not tried.
- Read sets and reservations carry only hashes of keys, so a gateway cannot tell their tables. Sending the keys would enlarge every commit, and break earlier clients.
- `unprotected-by-design`: nodes trust each other, and disks and backups are not encrypted. Either would be a new feature.

**Tests.** `AccessTest.hidesNamesOfOtherTablesOnStatusPage`, `hidesNamesOfOtherTablesInMetrics` and `hidesNamesOfOtherTablesInBinaryProtocol`. `hidesFeedsOfOtherTables` is expected to fail.
