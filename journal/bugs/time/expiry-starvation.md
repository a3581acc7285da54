# Contention stopped expiry

Reports: history-expiry-starves and replay-expiry-starvation, by two independent testers (models), of request histories and of replay.

**How it showed.** While 16 buyers took turns at a section, or at a ticket number after reading a presale record, those records never expired, nor did
up to 127 unrelated ones. Purchases committed on them 20 s after their expiry time.

**Cause.** The sweeper never queued for a reservation, so some holder always refused its deletes. It also put the 128 oldest keys into one
transaction in every round, so one blocked key kept the same neighbours.

**Fix.** After a conflict, the partition of its key leaves the rounds (`ReservedSweeps`). Its records are deleted with a reservation of their own,
which also keeps out transactions that keep rewriting them. That claim is ranked directly behind the holders that have read the records.

Two simpler designs were rejected on paper. Exempting expiry from reservations aborts every attempt of over 100 ms that scans a section in which
holds keep expiring. Queueing in the order of arrival delays expiry by the whole queue, which can be seconds long.

**Cost.** A contended partition loses one turn per 100 ms to the sweeper, and its expiry waits for one attempt. `Claim` has a new field.

**Tests.** `OverdueExpiryScenarioTest`: `expiresRecordThatContendingTransactionsReadAndItsNeighbours` and `alternatesExpiryWithSlowScansOfItsSection`.
