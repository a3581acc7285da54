/*
 * Rule 13: resets of log time and restores, under arbitrary clocks. The workload is one hold with
 * two buyers; WITH_DEADLINE, three calls of one request; WITH_LIFETIME, calls of different clients
 * with one key; or WITH_TIME_TO_LIVE, the stamp of one put. A generation is the part of the log
 * between two resets, and stands for the positions in it.
 */
#include "promises.pml"
#define END 3
#define MAX_RESET_COUNT 2
#define DEADLINE 2

hidden byte absence_is_final, reset_lasts, applies_once, forgotten_is_final, base_is_current;

byte logTime, generation;
byte reachedTime[MAX_RESET_COUNT + 1]; /* the highest time before a reset, from a generation on */
byte version, expiry, writeGeneration; /* of the stored record; expiry 0 means none */
bool isDeadlineSeen, isDeadlineClosed;

/* Used only by the properties. */
byte absentVersion, highestCurrentStamp;
bool hasLifetimeEnded;
bool isApplied, isForgotten;

#define HAS_REACHED(since, time) ((time) <= logTime || (time) <= reachedTime[since])
#define IS_PRESENT (expiry != 0 && !HAS_REACHED(writeGeneration, expiry))

inline remove_expired_record() {
  if :: !IS_PRESENT -> expiry = 0; writeGeneration = 0 :: else fi
}

/* An entry reaches the log at any time after the round that stamped it. */
active proctype ticks() {
  byte stamp, roundGeneration, offsetGeneration;
  do
  :: atomic { select(stamp : 0 .. END); roundGeneration = generation }
#ifdef MUTANT_RULE_13_OFFSET_FOLLOWS_CLOCKS
     offsetGeneration = generation; /* The sequencer can answer long after the replicas. */
#else
#define offsetGeneration roundGeneration
#endif
     d_step {
       if
       :: roundGeneration == generation && stamp > highestCurrentStamp -> highestCurrentStamp = stamp
       :: else
       fi;
       if
#ifdef MUTANT_RULE_13_OBSOLETE_STAMP_COUNTS
       :: stamp > logTime -> logTime = stamp
#else
       :: stamp > logTime && offsetGeneration == generation -> logTime = stamp
#endif
       :: else
       fi;
#ifdef WITH_LIFETIME
       hasLifetimeEnded = hasLifetimeEnded || DEADLINE <= logTime;
#endif
       CHECK(reset_lasts, logTime == highestCurrentStamp);
       stamp = 0; roundGeneration = 0
     }
  od
}

active proctype operator() {
  byte stamp, previousTime, index;
  do
  :: atomic {
       generation < MAX_RESET_COUNT && logTime > 0 ->
#if defined(WITH_LIFETIME) && !defined(MUTANT_RULE_13_RESET_ENDS_KEYS)
       previousTime = logTime; /* --expire-within does not apply to keys. A deadline is safe either way. */
#else
       select(previousTime : logTime .. END);
#endif
       index = logTime - 1;
       select(stamp : 0 .. index);
#ifndef MUTANT_RULE_13_RESET_FORGETS_TIME
       for (index : 0 .. generation) {
         if :: previousTime > reachedTime[index] -> reachedTime[index] = previousTime :: else fi
       }
#endif
#ifndef MUTANT_RULE_13_RESET_CLOSES_NO_DEADLINE
       isDeadlineClosed = isDeadlineClosed || (isDeadlineSeen && DEADLINE <= previousTime);
#endif
       generation++; logTime = stamp; highestCurrentStamp = stamp;
       stamp = 0; previousTime = 0; index = 0
     }
  :: d_step { /* A restore of the last position writes the present records anew. */
       remove_expired_record();
       if :: expiry != 0 -> writeGeneration = generation :: else fi;
#ifdef MUTANT_RULE_13_RESTORE_OMITS_DEADLINES
       isDeadlineSeen = false; isDeadlineClosed = false
#endif
     }
  :: d_step { remove_expired_record() } /* A purge. */
  od
}

#ifdef WITH_DEADLINE
#if defined(MUTANT_RULE_13_LIMIT_USES_NEW_TIME)
#define IS_PAST_DEADLINE (DEADLINE <= logTime)
#elif defined(WITH_FIRST_CALL)
#define IS_PAST_DEADLINE HAS_REACHED(0, DEADLINE)
#else
#define IS_PAST_DEADLINE (DEADLINE <= logTime || isDeadlineClosed)
#endif

