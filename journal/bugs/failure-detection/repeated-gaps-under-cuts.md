# repeated-gaps-under-cuts

**Found by** [the audit of 0.2.0](../../measurements/independent-audit-0.2.0.md#findings), on real machines.

**Symptom.** Under some sets of cut links, a client has gaps of over 100 ms again and again, and the epoch does not change.

**Reproduction.** The simulator ran two stripes and three gateways. Of 120 random sets of 3 to 11 links, none showed more than two gaps. Of 400 sets of
8 to 19 links, 13 gave a client four or more gaps in 4 s. Two of them were reduced by removing cuts one at a time, to five and six cuts. In both,
two gateways reach only one reader, and that reader reaches only one replica of a stripe. The five cuts gave 9 to 18 gaps in 3 s with 7 of 10 seeds;
with seed 0 all lasted 150 ms. Whether the audit's sets had this shape is unknown.

**Cause.** One gateway cannot write to the only replica that the reader reaches. That replica repairs the entry only after its next poll for releases and 60 ms more.
Meanwhile the reader, having been told that the entry is absent, waits for the timeouts of the two other replicas. The earlier guess, `Binder.isExcluded`, was wrong.

**Fix.** A replica that was asked for an entry which it lacks polls for releases at its next tick, and fetches the entry one tick later if it is released and still missing.
While a fetch waits for other nodes, it asks the members that lacked the entry again on each tick.

**What remains.** Such an entry still takes a detour of several ticks. It was not run on real processes.

**Test.** `GatewayLinkScenarioTest.endsGapsOfGatewaysWhoseOnlyReaderHasCutLinks`. It runs the five cuts with 20 seeds.
