/*
 * Rule 12: restores of different backups into one cluster. Each may pause or stop after any step,
 * and each takes over the fence that it finds. An entry holds one record. The model's fence is the
 * negated counter.
 */
#include "promises.pml"

#define RESTORE_COUNT 3

hidden byte restored_state_is_one_backup;

byte endPosition = RESTORE_COUNT;
byte fence;
byte recordMask; /* the backup of restore n has the record n */
bool isFinished;

/* Ends the restore with OUT_OF_BOUNDS, unless the fence is its own. */
inline append_record() {
  endPosition++;
  if :: fence != ownFence -> goto failed :: else fi
}

active [RESTORE_COUNT] proctype restore() {
  byte ownFence, earlierMask, basePosition;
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
  basePosition = endPosition;
  atomic { append_record(); ownFence = basePosition; fence = ownFence }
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
