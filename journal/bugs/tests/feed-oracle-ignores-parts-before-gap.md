# feed-oracle-ignores-parts-before-gap

**Open,** in the simulator's oracle. **Found by** seed 2272 on `b200a79f`.

**How it showed.** "position=532:4095 was refused although a named feed holds the log after position=219:0".

**Cause,** from the trace.

1. A split commit stored its parts at offsets 215 to 224. The feed was created at offset 219.
2. The fault `ADVANCE` left a gap from 225 to 532, which overtook the feed, as a restore does. The commit's record followed at 533.
3. The reader trimmed the log below 533. The first change after the gap then lacked its parts, so `VerdictService.hasTrimmedPart` refused it with `POSITION_TRIMMED`.

The refusal is right: the feed was overtaken, and no change was skipped silently. `NamedFeedOwner.mayBeOvertaken` accepts only a gap above the position that is read, and this read started at the end of the gap.

`ADVANCE` is only one step of a restore. A real restore sets its fence first and raises it to the end of the gap (rule 12), so a record that was pending before the gap does not commit after it.

**Fix.** None was made. The oracle should also accept a refusal if a commit after the position has a part below a gap. Accepting every gap above the feed's position would be too weak, because an overtaken feed still holds the log after the gap.

**Test.** None. `scripts/simulate --seed 2272` reproduces it on that commit.
