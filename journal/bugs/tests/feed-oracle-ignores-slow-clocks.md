# feed-oracle-ignores-slow-clocks

**Open,** in the simulator's oracle. **Found by** seed 8172 on `b200a79f`.

**How it showed.** "position=5:0 was refused although a named feed holds the log after position=5:0".

**Cause,** from the trace. The clocks of all storage nodes were 3.4 days behind when the feed was created. Their correction advanced log time by more than the feed's retention of one day, so the feed was overtaken, and its read was refused.
`NamedFeedOwner.mayBeOvertaken` measures the retention from the true start time, and so accepts only clocks that were ahead. The manual also named only those, and now names both.

**Fix.** None was made. The oracle should measure from the lowest log time at or after the feed's position.

**Test.** None. `scripts/simulate --seed 8172` reproduces it on that commit.
