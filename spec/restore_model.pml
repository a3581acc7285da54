/*
 * Rule 12: a restore of one record into a new log, while clients write and present positions of the
 * old log. An entry holds one record, so a position is an offset. The old log went on past its
 * backup, to a length that the restore does not know. The restore may stop after any step. An
 * abandoned restore of a former cluster may send its next record at any time.
 */
#include "promises.pml"

#define BACKUP_POSITION 2
#define MAX_OLD_POSITION 4  /* the calendar bounds every earlier log */
#define CLIENT_RECORD_COUNT 3
#define ABSENT 0
#define RESTORED 1
#define CLIENT_VALUE 2
#define FORMER_VALUE 3
#define OWN_FENCE 1
#define FORMER_FENCE 2

hidden byte old_position_refused; /* no version, origin or feed position of the old log is accepted */
hidden byte restore_is_atomic;    /* no snapshot or feed shows a state between the restore's records */
hidden byte refused_restore_leaves_no_gap;
hidden byte former_restore_refused;

/* The log and what replay derives from it. */
byte endPosition;
byte value = ABSENT;
byte version;
byte lastWritePosition;
byte evictedPosition;
byte oldestSnapshot;     /* reads and the feed start at or above it */
byte fence;              /* identifies the restore that has set it, or 0 */
#define isFenced (fence != 0)

byte clientRecordCount;

/* Used only by the properties. */
byte finishPosition;
bool hasAcknowledgedWrite;
bool hasStarted;

inline write_record(newValue) {
  value = newValue;
  version = (newValue == ABSENT -> 0 : endPosition);
  lastWritePosition = endPosition
}

/* An epoch change leaves a gap of no-ops. */
inline advance_offsets() {
#if defined(MUTANT_RULE_12_NO_GAP)
  basePosition = endPosition;
#elif defined(MUTANT_RULE_12_GAP_ENDS_AFTER_BACKUP)
  basePosition = BACKUP_POSITION + 1;
#else
  basePosition = MAX_OLD_POSITION + 1;
#endif
  endPosition = (endPosition > basePosition -> endPosition : basePosition)
}

active proctype restore() {
  byte snapshot, basePosition;
  atomic { value == ABSENT -> snapshot = endPosition; hasStarted = true }
#ifdef MUTANT_RULE_12_GAP_BEFORE_FENCE
  atomic { advance_offsets() }
#endif
  atomic {
    endPosition++;
    if
#ifndef MUTANT_RULE_12_BEGIN_AFTER_WRITE
    :: lastWritePosition > snapshot ->
      CHECK(refused_restore_leaves_no_gap, basePosition == 0);
      goto failed
#else
    :: false
#endif
    :: else -> fence = OWN_FENCE
    fi
  }
  atomic { advance_offsets() }
  atomic { /* raises the fence to the end of the gap */
    endPosition++;
#ifndef MUTANT_RULE_12_OLD_ORIGIN_DECIDED
    evictedPosition = basePosition
#endif
  }
  atomic {
    endPosition++;
    CHECK(promise1_durability, !hasAcknowledgedWrite);
    write_record(RESTORED)
  }
  atomic {
    endPosition++;
    fence = 0;
    finishPosition = endPosition;
#ifndef MUTANT_RULE_12_SNAPSHOT_WITHIN_RESTORE
    oldestSnapshot = endPosition
#else
    oldestSnapshot = basePosition
#endif
  }
failed:
  skip
}

active proctype former_restore() {
  atomic {
    endPosition++;
#ifdef MUTANT_RULE_12_RECORD_IGNORES_FENCE_VALUE
    write_record(FORMER_VALUE);
#else
    if
    :: fence == FORMER_FENCE -> write_record(FORMER_VALUE)
    :: else /* OUT_OF_BOUNDS */
    fi;
#endif
    CHECK(former_restore_refused, value != FORMER_VALUE)
  }
}

active proctype client() {
  byte position;
end:
  do
  :: atomic { /* a blind put or delete */
      clientRecordCount < CLIENT_RECORD_COUNT ->
      clientRecordCount++;
      endPosition++;
      if
#ifndef MUTANT_RULE_12_WRITE_DURING_RESTORE
      :: isFenced /* RESTORING */
#else
      :: false
#endif
      :: else ->
        if :: write_record(ABSENT) :: write_record(CLIENT_VALUE) fi;
        hasAcknowledgedWrite = hasStarted
      fi
    }
  :: atomic { /* a read at a snapshot, or the feed after it */
      !isFenced ->
      select (position : oldestSnapshot .. endPosition);
      CHECK(restore_is_atomic, finishPosition == 0 || position >= finishPosition);
      position = 0
    }
  :: atomic { /* a position of the old log as a version, a feed position and an origin position */
      finishPosition != 0 ->
      select (position : 1 .. MAX_OLD_POSITION);
      CHECK(old_position_refused, position != version && position < oldestSnapshot && position < evictedPosition);
      position = 0
    }
  od
}
