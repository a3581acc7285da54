/*
 * Rule 11: writing a fuzzy checkpoint of one shard, Trim, and restore. Chunks and manifests are log
 * entries without transactions, so they take no position here: a manifest records the one before it.
 * Entries at or below trimPosition are gone. Key k belongs to shard k % SHARD_COUNT.
 */
#define SHARD_OF(key) ((key) % SHARD_COUNT)
#define ALL_KEYS (BIT(KEY_COUNT) - 1)
#define NO_CHECKPOINT 255

mtype = { WRITING, MANIFEST_GRANTED, COMPLETE };

typedef Checkpoint {
  mtype status; /* 0: not started */
  byte startPosition;
  Tables startTables;
  byte copiedKeys;
  byte chunkValues[KEY_COUNT];
  byte manifestPosition
}

Checkpoint checkpoints[CHECKPOINT_COUNT]; /* checkpoint c is of shard c % SHARD_COUNT */
byte trimPosition;

hidden byte shardIndex, checkpointIndex, bestIndex, safePosition, baseIndex;

/* ---- Writer ---- */

inline start_checkpoint(checkpoint, writer) {
  checkpoint.status = WRITING;
  checkpoint.startPosition = writer.appliedPosition;
  copy_tables(checkpoint.startTables, writer.tables);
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

hidden byte shardLimit;

/* Sets safePosition: the lowest, over all shards, of the highest start of a complete checkpoint. */
inline find_safe_trim_position() {
  safePosition = releasedPosition;
  for (shardIndex : 0 .. SHARD_COUNT - 1) {
    shardLimit = 0;
    for (checkpointIndex : 0 .. CHECKPOINT_COUNT - 1) {
      if
      :: SHARD_OF(checkpointIndex) == shardIndex && ALLOWS_TRIM(checkpoints[checkpointIndex]) ->
        shardLimit = MAX(shardLimit, TRIM_LIMIT(checkpoints[checkpointIndex]))
      :: else
      fi
    }
#ifdef MUTANT_RULE_11_TRIM_AFTER_ONE_SHARD
    safePosition = shardLimit
#else
    safePosition = (shardLimit < safePosition -> shardLimit : safePosition)
#endif
  }
  skip
}

inline handle_Trim(position) {
  trimPosition = MAX(trimPosition, position)
}

/* ---- Restore of a reader that serves every shard, as after resharding ---- */

byte sourceIndexes[SHARD_COUNT]; /* the checkpoint from which each shard is being restored */
byte missingKeys;                /* not 0 during a restore */

#ifdef MUTANT_RULE_11_RESTORE_LATEST_MANIFEST
#define RANK(index) checkpoints[index].manifestPosition
#else
#define RANK(index) checkpoints[index].startPosition
#endif

/* A slow writer can complete a checkpoint whose start is already trimmed, so the highest start wins. */
inline select_checkpoint(shard) {
  bestIndex = NO_CHECKPOINT;
  for (checkpointIndex : 0 .. CHECKPOINT_COUNT - 1) {
    if
    :: SHARD_OF(checkpointIndex) == shard && checkpoints[checkpointIndex].status == COMPLETE &&
       (bestIndex == NO_CHECKPOINT || RANK(checkpointIndex) > RANK(bestIndex)) -> bestIndex = checkpointIndex
    :: else
    fi
  }
  skip
}

/* Replay resumes at the lowest start, with that checkpoint's tables; reads resume at the highest manifest. */
inline start_restore(reader) {
  baseIndex = NO_CHECKPOINT;
  reader.oldestSnapshot = 0;
  for (shardIndex : 0 .. SHARD_COUNT - 1) {
    select_checkpoint(shardIndex);
    sourceIndexes[shardIndex] = bestIndex;
    if
#ifdef MUTANT_RULE_11_REPLAY_FROM_HIGHEST_START
    :: baseIndex == NO_CHECKPOINT || checkpoints[bestIndex].startPosition > checkpoints[baseIndex].startPosition ->
#else
    :: baseIndex == NO_CHECKPOINT || checkpoints[bestIndex].startPosition < checkpoints[baseIndex].startPosition ->
#endif
      baseIndex = bestIndex
    :: else
    fi;
    reader.oldestSnapshot = MAX(reader.oldestSnapshot, checkpoints[bestIndex].manifestPosition)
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
#define SOURCE_OF(key) checkpoints[sourceIndexes[SHARD_OF(key)]]
#define IS_CHUNK_READABLE(key) (SOURCE_OF(key).startPosition >= trimPosition)

inline load_chunk(reader, key) {
  reader.versions[key] = (SOURCE_OF(key).chunkValues[key] == 0 -> 0 : BIT(SOURCE_OF(key).chunkValues[key]));
  missingKeys = missingKeys & ~BIT(key)
}
