/*
 * Rule 9: an idempotency key with a lifetime. The first call began at log time 0, so its key id has
 * the limit LIFETIME. The id covers the calls of every process, although no client lists them. The
 * first client closes the key with that id, and may then repeat its call. The key is not deleted.
 */
#include "promises.pml"

#ifdef WITH_CALL_WITHOUT_ID
#define CALL_COUNT 1
#else
#define CALL_COUNT 3
#endif
#define LIFETIME 2
#define END 4

hidden byte denial_is_true;
hidden byte denial_is_final;
hidden byte forgotten_is_final; /* until another request uses the key */
hidden byte names_own_request;
hidden byte repeat_applies_once;

byte endPosition, logTime, writePosition, version, expiry;
bool hasStoredFence;
#define IS_USED (version != 0 && expiry > logTime)

/* Used only by the properties. The masks have one bit for each call. */
byte firstVersion, abandonedMask, deniedMask;
bool isForgotten;

inline commit_key() {
  endPosition++;
  writePosition = endPosition;
  version = endPosition;
  expiry = logTime + LIFETIME;
  hasStoredFence = false;
  isForgotten = false;
  if :: firstVersion == 0 -> firstVersion = version :: else fi
}

active [CALL_COUNT] proctype call() {
  byte originPosition;
  do
  :: originPosition = endPosition;
     if :: abandonedMask = abandonedMask | (1 << _pid) :: skip fi;
     atomic {
       if
       :: !IS_USED && writePosition <= originPosition ->
          CHECK(denial_is_final, (deniedMask & (1 << _pid)) == 0);
          commit_key();
          break
#ifdef MUTANT_RULE_9_ABANDONED_CALL_RETRIES
       :: else -> if :: IS_USED -> break :: else fi
#else
       :: else -> if :: IS_USED || (abandonedMask & (1 << _pid)) -> break :: else fi
#endif
       fi
     }
  od
}

#ifdef WITH_CALL_WITHOUT_ID
/* It gets its origin position when it arrives, so only a record stops it. */
active proctype call_without_id() {
  atomic {
    if
    :: !IS_USED && !hasStoredFence -> CHECK(forgotten_is_final, !isForgotten); commit_key()
    :: else
    fi
  }
}
#endif

active proctype close_and_repeat() {
  byte snapshot, foundVersion, coveredMask, limit = LIFETIME;
  coveredMask = abandonedMask;
#ifdef MUTANT_RULE_9_LIMIT_FROM_REPEAT
  limit = logTime + LIFETIME;
#endif
  do
  :: atomic { snapshot = endPosition; foundVersion = (IS_USED -> version : 0) }
     atomic { /* Replay decides the gateway's record. */
       if
#ifdef MUTANT_RULE_9_TRUSTS_LATE_RECORD
       :: foundVersion != 0 ->
#else
       :: foundVersion != 0 && logTime < limit ->
#endif
          CHECK(names_own_request, foundVersion == firstVersion);
          goto finished
#ifdef MUTANT_RULE_9_TRUSTS_LATE_ABSENCE
       :: foundVersion == 0 && writePosition <= snapshot ->
#else
       :: foundVersion == 0 && writePosition <= snapshot && logTime < limit ->
#endif
#ifndef MUTANT_RULE_9_KEY_ID_WITHOUT_FENCE
          endPosition++;
          writePosition = endPosition;
#endif
          CHECK(denial_is_true, firstVersion == 0);
          deniedMask = coveredMask;
          break
       :: logTime >= limit -> goto forgotten
       :: else
       fi
     }
  od;
  atomic { snapshot = endPosition; if :: IS_USED -> goto finished :: else fi }
  atomic {
    if
#ifdef MUTANT_RULE_9_REPEAT_WITHOUT_LIMIT
    :: writePosition <= snapshot ->
#else
    :: writePosition <= snapshot && logTime < limit ->
#endif
       CHECK(repeat_applies_once, firstVersion == 0);
       commit_key()
    :: else
    fi
  }
  goto finished;
forgotten:
  atomic { /* The calls have no limit, so they need a fence without one. */
#ifndef MUTANT_RULE_9_FORGETS_WITHOUT_FENCE
    if
    :: IS_USED -> goto finished
    :: else -> endPosition++; writePosition = endPosition
    fi;
#endif
#ifndef MUTANT_RULE_9_FORGETS_WITHOUT_STORED_FENCE
    hasStoredFence = true;
#endif
    isForgotten = true;
    deniedMask = coveredMask
  }
finished:
  skip
}

active proctype advance_time() {
end:
  do :: d_step { logTime < END -> logTime++ } od
}
