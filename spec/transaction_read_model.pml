/*
 * Rules 8 and 10: a transaction reads two keys from the readers of two shards, which lag and discard
 * versions independently, while other transactions commit. It takes a barrier first, or skips it and
 * then commits or validates, or opts into stale reads. It retries after every failure.
 *
 * By rule 7, a barrier returns at least the position that was released when it was requested.
 */
#include "promises.pml"
#include "transaction_replay.pml"
#include "transaction_reader.pml"

#define NEXT_ENTRY entries[releasedPosition + 1]
#define CLIENT_SLOT 0
#define OTHER_SLOT 1

mtype = { IDLE, READING, VALIDATING, DONE };

Reader readers[KEY_COUNT]; /* reader k serves key k */

/* Client. */
mtype phase = IDLE;
Record attempt;         /* the snapshot and the reads so far */
byte values[KEY_COUNT];
byte minimumSnapshot;
byte watermark;
bool hasBarrier;        /* minimumSnapshot includes a barrier taken during this transaction */
bool allowsStaleReads;

/* Used only by the properties. */
byte beginPosition; /* any commit up to it may have been acknowledged before the transaction began */
byte ownCommitPosition;
hidden byte historyKey, serialPosition;

/* The values read are those of the state at serialPosition. */
inline check_values() {
  for (historyKey : 0 .. KEY_COUNT - 1) {
    find_version(expectedValue, reference.versions[historyKey], serialPosition);
    CHECK(promise2_serializability, !CONTAINS(attempt.readKeys, historyKey) || values[historyKey] == expectedValue)
  }
  skip
}

inline reset_attempt(nextPhase) {
  phase = nextPhase;
  copy_record(attempt, emptyRecord);
  for (historyKey : 0 .. KEY_COUNT - 1) { values[historyKey] = 0 }
  watermark = 0
}

/* Returns a read-only result or the caller's own exception. */
inline return_result() {
  serialPosition = (allowsStaleReads -> attempt.snapshot : MAX(attempt.snapshot, beginPosition));
  check_values();
  reset_attempt(DONE)
}

/* The first read takes its reader's applied position as the snapshot of all reads. */
#ifdef MUTANT_RULE_8_READ_AHEAD_OF_READER
#define CAN_READ(key) (attempt.readKeys != 0 || HAS_APPLIED(readers[key], minimumSnapshot))
#else
#define CAN_READ(key) HAS_APPLIED(readers[key], MAX(minimumSnapshot, attempt.snapshot))
#endif

inline read_key(keyToRead) {
  if
#ifdef MUTANT_RULE_8_SNAPSHOT_PER_SHARD
  :: true -> attempt.snapshot = readers[keyToRead].appliedPosition
#else
  :: attempt.readKeys == 0 -> attempt.snapshot = readers[keyToRead].appliedPosition
  :: else
#endif
  fi;
  CHECK(promise3_consistent_prefix, attempt.snapshot >= ownCommitPosition);
  handle_ReadRequest(readers[keyToRead], keyToRead, attempt.snapshot);
  if
  :: resultVerdict == SNAPSHOT_TOO_OLD -> reset_attempt(READING)
  :: else -> attempt.readKeys = attempt.readKeys | BIT(keyToRead); values[keyToRead] = resultValue
  fi
}

/* The watermark was taken during this transaction, so the retry needs no new barrier. */
inline validate_reads(readerIndex) {
  handle_ValidateRequest(readers[readerIndex], attempt);
  if
  :: resultVerdict == COMMITTED -> return_result()
  :: else ->
    minimumSnapshot = MAX(minimumSnapshot, conflictPosition);
#ifndef MUTANT_RULE_10_RETRY_BELOW_WATERMARK
    minimumSnapshot = MAX(minimumSnapshot, watermark);
#endif
    hasBarrier = true;
    reset_attempt(READING)
  fi
}

inline commit_attempt() {
  copy_record(NEXT_ENTRY, attempt);
  NEXT_ENTRY.slot = CLIENT_SLOT;
  NEXT_ENTRY.sequence = releasedPosition + 1;
  NEXT_ENTRY.originPosition = attempt.snapshot;
  NEXT_ENTRY.writeKeys = BIT(0);
  release_entry();
  if
  :: resultVerdict == COMMITTED -> serialPosition = releasedPosition - 1; check_values(); reset_attempt(DONE)
  :: else -> reset_attempt(READING)
  fi
}

inline begin_transaction() {
  phase = READING;
  beginPosition = releasedPosition;
#ifndef MUTANT_RULE_10_SNAPSHOT_OMITS_OWN_COMMIT
  minimumSnapshot = ownCommitPosition
#endif
}

active proctype client() {
  if
  :: d_step { begin_transaction(); hasBarrier = true; minimumSnapshot = releasedPosition }
  :: d_step { begin_transaction() }
  :: d_step { begin_transaction(); allowsStaleReads = true }
  fi;
  do
  :: d_step { phase == READING && !CONTAINS(attempt.readKeys, 0) && CAN_READ(0) -> read_key(0) }
  :: d_step { phase == READING && !CONTAINS(attempt.readKeys, 1) && CAN_READ(1) -> read_key(1) }
  :: d_step { phase == READING && attempt.readKeys != 0 && releasedPosition < MAX_POSITION -> commit_attempt() }
  :: d_step {
      phase == READING && attempt.readKeys != 0 ->
      if
#ifdef MUTANT_RULE_10_NO_VALIDATION
      :: true -> return_result()
#else
      :: hasBarrier || allowsStaleReads -> return_result()
      :: else -> phase = VALIDATING; watermark = releasedPosition
#endif
      fi
    }
#ifdef MUTANT_RULE_10_VALIDATION_BELOW_WATERMARK
  :: d_step { phase == VALIDATING -> validate_reads(0) }
#else
  :: d_step { phase == VALIDATING && HAS_APPLIED(readers[0], watermark) -> validate_reads(0) }
  :: d_step { phase == VALIDATING && HAS_APPLIED(readers[1], watermark) -> validate_reads(1) }
#endif
  od
}

active [KEY_COUNT] proctype replay_log() {
#define self readers[_pid - 1]
  do
  :: d_step {
      phase != DONE && self.appliedPosition < releasedPosition ->
      self.shardKeys = BIT(_pid - 1);
      handle_Release(self)
    }
#ifndef KEEP_ALL_VERSIONS
  :: d_step { phase != DONE && self.oldestSnapshot < self.appliedPosition -> discard_old_versions(self) }
#endif
#ifdef MUTANT_RULE_8_EVICTION_BY_TIMER
  :: d_step { evict_write_generation(self.tables.conflicts) }
#endif
  od
}

/* Blind writes of either key or both. Before the transaction, one may be the client's own. */
active proctype write_keys() {
  do
  :: atomic {
      phase != DONE && releasedPosition < MAX_POSITION ->
      if
      :: NEXT_ENTRY.writeKeys = BIT(0)
      :: NEXT_ENTRY.writeKeys = BIT(1)
      :: NEXT_ENTRY.writeKeys = BIT(0) | BIT(1)
      fi;
      d_step {
        NEXT_ENTRY.slot = OTHER_SLOT;
        NEXT_ENTRY.sequence = releasedPosition + 1;
        NEXT_ENTRY.originPosition = releasedPosition;
        release_entry()
      }
      if
      :: phase == IDLE -> ownCommitPosition = releasedPosition
      :: true
      fi
    }
  od
}
