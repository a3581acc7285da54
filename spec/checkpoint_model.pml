/*
 * Rule 11: CHECKPOINT_COUNT readers each write one checkpoint at their own speed while transactions
 * commit and the log is trimmed with no slack. One more reader serves every shard; it falls behind
 * the trim position at any time, during a restore too, and must agree with the reference.
 */
#include "promises.pml"
#include "transaction_replay.pml"
#include "transaction_reader.pml"

#ifndef SHARD_COUNT
#define SHARD_COUNT 1
#endif
#ifndef CHECKPOINT_COUNT
#define CHECKPOINT_COUNT 1
#endif
/* If not 0, the last so many checkpoints hold only the tables, and the others only records. */
#ifndef TABLE_CHECKPOINT_COUNT
#define TABLE_CHECKPOINT_COUNT 0
#endif
#include "checkpoint.pml"

#define NEXT_ENTRY entries[releasedPosition + 1]
#define HAS_ONLY_TABLES(index) (index >= CHECKPOINT_COUNT - TABLE_CHECKPOINT_COUNT)
#define HAS_TABLES(index) (TABLE_CHECKPOINT_COUNT == 0 || HAS_ONLY_TABLES(index))
#define KEYS_OF(index) (HAS_ONLY_TABLES(index) -> 0 : (SHARD_COUNT == 1 -> ALL_KEYS : BIT(index % SHARD_COUNT)))
#define IS_COMPLETE(checkpoint) (checkpoint.status == COMPLETE)
#define START_OF(checkpoint) checkpoint.startPosition

Reader writers[CHECKPOINT_COUNT];
Reader follower;
bool hasRestored;
hidden byte checkedKey, checkedSnapshot, hasBase;

/* Every shard can be rebuilt from what is left of the log. */
inline check_recoverable() {
  FIND_SLICE_LIMIT(IS_COMPLETE, START_OF, LOWER);
  hasBase = false;
  for (checkpointIndex : 0 .. CHECKPOINT_COUNT - 1) {
    hasBase = hasBase || (checkpoints[checkpointIndex].hasTables && IS_COMPLETE(checkpoints[checkpointIndex]) &&
      trimPosition <= START_OF(checkpoints[checkpointIndex]) && START_OF(checkpoints[checkpointIndex]) <= sliceLimit)
  }
  CHECK(promise1_durability, hasBase)
}

/* Reads every key at every snapshot that the follower has applied. */
inline check_reads_of_follower() {
  for (checkedSnapshot : 0 .. follower.appliedPosition) {
    for (checkedKey : 0 .. KEY_COUNT - 1) { handle_ReadRequest(follower, checkedKey, checkedSnapshot) }
  }
  skip
}

/* A writer's state no longer matters after its last chunk. */
inline stop_writer(writer) {
  copy_tables(writer.tables, emptyTables);
  writer.appliedPosition = 0;
  for (checkedKey : 0 .. KEY_COUNT - 1) { writer.versions[checkedKey] = 0 }
  skip
}

active [CHECKPOINT_COUNT] proctype write_checkpoint() {
#define self writers[_pid]
#define output checkpoints[_pid]
#define NEEDS_CHUNK(key) (output.status == WRITING && CONTAINS(self.shardKeys & ~output.copiedKeys, key))
  self.shardKeys = KEYS_OF(_pid);
  do
  :: d_step {
      (output.status == 0 || (output.status == WRITING && output.copiedKeys != self.shardKeys)) &&
      self.appliedPosition < releasedPosition -> handle_Release(self)
    }
  :: d_step { output.status == 0 && self.appliedPosition > 0 -> start_checkpoint(output, self, HAS_TABLES(_pid), self.shardKeys) }
  :: d_step { NEEDS_CHUNK(0) -> write_chunk(output, self, 0) }
  :: d_step { NEEDS_CHUNK(1) && !NEEDS_CHUNK(0) -> write_chunk(output, self, 1) }
  :: d_step {
#ifdef MUTANT_RULE_11_MANIFEST_BEFORE_CHUNKS
      output.status == WRITING ->
#else
      output.status == WRITING && output.copiedKeys == self.shardKeys ->
#endif
      output.status = MANIFEST_GRANTED;
      stop_writer(self)
    }
  :: d_step { output.status == MANIFEST_GRANTED -> release_manifest(output) }
  od
}

active proctype follow_log() {
  follower.shardKeys = ALL_KEYS;
  do
  :: d_step {
      missingKeys == 0 && follower.appliedPosition >= trimPosition && follower.appliedPosition < releasedPosition ->
      follower.shardKeys = (hasRestored ->
        STORED_KEY(0, follower.appliedPosition + 1) | STORED_KEY(1, follower.appliedPosition + 1) : ALL_KEYS);
      handle_Release(follower);
      follower.shardKeys = ALL_KEYS;
      check_reads_of_follower()
    }
#ifdef MUTANT_RULE_11_SKIP_TRIMMED_ENTRIES
  :: d_step { follower.appliedPosition < trimPosition -> follower.appliedPosition = trimPosition }
#else
  :: d_step { follower.appliedPosition < trimPosition -> start_restore(follower); hasRestored = true }
#endif
  :: d_step { missingKeys == ALL_KEYS && IS_CHUNK_READABLE(0) -> load_chunk(follower, 0) }
  :: d_step { missingKeys == BIT(1) && IS_CHUNK_READABLE(1) -> load_chunk(follower, 1); check_reads_of_follower() }
  od
}

/* Trims one position at a time, up to any position that the rule allows. */
active proctype trim_log() {
  byte limit;
  do
  :: atomic {
      d_step { find_safe_trim_position(); limit = safePosition }
      if
      :: limit > trimPosition -> d_step { handle_Trim(trimPosition + 1); check_recoverable(); limit = 0 }
      :: else -> limit = 0
      fi
    }
  od
}

/* Each kind of record depends on one of the three tables, or changes one shard. */
active proctype append_records() {
  do
  :: atomic {
      releasedPosition < MAX_POSITION ->
      NEXT_ENTRY.sequence = releasedPosition + 1;
      NEXT_ENTRY.originPosition = releasedPosition;
      if
      :: NEXT_ENTRY.writeKeys = BIT(0)
      :: NEXT_ENTRY.writeKeys = BIT(1); NEXT_ENTRY.delta = -1
      :: NEXT_ENTRY.writeKeys = ALL_KEYS; NEXT_ENTRY.readKeys = BIT(0) /* at snapshot 0 */
      :: releasedPosition > 0 -> d_step { copy_record(NEXT_ENTRY, entries[releasedPosition]) }
      fi;
      d_step { release_entry() }
    }
  od
}

ltl restore_progress { <> [] (missingKeys == 0 && follower.appliedPosition == releasedPosition) }
