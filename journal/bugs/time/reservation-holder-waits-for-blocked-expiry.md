# reservation-holder-waits-for-blocked-expiry

**Found by** an independent tester (a model) of the clients. The fix of [expired-record-readable](expired-record-readable.md) caused it, so no release has it.

**How it showed.** One hold of a section expired every 200 ms. A single call read a seat, worked for 1.4 s, scanned the holds and wrote the seat. Without any fault, it timed out after 16 conflicts in 30 s.

**Cause.** A cyclic wait. The deletes waited for the call's reservation, and its scan waited for the deletes. Only the end of the lease resolved that, and the deletes then aborted the attempt.

**Fix.** A later read under a reservation sends the age of its snapshot, and waits only for the records that were overdue then. So it gets what it would have got as the attempt's first read. If the reservation has ended meanwhile, the gateway checks the commit like any delayed one.

**Rejected by reasoning.** The age of the turn, which the tester proposed, would also exempt a first read that an outage has delayed beyond the lease. Its snapshot is recent, so nothing would check the commit.

**Cost.** One byte in each read request of wire format 3.

**Limit.** A read that selects a snapshot, as does each HTTP read, still waits for the lease if it starts over 1 s after a hold has expired in its turn. That is by reasoning, and was not tested. [So does a conditional commit](python-commit-in-turn-waits-for-blocked-expiry.md).

**Test.** `LateReadInTurnScenarioTest`. `overdue_model.pml` has no reservations, but its `WITH_CALL_AGE` checks an even earlier bound.
