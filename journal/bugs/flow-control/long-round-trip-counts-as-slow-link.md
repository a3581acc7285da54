# long-round-trip-counts-as-slow-link

**How it showed.** On 126 cores, a batch took 30 ms from a gateway to the sequencer, and a read 12 ms to a reader. The gateway's profile had three samples in `TransferTracker`, which ordinary batches never use.

**Cause.** After a hole, a gateway divides the time of a probe by the bytes that it has in flight. But those are its rate times the latency, so a sender that does not fill its link measures only its own rate.
The link counted as slow, and each batch then went to storage and back before it asked for an offset. The estimate fell only after a reply within a quarter of the allowance, which no round trip of 10 ms or more is.
So one hole added a round trip to every later commit of that gateway.

**Fix.** The estimate also halves after 16 awaited transfers in a row that took under 100 ms. It stops falling once such entries no longer wait. The metric `append_slow_transfers` counts them.

**Not chosen.** Subtracting the shortest round trip fails where the latency is mostly CPU time. An estimate that expires would cause a hole for each burst on a link that really is slow.

**Cost.** On a slow link that has carried only short transfers for a while, a burst can cause one more hole.

**Test.** `LogClientTest.stopsAwaitingTransfersThatAreShort`.
