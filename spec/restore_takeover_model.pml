/*
 * Rule 12: restores of different backups into one cluster. Each may pause or stop after any step,
 * and each takes over the fence that it finds. An entry holds one record. The model's fence is the
 * negated counter. A request for a gap, a trim or log time is a step of its own, so it can arrive
 * after any delay.
 */
#include "promises.pml"

#define RESTORE_COUNT 3

hidden byte restored_state_is_one_backup, replaced_restore_has_no_effect;

byte endPosition = RESTORE_COUNT;
byte fence;
byte epoch;
byte recordMask; /* the backup of restore n has the record n */
bool isFinished;

/* Ends the restore with OUT_OF_BOUNDS, unless the fence is its own. */
inline append_record() {
  endPosition++;
  if :: fence != ownFence -> goto failed :: else fi
}

/* Replayer.matchesFence, for a checkpoint request, a reset or an import of log time. */
inline append_request() {
  atomic {
    if
#ifdef MUTANT_RULE_12_REQUEST_IGNORES_FENCE
    :: true ->
#else
    :: fence == ownFence ->
#endif
       CHECK(replaced_restore_has_no_effect, fence == ownFence && !isFinished)
    :: else
    fi
  }
}

active [RESTORE_COUNT] proctype restore() {
  byte ownFence, earlierMask, basePosition, ownEpoch;
  atomic { !isFinished -> ownFence = fence }
  if
  :: ownFence == 0 ->
     atomic {
       !isFinished -> append_record();
       ownFence = 1 + _pid;
       fence = ownFence
     }
  :: else ->
#ifdef MUTANT_RULE_12_RECORDS_READ_BEFORE_TAKEOVER
     earlierMask = recordMask;
#endif
#ifndef MUTANT_RULE_12_TAKEOVER_KEEPS_FENCE
     atomic { append_record(); ownFence++; fence = ownFence }
#endif
#ifndef MUTANT_RULE_12_RECORDS_READ_BEFORE_TAKEOVER
     earlierMask = recordMask;
#endif
     atomic { append_record(); recordMask = recordMask & ~earlierMask; earlierMask = 0 }
  fi;
  /* RestoreAdmin.advanceOffsets. Only a restore that has seen a later epoch continues. */
#ifndef MUTANT_RULE_12_EPOCH_READ_AFTER_CHECK
  ownEpoch = epoch;
#endif
  atomic { append_record() }
#ifdef MUTANT_RULE_12_EPOCH_READ_AFTER_CHECK
  ownEpoch = epoch;
#endif
  atomic {
    if
#ifdef MUTANT_RULE_12_GAP_OUTLIVES_EPOCH
    :: true ->
#else
    :: epoch == ownEpoch ->
#endif
       CHECK(replaced_restore_has_no_effect, !isFinished);
       epoch++
    :: else
    fi;
    ownEpoch = 0;
    basePosition = endPosition
  }
  append_request();
  atomic { append_record(); ownFence = basePosition; fence = ownFence }
  append_request();
  atomic { append_record(); recordMask = recordMask | (1 << _pid) }
  atomic {
    append_record();
    CHECK(restored_state_is_one_backup, recordMask == (1 << _pid));
    fence = 0;
    isFinished = true
  }
failed:
  skip
}
