# feed-oracle-ignores-parts-before-gap

**Fixed,** in the simulator's oracle. **Found by** seed 2272 on `b200a79f`.

**How it showed.** "position=532:4095 was refused although a named feed holds the log after position=219:0".

**Cause,** from the trace.

1. A split commit stored its parts at offsets 215 to 224. The feed was created at offset 219.
2. The fault `ADVANCE` left a gap from 225 to 532, which overtook the feed, as a restore does. The commit's record followed at 533.
3. The reader trimmed the log below 533. The first change after the gap then lacked its parts, so `VerdictService.hasTrimmedPart` refused it with `POSITION_TRIMMED`.

The refusal is right: the feed was overtaken, and no change was skipped silently. `NamedFeedOwner.mayBeOvertaken` accepts only a gap above the position that is read, and this read started at the end of the gap.

`ADVANCE` is only one step of a restore. A real restore sets its fence first and raises it to the end of the gap (rule 12), so a record that was pending before the gap does not commit after it.

**Fix.** `NamedFeedOwner.isOvertakenByGap` also accepts a refusal if a split batch after the position has a part below a gap. Accepting every gap above the feed's position would be too weak, because an overtaken feed still holds the log after the gap.

**Still lenient.** After one report of full disks, the oracle accepts every refusal. A reader acts on such a report until it expires by its own clock, which the faults delay and stop, so the oracle cannot tell from the messages when that ends.

**Test.** `NamedFeedOwnerTest`. The seed reproduces the case only on that commit.
