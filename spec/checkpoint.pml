/*
 * Rule 11: writing checkpoints, Trim, and restore. A checkpoint holds the replay tables, a fuzzy
 * slice of the records, or (format version 1) both. Chunks and manifests are log entries without
 * transactions, so they take no position here: a manifest records the one before it. Entries at or
 * below trimPosition are gone.
 */
#define ALL_KEYS (BIT(KEY_COUNT) - 1)
#define NO_CHECKPOINT 255

mtype = { WRITING, MANIFEST_GRANTED, COMPLETE };

typedef Checkpoint {
  mtype status; /* 0: not started */
  byte startPosition;
  bool hasTables;
  Tables startTables;
  byte sliceKeys;
  byte copiedKeys;
  byte chunkValues[KEY_COUNT];
  byte manifestPosition
}

Checkpoint checkpoints[CHECKPOINT_COUNT];
byte trimPosition;

hidden byte sliceKey, checkpointIndex, bestIndex, safePosition, baseIndex;

/* ---- Writer ---- */

inline start_checkpoint(checkpoint, writer, withTables, keys) {
  checkpoint.status = WRITING;
  checkpoint.startPosition = writer.appliedPosition;
  checkpoint.hasTables = withTables;
  checkpoint.sliceKeys = keys;
  if
  :: withTables -> copy_tables(checkpoint.startTables, writer.tables)
  :: else
  fi;
#ifdef MUTANT_RULE_11_NO_CONFLICT_TABLE
  copy_conflict_table(checkpoint.startTables.conflicts, emptyTables.conflicts);
#endif
#ifdef MUTANT_RULE_11_NO_CLIENT_TABLE
  copy_client_table(checkpoint.startTables.clients, emptyTables.clients);
#endif
}

/* Replay continues between chunks, so each key is copied at a different position. */
inline write_chunk(checkpoint, writer, key) {
  find_version(resultValue, writer.versions[key], writer.appliedPosition);
  checkpoint.chunkValues[key] = resultValue;
  checkpoint.copiedKeys = checkpoint.copiedKeys | BIT(key);
#ifdef MUTANT_RULE_11_FUZZY_TABLES
  copy_tables(checkpoint.startTables, writer.tables);
#endif
#ifdef MUTANT_RULE_11_FUZZY_COUNTER
  checkpoint.startTables.counter = writer.tables.counter;
#endif
}

inline release_manifest(checkpoint) {
  checkpoint.status = COMPLETE;
  checkpoint.manifestPosition = releasedPosition
}

/* ---- Trim ---- */

#ifdef MUTANT_RULE_11_TRIM_BEFORE_RELEASE
#define ALLOWS_TRIM(checkpoint) (checkpoint.status == COMPLETE || checkpoint.status == MANIFEST_GRANTED)
#else
#define ALLOWS_TRIM(checkpoint) (checkpoint.status == COMPLETE)
#endif
#ifdef MUTANT_RULE_11_TRIM_TO_MANIFEST
#define TRIM_LIMIT(checkpoint) checkpoint.manifestPosition
#else
#define TRIM_LIMIT(checkpoint) checkpoint.startPosition
#endif

hidden byte keyLimit, sliceLimit;

/* Sets sliceLimit: the lowest, over all keys, of the highest start of a slice that IS_USABLE. */
#define FIND_SLICE_LIMIT(IS_USABLE, LIMIT, COMBINE) \
  sliceLimit = releasedPosition; \
  for (sliceKey : 0 .. KEY_COUNT - 1) { \
    keyLimit = 0; \
    for (checkpointIndex : 0 .. CHECKPOINT_COUNT - 1) { \
      keyLimit = (CONTAINS(checkpoints[checkpointIndex].sliceKeys, sliceKey) && IS_USABLE(checkpoints[checkpointIndex]) -> \
                  MAX(keyLimit, LIMIT(checkpoints[checkpointIndex])) : keyLimit) \
    } \
    sliceLimit = COMBINE(keyLimit, sliceLimit) \
  }
#define LOWER(first, second) (first < second -> first : second)
#ifdef MUTANT_RULE_11_TRIM_AFTER_ONE_SHARD
#define COMBINE_LIMITS(first, second) first
#else
#define COMBINE_LIMITS(first, second) LOWER(first, second)
#endif