/* The stored record is that of the request's key. */
active [3] proctype call() {
  byte readVersion;
end:
  atomic { !IS_PRESENT -> readVersion = version }
  d_step {
    if
    :: IS_PAST_DEADLINE ->
#ifndef MUTANT_RULE_13_ABORT_HIDES_DEADLINE
       isDeadlineSeen = true;
#endif
       isForgotten = true
    :: !IS_PAST_DEADLINE && readVersion == version ->
       CHECK(forgotten_is_final, !isForgotten);
       CHECK(applies_once, !isApplied);
       REACH(WITNESS_NEW_REQUEST, DEADLINE <= reachedTime[0]);
#ifndef MUTANT_RULE_13_COMMIT_HIDES_DEADLINE
       isDeadlineSeen = true;
#endif
       isApplied = true; version++; expiry = DEADLINE; writeGeneration = generation
    :: else
    fi
  }
}
#elif defined(WITH_LIFETIME)
active [2] proctype call() {
  byte readVersion;
end:
  atomic { !IS_PRESENT -> readVersion = version }
  d_step {
    if
    :: readVersion == version ->
       CHECK(applies_once, !isApplied || hasLifetimeEnded);
       isApplied = true; version++; expiry = DEADLINE; writeGeneration = generation
    :: else
    fi
  }
}
#elif defined(WITH_TIME_TO_LIVE)
/* The gateway's cached log time and its round can each precede a reset. */
active proctype holder() {
  byte cachedTime, cacheGeneration, upper, roundGeneration, base, stampGeneration;
  d_step { cachedTime = logTime; cacheGeneration = generation }
  atomic { select(upper : 0 .. END); roundGeneration = generation }
  d_step {
    base = (cachedTime > upper -> cachedTime : upper);
#ifdef MUTANT_RULE_13_STAMP_IGNORES_CACHE
    stampGeneration = roundGeneration
#else
    stampGeneration = (cachedTime > upper -> cacheGeneration : roundGeneration)
#endif
  }
#ifdef MUTANT_RULE_13_MERGE_KEEPS_NEWER_OFFSET
  if :: stampGeneration = generation :: skip fi; /* The other part has a later round. */
#endif
  d_step {
    if
#ifdef MUTANT_RULE_13_OBSOLETE_TIME_TO_LIVE_COMMITS
    :: true ->
#else
    :: stampGeneration == generation ->
#endif
       CHECK(base_is_current, base <= logTime || (base == upper && roundGeneration == generation));
       REACH(WITNESS_NEW_HOLD, base < reachedTime[0])
    :: else
    fi
  }
}
#else
active [2] proctype holder() {
  atomic { version++; select(expiry : 1 .. END); writeGeneration = generation }
}

active proctype reads() {
end:
  do :: d_step { version != 0 && !IS_PRESENT -> absentVersion = version }
     :: d_step { IS_PRESENT -> CHECK(absence_is_final, version != absentVersion) }
  od
}

active [2] proctype buyer() {
  byte readVersion, validUntil, snapshotGeneration;
end:
  atomic { IS_PRESENT -> readVersion = version; validUntil = expiry; snapshotGeneration = generation }
  if
  :: skip
  :: atomic { /* The gateway refreshes the snapshot (rule 8). */
#ifndef MUTANT_RULE_13_REFRESH_IGNORES_RESET
       !HAS_REACHED(snapshotGeneration, validUntil) &&
#endif
       readVersion == version -> snapshotGeneration = generation
     }
  fi;
  d_step {
    if
#ifdef MUTANT_RULE_13_OLD_SNAPSHOT_USES_NEW_TIME
    :: readVersion == version && logTime < validUntil ->
#else
    :: readVersion == version && !HAS_REACHED(snapshotGeneration, validUntil) ->
#endif
       CHECK(absence_is_final, IS_PRESENT && version != absentVersion);
       REACH(WITNESS_NEW_SALE, validUntil <= reachedTime[0])
    :: else
    fi;
    readVersion = 0; validUntil = 0; snapshotGeneration = 0
  }
}
#endif
