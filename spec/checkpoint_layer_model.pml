/*
 * Rule 11: the layers of one bucket, which has one key. Two writers copy it at their own pace, as a
 * delta above the layers that they know or as a full copy, and their manifests can be late or
 * repeated. Storage nodes delete a file as soon as the catalog drops it. checkpoint_model.pml shows
 * how a restore continues from a slice; this model shows that the layers are such a slice.
 */
#include "promises.pml"
#include "choice.pml"

#define WRITER_COUNT 2
#define MAX_POSITION 3
#define FILE_COUNT 3

#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) & BIT(index)) != 0)
#define ABSENT 0
#define NO_RECORD 255 /* a delta that has neither a record nor a tombstone */

/* The key's value at each position: the position of its last put, or ABSENT after a delete. */
byte position;
byte values[MAX_POSITION + 1];

typedef Manifest {
  byte generation;
  byte startPosition;
  byte layers /* a set of files, of which higher indexes are newer */
}

Manifest catalog;
byte manifestPosition;
byte fileCount, fileValues[FILE_COUNT], deletedFiles;

mtype = { COPYING, PUBLISHING };

typedef Writer {
  mtype status; /* 0: idle */
  byte sincePosition; /* a delta holds the writes above it */
  Manifest manifest
}

Writer writers[WRITER_COUNT];
hidden byte loopIndex, restoredValue, isSomeVersion;

/* The layers give a value that the key had from their start to their manifest. */
inline check_layers() {
  restoredValue = ABSENT;
  for (loopIndex : 0 .. FILE_COUNT - 1) {
    restoredValue = (HAS(catalog.layers, loopIndex) && fileValues[loopIndex] != NO_RECORD ->
                     fileValues[loopIndex] : restoredValue)
  }
  isSomeVersion = false;
  for (loopIndex : catalog.startPosition .. manifestPosition) {
    isSomeVersion = isSomeVersion || values[loopIndex] == restoredValue
  }
  CHECK(promise1_durability, (catalog.layers & deletedFiles) == 0);
  CHECK(promise3_consistent_prefix, isSomeVersion)
}

inline write_key(isPut) {
  position < MAX_POSITION ->
  position++;
  values[position] = (isPut -> position : ABSENT)
}

#define SELF writers[writer]

inline start_copy(writer, isDelta) {
  SELF.status == 0 && fileCount < FILE_COUNT ->
  SELF.status = COPYING;
  SELF.manifest.generation = catalog.generation + 1;
  SELF.manifest.startPosition = position;
  SELF.manifest.layers = (isDelta -> catalog.layers : 0);
#ifdef MUTANT_RULE_11_DELTA_FROM_MANIFEST
  SELF.sincePosition = (isDelta -> manifestPosition : 0)
#else
  SELF.sincePosition = (isDelta -> catalog.startPosition : 0)
#endif
}

inline copy_key(writer) {
  SELF.status == COPYING && fileCount < FILE_COUNT ->
#ifdef MUTANT_RULE_11_DELTA_WITHOUT_TOMBSTONE
  fileValues[fileCount] = (position > SELF.sincePosition && values[position] != ABSENT -> values[position] : NO_RECORD);
#else
  fileValues[fileCount] = (position > SELF.sincePosition -> values[position] : NO_RECORD);
#endif
  SELF.manifest.layers = SELF.manifest.layers | BIT(fileCount);
  fileCount++;
  SELF.sincePosition = 0;
  SELF.status = PUBLISHING
}

/* The first manifest of the highest generation wins. */
inline release_manifest(writer) {
#ifdef MUTANT_RULE_11_LATER_MANIFEST_WINS
  SELF.status == PUBLISHING && SELF.manifest.generation >= catalog.generation ->
#else
  SELF.status == PUBLISHING && SELF.manifest.generation > catalog.generation ->
#endif
  deletedFiles = deletedFiles | (catalog.layers & ~SELF.manifest.layers);
  catalog.generation = SELF.manifest.generation;
  catalog.startPosition = SELF.manifest.startPosition;
  catalog.layers = SELF.manifest.layers;
  manifestPosition = position;
  check_layers()
}

inline stop_writer(writer) {
  SELF.status != 0 ->
  SELF.status = 0;
  SELF.sincePosition = 0;
  SELF.manifest.generation = 0;
  SELF.manifest.startPosition = 0;
  SELF.manifest.layers = 0
}

active proctype Shard() {
end:
  do
  ANY(2, write_key)
  ANY_PAIR(WRITER_COUNT, 2, start_copy)
  ANY(WRITER_COUNT, copy_key)
  ANY(WRITER_COUNT, release_manifest)
  ANY(WRITER_COUNT, stop_writer)
  od
}
