/*
 * Rules 9 and 12: a call with an idempotency key has committed in the old log, and the backup holds
 * that key. The call is repeated before, during and after the restore, and each repeat commits
 * nothing itself. Meanwhile refused calls fence other keys, a client writes a record, and a deletion
 * takes its bound.
 */
#include "promises.pml"
#include "choice.pml"

hidden byte refusal_is_final;
hidden byte restore_fails_only_for_write; /* a fence of an idempotency key is none */
hidden byte bound_includes_restored_records;

mtype = { EMPTY, FENCED, ADVANCED, LOADED, RESTORED };
mtype phase = EMPTY;
#if defined(WITH_BOOTSTRAP_FOR_RESTORE) && !defined(MUTANT_RULE_12_AWAITED_RESTORE_IGNORED)
/* RequestGate excludes clients until the gap, which follows the fence. */
#define isRestoring (phase != RESTORED)
#else
#define isRestoring (phase != EMPTY && phase != RESTORED)
#endif
#define hasGap (phase != EMPTY && phase != FENCED)
#define hasBackupKey (phase == LOADED || phase == RESTORED)

bool isWrittenSinceSnapshot; /* that of the restore's first record */
bool hasFeedCommit;          /* the feed omits idempotency keys */
bool hasRecord, hasOtherKey; /* the digest omits deletes */
bool isFeedTrimmed;
bool hasAcknowledgedWrite;   /* used only by the properties */

inline append_write(isAcknowledged) {
  phase == EMPTY && !isRestoring ->
  isWrittenSinceSnapshot = true;
  hasAcknowledgedWrite = hasAcknowledgedWrite || isAcknowledged
}

inline write_record(isPut) {
  append_write(true);
  hasFeedCommit = true;
  hasRecord = isPut
}

inline commit_other_key() {
  append_write(true);
  hasOtherKey = true
}

inline trim_feed() {
  isFeedTrimmed = true;
  hasFeedCommit = false
}

/* DeletionBoundRequest */
inline fetch_deletion_bound() {
#ifndef MUTANT_RULE_12_BOUND_WITHIN_RESTORE
  !isRestoring ->
#endif
  CHECK(bound_includes_restored_records, !hasGap || hasBackupKey)
}

active proctype clients() {
  do
  STEP(append_write(false)) /* a key fence */
  ANY(2, write_record)
  STEP(commit_other_key())
  STEP(trim_feed())
  STEP(fetch_deletion_bound())
  od
}

/* RestoreStart.setFence */
active proctype restore() {
  bool hasRetried;
  do
  :: d_step { !isWrittenSinceSnapshot -> phase = FENCED }
    break
  :: isWrittenSinceSnapshot ->
#ifdef MUTANT_RULE_12_KEY_FENCE_ENDS_RESTORE
    goto failed;
#endif
#ifndef MUTANT_RULE_12_SNAPSHOT_AFTER_CHECK
    isWrittenSinceSnapshot = false;
#endif
#ifndef MUTANT_RULE_12_FEED_NOT_CHECKED
    if :: hasFeedCommit || isFeedTrimmed -> goto failed :: else fi;
#endif
#ifndef MUTANT_RULE_12_DIGEST_NOT_CHECKED
    if :: hasRecord || hasOtherKey -> goto failed :: else fi;
#endif
#ifdef MUTANT_RULE_12_SNAPSHOT_AFTER_CHECK
    isWrittenSinceSnapshot = false;
#endif
    hasRetried = true
  od;
  CHECK(promise1_durability, !hasAcknowledgedWrite);
  phase = ADVANCED;
  phase = LOADED;
  phase = RESTORED;
  REACH(WITNESS_RESTORE_AFTER_KEY_FENCE, hasRetried);
failed:
  CHECK(restore_fails_only_for_write, phase == RESTORED || hasAcknowledgedWrite || isFeedTrimmed)
}

active proctype repeat() {
  bool wasUnknown;
#ifdef WITH_OTHER_CLIENT_BEFORE_RESTORE
  goto call;
#endif
  do
  :: phase != EMPTY -> break /* another client, which does not know the first call */
  :: atomic { /* Repeat.readKey */
      !isRestoring ->
      if
      :: hasBackupKey -> goto duplicate
#ifndef MUTANT_RULE_12_ABSENT_KEY_OF_OTHER_LOG_TRUSTED
      :: !hasGap -> wasUnknown = true
#endif
      :: else -> break
      fi
    }
  od;
call:
  atomic { /* IdempotencyFence. Unless it finds the key, the call reports a refusal. */
#ifndef MUTANT_RULE_12_REFUSAL_WITHIN_RESTORE_IS_FINAL
    !isRestoring ->
#endif
    CHECK(refusal_is_final, hasBackupKey)
  }
duplicate:
  REACH(WITNESS_DUPLICATE_AFTER_UNKNOWN, wasUnknown)
}
