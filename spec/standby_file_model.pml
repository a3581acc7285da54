/*
 * Rule 19: the checkpoints of a standby. The primary's log is fixed: each generation has a commit,
 * the manifest of its tables and that of its slice. The primary trims at any time, and the standby
 * copies, loses unpublished files in a change of epoch, skips to a newer checkpoint and is promoted.
 */
#include "promises.pml"
#include "choice.pml"

#define GENERATION_COUNT 3
#define OFFSET_COUNT (3 * GENERATION_COUNT)
#define isManifest(offset) ((offset) % 3 != 0)
/* The first offset that a reader replays on the tables of a generation. */
#define getReplayOffset(generation) (3 * (generation) + 1)

byte primaryEndOffset, primaryTrimOffset;

byte endOffset, trimOffset;
bool hasEntry[OFFSET_COUNT];
bool hasFile[OFFSET_COUNT]; /* that of the manifest at this offset */
bool isConfirmed;           /* the mirror has f+1 confirmations of the next manifest's file */
bool isPromoted;

hidden byte loopIndex, replayOffset, isRestorable;

inline append_entry() {
  primaryEndOffset < OFFSET_COUNT -> primaryEndOffset++
}

inline trim_primary(generation) {
  primaryEndOffset >= 3 * (generation + 1) && primaryTrimOffset < getReplayOffset(generation) ->
  primaryTrimOffset = getReplayOffset(generation)
}

#define canCopy (!isPromoted && endOffset < primaryEndOffset && endOffset >= primaryTrimOffset)

inline copy_file() {
  canCopy && isManifest(endOffset) ->
  hasFile[endOffset] = true;
  isConfirmed = true
}

inline copy_entry() {
#ifdef MUTANT_RULE_19_MANIFEST_BEFORE_FILES
  canCopy ->
#else
  canCopy && (isConfirmed || !isManifest(endOffset)) ->
#endif
  hasEntry[endOffset] = true;
  endOffset++;
  isConfirmed = false
}

/* Nobody repairs an unpublished file (rule 17). */
inline change_epoch() {
  endOffset < OFFSET_COUNT ->
  hasFile[endOffset] = false;
#ifndef MUTANT_RULE_19_CONFIRMATION_OUTLIVES_EPOCH
  isConfirmed = false
#endif
}

/* Mirror.requestSkip: to the newest tables, whose generation may be incomplete */
inline skip_to_checkpoint() {
  !isPromoted && endOffset < primaryTrimOffset ->
  endOffset = getReplayOffset((primaryEndOffset - 2) / 3);
#ifndef MUTANT_RULE_19_SKIP_AS_NO_OPS
  trimOffset = endOffset;
#endif
  isConfirmed = false
}

/* Rule 11: a reader loads the newest complete generation that is not trimmed, and replays the rest. */
inline promote_standby() {
  !isPromoted ->
  replayOffset = 0;
  for (loopIndex : 0 .. GENERATION_COUNT - 1) {
    if
    :: hasEntry[getReplayOffset(loopIndex)] && hasEntry[getReplayOffset(loopIndex) + 1] ->
       replayOffset = getReplayOffset(loopIndex)
    :: else -> skip
    fi
  }
#ifdef MUTANT_RULE_19_PROMOTE_BEFORE_CHECKPOINT
  isPromoted = true;
#else
  isPromoted = replayOffset >= trimOffset;
#endif
  isRestorable = replayOffset == 0 || (hasFile[replayOffset] && hasFile[replayOffset + 1]);
  for (loopIndex : replayOffset .. endOffset - 1) {
    isRestorable = isRestorable && hasEntry[loopIndex]
  }
  CHECK(promise1_durability, !isPromoted || isRestorable);
  REACH(WITNESS_PROMOTION_AFTER_SKIP, isPromoted && trimOffset > 0)
}

active proctype clusterPair() {
  do
  STEP(append_entry())
  ANY(GENERATION_COUNT, trim_primary)
  STEP(copy_file())
  STEP(copy_entry())
  STEP(change_epoch())
  STEP(skip_to_checkpoint())
  STEP(promote_standby())
  od
}
