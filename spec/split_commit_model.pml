/*
 * Rule 14: a split commit. A gateway appends the parts of a record's payload and the record itself
 * in any order, any number of times, under up to UPLOAD_COUNT upload ids. Part i holds the writes
 * of shard i. Reader 0 and reader 1 hold one shard each. Reader 2 is a replica of shard 0 that can
 * restore from a checkpoint of the tables, which holds no parts.
 */
#include "promises.pml"

#define MAX_OFFSET 7
#define UPLOAD_COUNT 2
#define PART_COUNT 2
#define ALL_PARTS 3
#define READER_COUNT 3
#define RESTORED_READER 2
#define MAX_HELD_PARTS 3

#define SHARD_OF(reader) (reader % 2)
#define COUNT_BITS(bits) ((bits & 1) + (bits >> 1))
#define PARTS(reader, upload) heldParts[reader * UPLOAD_COUNT + upload]

hidden byte exactly_once;

mtype = { PART, SPLIT_BATCH, DISCARD };

/* The replay state of each reader. */
byte heldParts[READER_COUNT * UPLOAD_COUNT];
byte oldestUpload[READER_COUNT];
bool hasClientRow[READER_COUNT];
bool isCommitted[READER_COUNT];
byte appliedCount[READER_COUNT]; /* how often the shard's writes were applied */

byte endOffset;
byte reader, heldCount;

inline count_held_parts() {
#ifdef MUTANT_RULE_14_EVICTION_BY_SHARD_SIZE
  heldCount = (PARTS(reader, 0) >> SHARD_OF(reader) & 1) + (PARTS(reader, 1) >> SHARD_OF(reader) & 1);
  heldCount = 2 * heldCount
#else
  heldCount = COUNT_BITS(PARTS(reader, 0)) + COUNT_BITS(PARTS(reader, 1))
#endif
}

inline apply_part(upload, index) {
  if
  :: PARTS(reader, 1 - upload) == 0 -> oldestUpload[reader] = upload
  :: else -> oldestUpload[reader] = (PARTS(reader, upload) == 0 -> 1 - upload : oldestUpload[reader])
  fi;
  PARTS(reader, upload) = PARTS(reader, upload) | 1 << index;
  count_held_parts();
  if
  :: heldCount > MAX_HELD_PARTS -> PARTS(reader, oldestUpload[reader]) = 0
  :: else
  fi;
  heldCount = 0
}

inline apply_split_batch(upload) {
  if
  :: hasClientRow[reader] /* the outcome of the first copy */
#ifdef MUTANT_RULE_14_COMMIT_WITH_SOME_PARTS
  :: !hasClientRow[reader] && PARTS(reader, upload) == 0
#elif defined(MUTANT_RULE_14_COMMIT_WITH_OWN_PARTS)
  :: !hasClientRow[reader] && (PARTS(reader, upload) >> SHARD_OF(reader) & 1) == 0
#else
  :: !hasClientRow[reader] && PARTS(reader, upload) != ALL_PARTS /* UNKNOWN, and no client row */
#endif
  :: else ->
#ifndef MUTANT_RULE_14_NO_CLIENT_ROW
    hasClientRow[reader] = true;
#endif
    isCommitted[reader] = true;
    appliedCount[reader] = appliedCount[reader] + (PARTS(reader, upload) >> SHARD_OF(reader) & 1)
  fi;
  PARTS(reader, upload) = 0
}

inline append_entry(kind, upload, index) {
  endOffset++;
  for (reader : 0 .. READER_COUNT - 1) {
    if
    :: kind == PART -> apply_part(upload, index)
    :: kind == SPLIT_BATCH -> apply_split_batch(upload)
    :: kind == DISCARD -> PARTS(reader, 0) = 0; PARTS(reader, 1) = 0
    fi
  }
  for (reader : 0 .. READER_COUNT - 1) {
    CHECK(promise3_consistent_prefix, isCommitted[reader] == isCommitted[0]);
    CHECK(promise1_durability, !isCommitted[reader] || appliedCount[reader] > 0);
    CHECK(exactly_once, appliedCount[reader] <= 1)
  }
  reader = 0
}

active proctype log() {
  byte upload, index;
end:
  do
  :: atomic {
      endOffset < MAX_OFFSET ->
      select (upload : 0 .. UPLOAD_COUNT - 1);
      if
      :: select (index : 0 .. PART_COUNT - 1); append_entry(PART, upload, index)
      :: append_entry(SPLIT_BATCH, upload, 0)
      :: append_entry(DISCARD, 0, 0)
      fi;
      upload = 0;
      index = 0
    }
  :: atomic { /* reader 2 continues from tables that reader 0 starts here */
#ifndef MUTANT_RULE_14_TABLES_START_AMONG_PARTS
      PARTS(0, 0) == 0 && PARTS(0, 1) == 0 ->
#endif
      hasClientRow[RESTORED_READER] = hasClientRow[0];
      PARTS(RESTORED_READER, 0) = 0;
      PARTS(RESTORED_READER, 1) = 0
    }
  od
}
