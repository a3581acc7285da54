# suspended-reader-returns-overdue-hold

**Found by** an independent tester (a model) of the clocks.

**How it showed.** The host of the only reader was suspended for 4 s, which stopped both its clocks. Requests that arrived as it resumed got a hold that had expired 3.5 s before in 5 of 8 runs, and one sale committed. Two suspended readers gave 5 of 8 too, and a pause with running clocks 0 of 8. It is no regression: 1e2fa95c gave 7 of 8.

**Cause.** The reader notices the suspension only at its next clock round. The gateway has the right time, but `OverdueGuard.routeRead` passes on a fresh read of one key although it has found it overdue, and does not check the repeat of a read of several.

Scans and conditions relied on the reader's time alone.

**Fix.** Each read, scan, comparison and check of a delayed commit has the gateway's `getPassedMillis`. The reader judges that request by the later of the two times. It does not keep the gateway's, and deletes only by its own, so no hold expires early.

**Rejected by reasoning.** A check of the replies at the gateway cannot cover a sale, because a comparison that holds returns no record. It would also need its own rules for full disks and against [starvation](core-multi-key-read-starves-on-overdue-records.md).
Sending `estimatePassedMillis` would let one gateway's wrong clock refuse valid holds at every reader.

**Cost.** 8 bytes in four messages of wire format 3, and two clock reads per request in a shard that has expiring records.

**What remains.** [The gateway can have been suspended too](suspended-gateway-and-reader-return-overdue-hold.md).

**Tests.** The three tests of `ReaderWithoutTimeScenarioTest` that end in `AfterSuspension` withhold clock readings for 0.3 s to make the race deterministic. The model's mutant is `rule13_request_without_time`.
