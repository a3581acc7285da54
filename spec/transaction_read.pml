/*
 * Rule 10: the actions of a client that runs one transaction at a time. Each starts with its guard.
 * By rule 7, a barrier returns at least the position that was released when it was requested.
 */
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
byte ownWritePositions[KEY_COUNT]; /* the client's last acknowledged write of each key */
bool isReused;          /* all reads are own writes, and no reader has confirmed them */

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
  isReused = false;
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
  phase == READING && !isReused && !CONTAINS(attempt.readKeys, keyToRead) && CAN_READ(keyToRead) ->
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

#ifdef MUTANT_RULE_10_REUSE_ACROSS_COMMITS
#define IS_SAME_COMMIT(key) true
#else
#define IS_SAME_COMMIT(key) (ownWritePositions[key] == attempt.snapshot)
#endif

/* The writes of one of the client's commits are part of the state at its position, which is the snapshot. */
inline reuse_write(keyToRead) {
  phase == READING && !hasBarrier && !allowsStaleReads && ownWritePositions[keyToRead] != 0 &&
  !CONTAINS(attempt.readKeys, keyToRead) && (attempt.readKeys == 0 || (isReused && IS_SAME_COMMIT(keyToRead))) ->
  isReused = true;
  attempt.snapshot = ownWritePositions[keyToRead];
  attempt.readKeys = attempt.readKeys | BIT(keyToRead);
  values[keyToRead] = ownWritePositions[keyToRead];
  serialPosition = attempt.snapshot;
  check_values()
}

/*
 * The reused versions are compared at a newer snapshot, which replaces the attempt's: by the client before any
 * other read, or by the gateway as the conditions of the commit.
 */
inline confirm_reuse(readerIndex) {
  phase == READING && isReused && HAS_APPLIED(readers[readerIndex], minimumSnapshot) ->
  isReused = false;
  attempt.snapshot = readers[readerIndex].appliedPosition;
#ifndef MUTANT_RULE_10_REUSE_WITHOUT_COMPARISON
  for (historyKey : 0 .. KEY_COUNT - 1) {
    find_version(expectedValue, reference.versions[historyKey], attempt.snapshot);
    isReused = (isReused || (CONTAINS(attempt.readKeys, historyKey) && values[historyKey] != expectedValue))
  }
#endif
  if
  :: isReused -> reset_attempt(READING)
  :: else -> serialPosition = attempt.snapshot; check_values()
  fi
}

#define HAS_READS (phase == READING && attempt.readKeys != 0)

inline finish_without_writes() {
  HAS_READS ->
  if
#ifdef MUTANT_RULE_10_NO_VALIDATION
  :: true -> return_result()
#else
  :: hasBarrier || allowsStaleReads -> return_result()
  :: else -> phase = VALIDATING; watermark = releasedPosition
#endif
  fi
}

/* The watermark was taken during this transaction, so the retry needs no new barrier. */
inline validate_reads(readerIndex) {
#ifdef MUTANT_RULE_10_VALIDATION_BELOW_WATERMARK
  phase == VALIDATING ->
#else
  phase == VALIDATING && HAS_APPLIED(readers[readerIndex], watermark) ->
#endif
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

/*
 * Rule 8: a gateway moves the snapshot to a released position through which the reader of each key
 * has stored no newer version of it. The shards may answer at different times.
 */
#define HAS_NO_VERSION_THROUGH(key, position) \
  (((readers[key].versions[key] & (BIT((position) + 1) - 1)) >> (attempt.snapshot + 1)) == 0)
#ifdef MUTANT_RULE_8_REFRESH_AHEAD_OF_READER
#define IS_UNCHANGED(key, position) HAS_NO_VERSION_THROUGH(key, position)
#else
#define IS_UNCHANGED(key, position) (HAS_APPLIED(readers[key], position) && HAS_NO_VERSION_THROUGH(key, position))
#endif
#define CAN_REFRESH(key, position) \
  (!CONTAINS(attempt.readKeys, key) || (readers[key].oldestSnapshot <= attempt.snapshot && IS_UNCHANGED(key, position)))

inline refresh_snapshot(targetSnapshot) {
  (HAS_READS || phase == VALIDATING) && attempt.snapshot <= targetSnapshot &&
#ifndef MUTANT_RULE_8_REFRESH_AT_ONE_SHARD
  CAN_REFRESH(1, targetSnapshot) &&
#endif
  CAN_REFRESH(0, targetSnapshot) ->
  attempt.snapshot = targetSnapshot
}

inline commit_attempt() {
  HAS_READS && releasedPosition < MAX_POSITION ->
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

/* The sequencer's filter refuses the record. Values that come with a conflict are the retry's first reads. */
inline abandon_attempt() {
  HAS_READS -> reset_attempt(READING)
}

/* The first read of any attempt can ask for a barrier. */
inline take_barrier() {
  phase == READING && attempt.readKeys == 0 && !allowsStaleReads ->
  hasBarrier = true;
  minimumSnapshot = releasedPosition
}

inline begin_transaction(isStale) {
  phase == IDLE || phase == DONE ->
  phase = READING;
  hasBarrier = false;
  allowsStaleReads = isStale;
  beginPosition = releasedPosition;
#ifndef MUTANT_RULE_10_SNAPSHOT_OMITS_OWN_COMMIT
  minimumSnapshot = ownCommitPosition
#endif
}
