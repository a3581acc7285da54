/*
 * Rule 11: one partition with one key, which a reader evicts and loads again while writes and
 * checkpoints continue. Writer 0 is that reader, and writer 1 a replica that evicts nothing.
 * checkpoint_layer_model.pml shows that a slice's layers yield the value that its writer copied.
 */
#include "promises.pml"
#include "choice.pml"

#define WRITER_COUNT 2
#define MAX_POSITION 4
#define MAX_GENERATION 3
#define ABSENT 0
#define NO_POSITION 255

/* The key's value at each position: the position of its last put, or ABSENT after a delete. */
byte position, lastWritePosition;
byte values[MAX_POSITION + 1];

typedef Checkpoint {
  byte generation;
  byte startPosition;
  byte value
}

Checkpoint catalog;
byte manifestPosition;

mtype = { COPYING, PUBLISHING };

typedef Writer {
  mtype status; /* 0: idle */
  Checkpoint checkpoint
}

Writer writers[WRITER_COUNT];

bool isEvicted;
byte firstDeferredPosition = NO_POSITION;
byte baseValue; /* in the files from which the partition is loaded */
byte baseStartPosition;
byte evictedValue; /* only for the check */
hidden byte loopIndex, isSomeVersion;

inline write_key(isPut) {
  position < MAX_POSITION ->
  position++;
  lastWritePosition = position;
  values[position] = (isPut -> position : ABSENT);
  firstDeferredPosition =
    (isEvicted && firstDeferredPosition == NO_POSITION -> position : firstDeferredPosition)
}

inline evict_partition(unused) {
#ifdef MUTANT_RULE_11_EVICT_THROUGH_MANIFEST
  !isEvicted && catalog.generation > 0 && lastWritePosition <= manifestPosition ->
#else
  !isEvicted && catalog.generation > 0 && lastWritePosition <= catalog.startPosition ->
#endif
  isEvicted = true;
  evictedValue = values[position];
  baseValue = catalog.value;
  baseStartPosition = catalog.startPosition
}

/* The deferred writes follow. Snapshots before them, and the digests, need the evicted value. */
inline load_partition(unused) {
  isEvicted ->
  CHECK(promise3_consistent_prefix, baseValue == evictedValue);
  isEvicted = false;
  firstDeferredPosition = NO_POSITION;
  baseValue = 0;
  baseStartPosition = 0;
  evictedValue = 0
}

/*
 * The base is lost, so the newest files supply the record unless its version follows the base's
 * start. Only a deferred write that they may include can have replaced it, which ends the snapshots.
 */
inline load_from_newest_files(unused) {
  isEvicted ->
#ifdef MUTANT_RULE_11_LOAD_DEFERRED_WRITE_FROM_FILES
  baseValue = catalog.value;
#else
  baseValue = (catalog.value <= baseStartPosition -> catalog.value : ABSENT);
#endif
  CHECK(promise3_consistent_prefix,
        baseValue == evictedValue || (baseValue == ABSENT && firstDeferredPosition <= manifestPosition));
  isEvicted = false;
  firstDeferredPosition = NO_POSITION;
  baseValue = 0;
  baseStartPosition = 0;
  evictedValue = 0
}

#define SELF writers[writer]

inline start_copy(writer) {
  SELF.status == 0 && catalog.generation < MAX_GENERATION ->
  SELF.status = COPYING;
  SELF.checkpoint.generation = catalog.generation + 1;
  SELF.checkpoint.startPosition = position;
  SELF.checkpoint.value = catalog.value
}

/* A delta has no record of an evicted partition, so the older layers decide. */
inline copy_key(writer) {
#ifdef MUTANT_RULE_11_COPY_WITHOUT_DEFERRED_WRITE
  SELF.status == COPYING ->
#else
  SELF.status == COPYING && (writer > 0 || firstDeferredPosition > SELF.checkpoint.startPosition) ->
#endif
  SELF.checkpoint.value = (writer == 0 && isEvicted -> SELF.checkpoint.value : values[position]);
  SELF.status = PUBLISHING
}

inline release_manifest(writer) {
  SELF.status == PUBLISHING && SELF.checkpoint.generation > catalog.generation ->
  catalog.generation = SELF.checkpoint.generation;
  catalog.startPosition = SELF.checkpoint.startPosition;
  catalog.value = SELF.checkpoint.value;
  manifestPosition = position;
  isSomeVersion = false;
  for (loopIndex : catalog.startPosition .. manifestPosition) {
    isSomeVersion = isSomeVersion || values[loopIndex] == catalog.value
  }
  CHECK(promise1_durability, isSomeVersion);
  baseStartPosition =
    (isEvicted && firstDeferredPosition > manifestPosition -> catalog.startPosition : baseStartPosition);
#ifdef MUTANT_RULE_11_BASE_INCLUDES_DEFERRED_WRITE
  baseValue = (isEvicted && firstDeferredPosition > catalog.startPosition -> catalog.value : baseValue)
#else
  baseValue = (isEvicted && firstDeferredPosition > manifestPosition -> catalog.value : baseValue)
#endif
}

inline stop_writer(writer) {
  SELF.status != 0 ->
  SELF.status = 0;
  SELF.checkpoint.generation = 0;
  SELF.checkpoint.startPosition = 0;
  SELF.checkpoint.value = 0
}

active proctype Shard() {
end:
  do
  ANY(2, write_key)
  ANY(1, evict_partition)
  ANY(1, load_partition)
  ANY(1, load_from_newest_files)
  ANY(WRITER_COUNT, start_copy)
  ANY(WRITER_COUNT, copy_key)
  ANY(WRITER_COUNT, release_manifest)
  ANY(WRITER_COUNT, stop_writer)
  od
}
