# feed-oracle-ignores-slow-clocks

**Fixed,** in the product. **Found by** seed 8172 on `b200a79f`.

**How it showed.** "position=5:0 was refused although a named feed holds the log after position=5:0".

**Cause,** from the trace. The clocks of all storage nodes were 3.4 days behind when the feed was created. Their correction advanced log time by more than the feed's retention of one day, so the feed was overtaken, and its read was refused.
`NamedFeedOwner.mayBeOvertaken` measures the retention from the true start time, and so accepts only clocks that were ahead. The manual also named only those, and now names both.

**Fix.** A feed is now overtaken by time only [after its warning](../feed/feeds-idle-cluster-gives-no-warning.md), which a monotonic clock measures. So the oracle has become stricter: it accepts no jump of log time as a reason, only elapsed time.

**Test.** `NamedFeedScenarioTest.warnsForHalfOfRetentionAfterLongerOutage` has such a jump. `scripts/simulate --seed 8172` reproduces it only on that commit.
