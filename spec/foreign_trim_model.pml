/*
 * Rule 16, for trims. The members of a log are rolled back to one copy of their disks. A spare or a
 * reader outlives that, and offers its trim at any time. Each offset has a serial number, which
 * only the property reads. The members know the newest layout; an older one accepts fewer offsets.
 */
#include "promises.pml"
#include "choice.pml"

#define MAX_OFFSET 4
#define MAX_TIMELINE_COUNT 4

hidden byte trim_is_of_own_history;

typedef Log {
  byte endOffset;
  byte serials[MAX_OFFSET];
  byte timelineCount;
  byte ids[MAX_TIMELINE_COUNT];
  byte startOffsets[MAX_TIMELINE_COUNT]
}

Log current, copy;
byte lastSerial, lastId;
bool hasCopy, hasRolledBack, isRecovering;

/* The trim's anchor, and its witness. */
bool hasTrim;
byte anchorOffset, anchorSerial, witnessId;

hidden byte loopIndex, hasOffset;

inline copy_log(target, source) {
  target.endOffset = source.endOffset;
  target.timelineCount = source.timelineCount;
  for (loopIndex : 0 .. MAX_OFFSET - 1) { target.serials[loopIndex] = source.serials[loopIndex] }
  for (loopIndex : 0 .. MAX_TIMELINE_COUNT - 1) {
    target.ids[loopIndex] = source.ids[loopIndex];
    target.startOffsets[loopIndex] = source.startOffsets[loopIndex]
  }
}

inline start_timeline() {
  lastId < MAX_TIMELINE_COUNT ->
  lastId++;
  current.ids[current.timelineCount] = lastId;
  current.startOffsets[current.timelineCount] = current.endOffset;
  current.timelineCount++;
  isRecovering = false
}

inline release_offset() {
  !isRecovering && current.endOffset < MAX_OFFSET ->
  lastSerial++;
  current.serials[current.endOffset] = lastSerial;
  current.endOffset++
}

inline copy_disks() {
  !hasCopy ->
  hasCopy = true;
  copy_log(copy, current)
}

inline roll_back_disks() {
  hasCopy && !hasRolledBack ->
  hasRolledBack = true;
  isRecovering = true;
  copy_log(current, copy)
}

/* LogTrimmer.checkTrim */
inline issue_trim(offset) {
  offset < current.endOffset ->
  hasTrim = true;
  anchorOffset = offset;
  anchorSerial = current.serials[offset];
  for (loopIndex : 0 .. current.timelineCount - 1) {
    witnessId = (current.startOffsets[loopIndex] <= offset -> current.ids[loopIndex] : witnessId)
  }
}

/* TrimHandler.isInHistory */
inline offer_trim() {
  hasTrim ->
  hasOffset = false;
  for (loopIndex : 0 .. current.timelineCount - 1) {
    hasOffset = hasOffset || (current.ids[loopIndex] == witnessId
        && (loopIndex + 1 == current.timelineCount || anchorOffset < current.startOffsets[loopIndex + 1]))
  }
#ifdef MUTANT_RULE_16_TRIM_IGNORES_TIMELINE
  hasOffset = true;
#endif
#ifndef MUTANT_RULE_16_TRIM_IGNORES_RELEASED_END
  hasOffset = hasOffset && anchorOffset < current.endOffset;
#endif
  CHECK(trim_is_of_own_history,
        hasOffset == (anchorOffset < current.endOffset && current.serials[anchorOffset] == anchorSerial));
  REACH(WITNESS_TRIM_OF_REUSED_OFFSET, !hasOffset && anchorOffset < current.endOffset)
}

active proctype cluster() {
  d_step { start_timeline() }
  do
  STEP(release_offset())
  STEP(start_timeline())
  STEP(copy_disks())
  STEP(roll_back_disks())
  ANY(MAX_OFFSET, issue_trim)
  STEP(offer_trim())
  od
}
