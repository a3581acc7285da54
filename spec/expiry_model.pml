/*
 * Rule 13: validity, purges and pins on one hold. Every clock is wrong: each stamp is arbitrary.
 * Two transactions and two purges read at any moment, and reach the log at any later one.
 * An entry holds one record, after the purge that a gateway may put before it.
 */
#include "promises.pml"
#define END 2
#define NEVER 9

hidden byte reads_hold_at_commit, absence_is_final, purge_is_invisible, one_feed_event, no_overdue_record;

byte position = 1, logTime;
byte version = 1, expiry = 1;   /* of the stored record; version 0 means none */
byte writePosition = 1;         /* conflict table: the key */
byte purgePosition;             /* conflict table: the key's purge hash */
byte pinOwner, pinTime, pinEnd; /* pinOwner is a process id plus 1, or 0 */

/* Used only by the properties. */
byte absentVersion;             /* a caller was told that this version had expired */
bool feedHasRecord = true;

#define KEY_TIME (pinOwner != 0 -> pinTime : logTime)
#define VISIBLE (version != 0 && expiry > KEY_TIME -> version : 0)

inline end_pin() { pinOwner = 0; pinTime = 0; pinEnd = 0 }

inline start_entry() {
  select(stamp : 0 .. END);
#ifdef MUTANT_RULE_13_TIME_GOES_BACK
  logTime = stamp;
#else
  logTime = (stamp > logTime -> stamp : logTime);
#endif
  stamp = 0;
  if :: pinOwner != 0 && logTime >= pinEnd -> end_pin() :: else fi
}

inline replay_purge() {
  if
#if defined(MUTANT_RULE_13_BLIND_PURGE)
  :: purgePosition <= snapshot ->
#elif defined(MUTANT_RULE_13_PURGES_DO_NOT_CONFLICT)
  :: writePosition <= snapshot ->
#else
  :: writePosition <= snapshot && purgePosition <= snapshot ->
#endif
#ifndef WITHOUT_PURGE_CHECK
     CHECK(purge_is_invisible, VISIBLE == 0);
#endif
     CHECK(one_feed_event, feedHasRecord);
     position++; purgePosition = position; version = 0; feedHasRecord = false
  :: else
  fi
}

active [2] proctype transaction() {
  byte stamp, snapshot, snapshotTime, seen, validUntil = NEVER;
  bool namesPin, hasHiddenRecord;
  if
  :: atomic {
       pinOwner == 0 -> start_entry();
       pinOwner = _pid + 1; pinEnd = logTime + 2; namesPin = true;
#ifndef MUTANT_RULE_13_PIN_IN_THE_PAST
       pinTime = logTime
#endif
     }
  :: skip
  fi;
  atomic {
    snapshot = position; snapshotTime = KEY_TIME; seen = VISIBLE;
    hasHiddenRecord = (version != 0 && seen == 0);
#ifdef MUTANT_RULE_13_PIN_COVERS_OTHERS
    if :: seen != 0 && pinOwner == 0 -> validUntil = expiry :: else fi
#else
    if :: seen != 0 && pinOwner != _pid + 1 -> validUntil = expiry :: else fi
#endif
  }
  if
  :: skip
  :: atomic { /* The gateway refreshes the snapshot (rule 8). */
       writePosition <= snapshot -> snapshot = position;
       hasHiddenRecord = hasHiddenRecord && version != 0;
#ifdef MUTANT_RULE_13_REFRESH_DROPS_BOUND
       validUntil = NEVER
#endif
     }
  :: atomic { /* The caller sends only "unchanged since my read", which a reader compares. */
#ifndef MUTANT_RULE_13_UNCHANGED_IGNORES_EXPIRY
       !(snapshotTime < expiry && expiry <= KEY_TIME) &&
#endif
       writePosition <= snapshot -> snapshot = position;
       hasHiddenRecord = (version != 0 && VISIBLE == 0);
       validUntil = (VISIBLE != 0 && pinOwner != _pid + 1 -> expiry : NEVER)
     }
  fi;
  atomic {
    start_entry();
#ifndef MUTANT_RULE_13_OVERWRITE_WITHOUT_PURGE
    if :: hasHiddenRecord -> replay_purge() :: else fi;
#endif
    if
    ::
#ifndef MUTANT_RULE_13_NO_VALID_UNTIL
       logTime < validUntil &&
#endif
#ifndef MUTANT_RULE_13_COMMIT_AFTER_PIN
       (!namesPin || pinOwner == _pid + 1) &&
#endif
       writePosition <= snapshot ->
       CHECK(reads_hold_at_commit, seen == VISIBLE);
       CHECK(absence_is_final, seen == 0 || seen != absentVersion);
       CHECK(one_feed_event, feedHasRecord == (seen != 0));
       position++; writePosition = position;
       if
       :: seen != 0 -> version = 0; expiry = 0; feedHasRecord = false            /* a sale */
       :: version = position; select(expiry : 1 .. END + 1); feedHasRecord = true /* a hold */
       fi
    :: else
    fi;
    if :: pinOwner == _pid + 1 -> end_pin() :: else fi
  }
}

#ifdef WITH_SCAN
#define PURGE_COUNT 1
#else
#define PURGE_COUNT 2
#endif

active [PURGE_COUNT] proctype purge() {
  byte stamp, snapshot;
  atomic {
#ifdef MUTANT_RULE_13_PURGE_IGNORES_PIN
    version != 0 && expiry <= logTime -> snapshot = position
#else
    version != 0 && VISIBLE == 0 -> snapshot = position
#endif
  }
  atomic { start_entry(); replay_purge(); snapshot = 0 }
}

/* The gateway reads the key first. The feed lacks only an expiry that follows that read. */
active proctype blind_put() {
  byte stamp, snapshot, expiredVersion;
  atomic { snapshot = position; expiredVersion = (VISIBLE == 0 -> version : 0) }
  atomic {
    start_entry();
#ifndef MUTANT_RULE_13_BLIND_PUT_WITHOUT_PURGE
    if :: expiredVersion != 0 -> replay_purge() :: else fi;
#endif
    CHECK(one_feed_event, expiredVersion == 0 || version != expiredVersion);
    snapshot = 0; expiredVersion = 0; position++; writePosition = position;
    version = position; select(expiry : 1 .. END + 1); feedHasRecord = true
  }
}

#ifdef WITH_SCAN
/* A scan awaits a reader's report that covers its overdue time, and reads at any later snapshot. */
active proctype table_scan() {
  byte overdue;
  select(overdue : 1 .. END);
#ifdef MUTANT_RULE_13_SCAN_IGNORES_PIN
  logTime >= overdue;
#else
  KEY_TIME >= overdue;
#endif
  CHECK(no_overdue_record, VISIBLE == 0 || expiry > overdue)
}
#endif

active proctype ticks_and_reads() {
  byte stamp;
  do
  :: atomic { start_entry() }
  :: atomic { version != 0 && VISIBLE == 0 -> absentVersion = version }
#ifdef MUTANT_RULE_13_READ_HIDES_BY_CLOCK
  :: atomic { version != 0 && expiry <= END -> absentVersion = version }
#else
  :: atomic { VISIBLE != 0 -> CHECK(absence_is_final, version != absentVersion) }
#endif
  od
}
