/*
 * Rule 7: a read that runs beside its barrier. A reader answers at any released snapshot, and the
 * gateway returns those values under the barrier's offset if the sequencer's bounds allow it.
 * An entry writes one key or none, may abort, and may bypass the filter. Its stamp is late if it may
 * reach an expiry time, and is unknown to the sequencer after a grant. The sequencer can restart
 * with an empty table. The log model shows that the barrier's offset is fresh.
 */
#include "promises.pml"
#define END 4
#define KEY_COUNT 2
#define NO_KEY KEY_COUNT
#ifndef SLOT_COUNT
#define SLOT_COUNT 2
#endif
#define MAX(a, b) ((a) > (b) -> (a) : (b))

/* version[offset * KEY_COUNT + key] is the last write of key through offset, or 0 if it is absent. */
byte version[(END + 1) * KEY_COUNT];
bool isExpiring[END + 1];
byte released;

/* The sequencer's bounds. */
byte lastKey[SLOT_COUNT], lastWrite[SLOT_COUNT], otherKeysWrite[SLOT_COUNT];
byte floor;

/* The last entry whose stamp is late or unknown. The code also counts the entries after it. */
byte lateOffset;

byte snapshot, barrierOffset, bound;
bool hasReply, hasBarrier;

#define VERSION(offset, key) version[(offset) * KEY_COUNT + (key)]
#define SLOT(key) ((key) % SLOT_COUNT)
#define BOUND(key) (lastKey[SLOT(key)] == (key) -> lastWrite[SLOT(key)] : otherKeysWrite[SLOT(key)])

inline record_write() {
  if
  :: lastKey[SLOT(key)] != key ->
#ifndef MUTANT_RULE_7_COLLISION_FORGETS_WRITE
     otherKeysWrite[SLOT(key)] = lastWrite[SLOT(key)];
#endif
     lastKey[SLOT(key)] = key
  :: else -> skip
  fi;
  lastWrite[SLOT(key)] = released
}

inline release_entry() {
  released++;
  select(key : 0 .. NO_KEY);
  if
  :: isLate = true; lateOffset = released
  :: isLate = true; /* The entry has a grant. */
#ifndef MUTANT_RULE_7_GRANT_KEEPS_STAMP_BOUND
     lateOffset = released
#else
     skip
#endif
  :: skip
  fi;
  for (index : 0 .. KEY_COUNT - 1) {
    if
    :: VERSION(released, index) = VERSION(released - 1, index)
    :: isLate && isExpiring[VERSION(released - 1, index)] -> VERSION(released, index) = 0
    fi
  }
  if
  :: key != NO_KEY ->
     /* Replay commits the record or not, whatever the filter expects. */
     if
     :: VERSION(released, key) = released
     :: VERSION(released, key) = released; isExpiring[released] = true
     :: skip
     fi;
     if
     :: record_write()
#ifdef MUTANT_RULE_7_BOUND_OMITS_RESUBMISSION
     :: skip
#endif
     :: /* The filter has not inspected the entry. */
#ifndef MUTANT_RULE_7_UNINSPECTED_ENTRY_RAISES_NO_BOUND
        floor = released
#else
        skip
#endif
     fi
  :: else -> skip
  fi;
  key = 0; index = 0; isLate = false
}

/* It stops at the barrier, because a reply at a later snapshot is used as it is. */
active proctype run_log() {
  byte key, index;
  bool isLate;
  do
  :: atomic { released < END && !hasBarrier -> release_entry() }
  :: d_step {
       !hasBarrier;
       for (index : 0 .. SLOT_COUNT - 1) { lastKey[index] = 0; lastWrite[index] = 0; otherKeysWrite[index] = 0 }
       index = 0; lateOffset = 0;
#ifndef MUTANT_RULE_7_EPOCH_STARTS_WITHOUT_BOUND
       floor = released
#else
       floor = 0
#endif
     }
  :: hasBarrier -> break
  od
}

/*
 * The read is of the first key, or of both, which may be in two shards. A reply before the barrier
 * has a snapshot that one after it can have too.
 */
active proctype run_read() {
  byte index, lastReadKey;
  bool hasExpiringRecord;
  select(lastReadKey : 0 .. KEY_COUNT - 1);
  do
  :: atomic { hasBarrier && !hasReply -> select(snapshot : 0 .. released); hasReply = true }
  :: d_step {
       !hasBarrier;
       barrierOffset = released;
       bound = MAX(floor, BOUND(0));
#ifndef MUTANT_RULE_7_BOUND_OF_FIRST_KEY
       bound = MAX(bound, BOUND(lastReadKey));
#endif
       hasBarrier = true
     }
  :: hasReply && hasBarrier -> break
  od;
  atomic {
#ifndef MUTANT_RULE_7_BOUND_COVERS_EXPIRING_RECORD
    hasExpiringRecord = isExpiring[VERSION(snapshot, 0)] || isExpiring[VERSION(snapshot, lastReadKey)];
#endif
    if
    :: snapshot < barrierOffset && snapshot >= bound && !(hasExpiringRecord && snapshot < lateOffset) ->
       REACH(WITNESS_EARLY_REPLY_IS_USED, isExpiring[VERSION(snapshot, 0)]);
       for (index : 0 .. lastReadKey) {
         CHECK(promise2_serializability, VERSION(snapshot, index) == VERSION(barrierOffset, index))
       }
    :: else -> skip /* The reply includes the barrier's offset, or the read runs again. */
    fi
  }
}