/* Sets safePosition: the highest start of complete tables that is not above the slice of any key. */
inline find_safe_trim_position() {
  FIND_SLICE_LIMIT(ALLOWS_TRIM, TRIM_LIMIT, COMBINE_LIMITS);
  safePosition = 0;
  for (checkpointIndex : 0 .. CHECKPOINT_COUNT - 1) {
    if
    :: checkpoints[checkpointIndex].hasTables && ALLOWS_TRIM(checkpoints[checkpointIndex]) &&
       TRIM_LIMIT(checkpoints[checkpointIndex]) <= sliceLimit ->
      safePosition = MAX(safePosition, TRIM_LIMIT(checkpoints[checkpointIndex]))
    :: else
    fi
  }
#ifdef MUTANT_RULE_11_TRIM_TO_SLICES
  safePosition = sliceLimit;
#endif
  skip
}

inline handle_Trim(position) {
  trimPosition = MAX(trimPosition, position)
}

/* ---- Restore of a reader that serves every shard, as after resharding ---- */

byte sourceIndexes[KEY_COUNT]; /* the checkpoint from which each key is being restored */
byte missingKeys;              /* not 0 during a restore */

#ifdef MUTANT_RULE_11_RESTORE_LATEST_MANIFEST
#define RANK(index) checkpoints[index].manifestPosition
#else
#define RANK(index) checkpoints[index].startPosition
#endif

/* A slow writer can complete a checkpoint whose start is already trimmed, so the highest start wins. */
inline select_slice(key) {
  bestIndex = NO_CHECKPOINT;
  for (checkpointIndex : 0 .. CHECKPOINT_COUNT - 1) {
    if
    :: CONTAINS(checkpoints[checkpointIndex].sliceKeys, key) && checkpoints[checkpointIndex].status == COMPLETE &&
       (bestIndex == NO_CHECKPOINT || RANK(checkpointIndex) > RANK(bestIndex)) -> bestIndex = checkpointIndex
    :: else
    fi
  }
  skip
}

/* Replay resumes at the newest tables that no slice precedes; reads resume at the highest manifest. */
inline start_restore(reader) {
  reader.oldestSnapshot = 0;
  sliceLimit = releasedPosition;
  for (sliceKey : 0 .. KEY_COUNT - 1) {
    select_slice(sliceKey);
    sourceIndexes[sliceKey] = bestIndex;
#ifndef MUTANT_RULE_11_REPLAY_FROM_HIGHEST_START
    sliceLimit = LOWER(checkpoints[bestIndex].startPosition, sliceLimit);
#endif
    reader.oldestSnapshot = MAX(reader.oldestSnapshot, checkpoints[bestIndex].manifestPosition)
  }
  baseIndex = NO_CHECKPOINT;
  for (checkpointIndex : 0 .. CHECKPOINT_COUNT - 1) {
    if
    :: checkpoints[checkpointIndex].hasTables && checkpoints[checkpointIndex].status == COMPLETE &&
       checkpoints[checkpointIndex].startPosition <= sliceLimit &&
       (baseIndex == NO_CHECKPOINT || checkpoints[checkpointIndex].startPosition > checkpoints[baseIndex].startPosition) ->
      baseIndex = checkpointIndex
    :: else
    fi
  }
  reader.appliedPosition = checkpoints[baseIndex].startPosition;
  copy_tables(reader.tables, checkpoints[baseIndex].startTables);
  missingKeys = ALL_KEYS;
#ifdef MUTANT_RULE_11_TABLES_OF_OTHER_CHECKPOINT
  copy_tables(reader.tables, checkpoints[bestIndex].startTables);
#endif
#ifdef MUTANT_RULE_11_REPLAY_FROM_MANIFEST
  reader.appliedPosition = checkpoints[baseIndex].manifestPosition;
#endif
#ifdef MUTANT_RULE_11_READ_BELOW_MANIFEST
  reader.oldestSnapshot = reader.appliedPosition;
#endif
#ifdef MUTANT_RULE_11_READ_AT_LOWEST_MANIFEST
  reader.oldestSnapshot = checkpoints[baseIndex].manifestPosition;
#endif
}

/* Chunks lie above their checkpoint's start. Once that is trimmed, the restore starts again. */
#define SOURCE_OF(key) checkpoints[sourceIndexes[key]]
#define IS_CHUNK_READABLE(key) (SOURCE_OF(key).startPosition >= trimPosition)

/* A slice includes every write through its start, so replay stores only the later ones. */
#ifdef MUTANT_RULE_11_SKIP_WRITES_TO_MANIFEST
#define INCLUDED_POSITION(key) SOURCE_OF(key).manifestPosition
#else
#define INCLUDED_POSITION(key) SOURCE_OF(key).startPosition
#endif
#define STORED_KEY(key, position) (position > INCLUDED_POSITION(key) -> BIT(key) : 0)

inline load_chunk(reader, key) {
  reader.versions[key] = (SOURCE_OF(key).chunkValues[key] == 0 -> 0 : BIT(SOURCE_OF(key).chunkValues[key]));
  missingKeys = missingKeys & ~BIT(key)
}
