# repeated-gaps-under-cuts

**Open. Found by** [the audit of 0.2.0](independent-audit-0.2.0.md#findings), on real machines.

**Symptom.** Under some sets of cut links, a client has gaps of over 100 ms again and again, and the epoch does not change.

**Reproduction.** The simulator ran two stripes and three gateways. Of 120 random sets of 3 to 11 links, none showed more than two gaps. Of 400 sets of
8 to 19 links, 13 gave a client four or more gaps in 4 s. Two of them were reduced by removing cuts one at a time, to five and six cuts. In both,
two gateways reach only one reader, and that reader reaches only one replica of a stripe. The five cuts gave 9 to 18 gaps in 3 s with 7 of 10 seeds;
with seed 0 all lasted 150 ms. Whether the audit's sets had this shape is unknown.

**Cause.** Not traced to a line. The shape suggests that the reader keeps trying replicas that it cannot reach, and the gateway has no other reader.
The earlier guess was `Binder.isExcluded`, but the five cuts leave each gateway a quorum of each stripe. With one stripe, six gateways and only one
of them confined to such a reader, no gap remained after 2 s.

**Fix.** None was tried.

**Test.** `GatewayLinkScenarioTest.endsGapsOfGatewaysWhoseOnlyReaderHasCutLinks`, expected to fail. It runs the five cuts with up to 20 seeds.
