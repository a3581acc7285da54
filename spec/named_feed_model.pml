/*
 * Rule 18: a named feed. Each entry may have verdicts, and a split batch needs its part. Two readers
 * replay at their own pace, and each may write a checkpoint, trim the log or restart. A position is
 * an offset. The retention and the disks never end a hold, and archived verdicts count as known.
 */
#include "choice.pml"
#include "promises.pml"

#define MAX_OFFSET 6
#define READER_COUNT 2
#define BIT(offset) (1 << (offset))
#define BITS_ABOVE(offset) (255 & ~(BIT((offset) + 1) - 1))

/* The log, and the state of replay after each offset. */
byte endOffset = 1;
byte feedAt[MAX_OFFSET + 1];        /* the feed's position, or 0 without a feed */
byte pendingPartAt[MAX_OFFSET + 1]; /* the offset of a part that awaits its record */
byte partOf[MAX_OFFSET + 1];        /* for a split batch, the offset of its part */
byte trimOffset = 1;

/* The newest checkpoint, and the readers. The last two of each are sets of offsets. */
byte baseOffset, baseVerdicts, baseMarks;
byte applied[READER_COUNT], verdicts[READER_COUNT], marks[READER_COUNT];

/* The feed must be able to read everything after it. It is 0 before the creation. */
byte promisedPosition;
hidden byte offset, cutOffset;

inline append_entry() {
  endOffset++;
  feedAt[endOffset] = feedAt[endOffset - 1];
  pendingPartAt[endOffset] = pendingPartAt[endOffset - 1]
}

inline append_part_or_record() {
  endOffset < MAX_OFFSET;
  append_entry();
  partOf[endOffset] = pendingPartAt[endOffset];
  pendingPartAt[endOffset] = (partOf[endOffset] == 0 -> endOffset : 0)
}

/* The counter starts at an earlier position, because a record cannot name its own position. */
inline create_feed(snapshot) {
  endOffset < MAX_OFFSET && promisedPosition == 0 && 0 < snapshot && snapshot <= endOffset;
  append_entry();
  feedAt[endOffset] = snapshot;
#ifdef MUTANT_RULE_18_STARTS_AT_SNAPSHOT
  promisedPosition = snapshot
#else
  promisedPosition = endOffset
#endif
}

inline acknowledge_position(position) {
  endOffset < MAX_OFFSET && promisedPosition > 0 && promisedPosition <= position && position <= endOffset;
  append_entry();
  feedAt[endOffset] = position;
  promisedPosition = position
}

inline replay_entry(reader) {
  applied[reader] < endOffset && applied[reader] + 1 >= trimOffset;
  applied[reader]++;
  verdicts[reader] = verdicts[reader] | BIT(applied[reader]);
#ifdef MUTANT_RULE_18_MARK_WITHIN_SPLIT_COMMIT
  marks[reader] = marks[reader] | BIT(applied[reader])
#else
  marks[reader] = marks[reader] | (pendingPartAt[applied[reader]] == 0 -> BIT(applied[reader]) : 0)
#endif
}

/* Like a requested checkpoint, it keeps no verdict that the feed does not need. */
inline write_checkpoint(reader) {
  applied[reader] > baseOffset && pendingPartAt[applied[reader]] == 0;
  baseOffset = applied[reader];
  baseMarks = (feedAt[baseOffset] == 0 -> 0 : marks[reader]);
#ifdef MUTANT_RULE_18_TABLES_OMIT_HELD_VERDICTS
  baseVerdicts = 0
#else
  baseVerdicts = (feedAt[baseOffset] == 0 -> 0 : verdicts[reader] & BITS_ABOVE(feedAt[baseOffset]))
#endif
}

inline restart_reader(reader) {
  applied[reader] = baseOffset;
  verdicts[reader] = baseVerdicts;
  marks[reader] = baseMarks
}

inline trim_log(reader) {
#ifndef MUTANT_RULE_18_TRIM_BEFORE_REPLAY
  applied[reader] >= baseOffset;
#endif
  cutOffset = baseOffset;
  if
  :: feedAt[applied[reader]] > 0 && feedAt[applied[reader]] < baseOffset ->
     cutOffset = 0;
     for (offset : 1 .. feedAt[applied[reader]]) {
       cutOffset = (marks[reader] & BIT(offset) -> offset : cutOffset)
     }
  :: else
  fi;
  trimOffset = (cutOffset >= trimOffset -> cutOffset + 1 : trimOffset)
}

inline read_feed(reader) {
  promisedPosition > 0;
  for (offset : promisedPosition + 1 .. applied[reader]) {
    CHECK(promise5_no_silent_loss,
          offset >= trimOffset && (partOf[offset] == 0 || partOf[offset] >= trimOffset)
              && verdicts[reader] & BIT(offset));
    REACH(WITNESS_READS_BELOW_CHECKPOINT, trimOffset > 1 && offset <= baseOffset)
  }
}

active proctype cluster() {
  do
  STEP(endOffset < MAX_OFFSET; append_entry())
  STEP(append_part_or_record())
  ANY(6, create_feed)
  ANY(6, acknowledge_position)
  ANY(READER_COUNT, replay_entry)
  ANY(READER_COUNT, write_checkpoint)
  ANY(READER_COUNT, restart_reader)
  ANY(READER_COUNT, trim_log)
  ANY(READER_COUNT, read_feed)
  od
}
