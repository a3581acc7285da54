/*
 * Rule 11: the order of the manifests of a generation, for one slice. Writers of the tables and of
 * the slice start at any offset, so they lag and take over from each other, and their manifests can
 * be late or repeated. A slice that starts before the manifest of its tables is early. Storage
 * nodes delete every unlisted upload that starts below minUploadOffset (rule 17).
 */
#include "promises.pml"
#include "choice.pml"

#define WRITER_COUNT 2
#define MAX_OFFSET 5
#define OFFSET_COUNT 5 /* at which a file can start and still get a manifest */

hidden byte full_checkpoint_extends_no_layer;

/* CheckpointCatalog after each offset. */
typedef Catalog {
  byte tableGeneration;
  byte tableStartOffset;
  bool isFull;
  byte sliceGeneration
}

Catalog catalogs[MAX_OFFSET + 1];
byte lastOffset, minUploadOffset;

#define NEWEST catalogs[lastOffset]
#define IS_COMPLETE(offset) (catalogs[offset].sliceGeneration >= catalogs[offset].tableGeneration)

mtype = { EARLY, PUBLISHING };

typedef Writer {
  mtype status; /* 0: idle */
  byte generation;
  byte startOffset;
  byte appliedOffset; /* only while EARLY */
  bool isFull
}

Writer tableWriters[WRITER_COUNT], sliceWriters[WRITER_COUNT];

#define TABLES tableWriters[writer]
#define SLICE sliceWriters[writer]

inline append_entry() {
  lastOffset < MAX_OFFSET ->
  lastOffset++;
  NEWEST.tableGeneration = catalogs[lastOffset - 1].tableGeneration;
  NEWEST.tableStartOffset = catalogs[lastOffset - 1].tableStartOffset;
  NEWEST.isFull = catalogs[lastOffset - 1].isFull;
  NEWEST.sliceGeneration = catalogs[lastOffset - 1].sliceGeneration
}

inline reset_writer(someWriter) {
  someWriter.status = 0;
  someWriter.generation = 0;
  someWriter.startOffset = 0;
  someWriter.appliedOffset = 0;
  someWriter.isFull = false
}

/* CheckpointScheduler.startTables */
inline start_tables(writer, offset, isFullCheckpoint) {
  TABLES.status == 0 && offset <= lastOffset && IS_COMPLETE(offset) ->
  TABLES.status = PUBLISHING;
  TABLES.generation = catalogs[offset].tableGeneration + 1;
  TABLES.startOffset = offset;
  TABLES.isFull = isFullCheckpoint
}

inline start_delta_tables(writer, offset) { start_tables(writer, offset, false) }
inline start_full_tables(writer, offset) { start_tables(writer, offset, true) }

/* CheckpointScheduler.startSlice. It writes a delta, the worse case, wherever it may. */
inline start_slice(writer, offset) {
  SLICE.status == 0 && offset <= lastOffset ->
  SLICE.startOffset = offset;
  if
  :: IS_COMPLETE(offset) ->
#ifdef MUTANT_RULE_11_EARLY_SLICE_IS_PUBLISHED
    SLICE.status = PUBLISHING;
#else
    SLICE.status = EARLY;
    SLICE.appliedOffset = offset;
#endif
    SLICE.generation = catalogs[offset].tableGeneration + 1
  :: else ->
    SLICE.status = PUBLISHING;
    SLICE.generation = catalogs[offset].tableGeneration;
    SLICE.isFull = catalogs[offset].isFull
  fi
}

/* CheckpointScheduler.handleNewTables */
inline replay_entry(writer) {
  SLICE.status == EARLY && SLICE.appliedOffset < lastOffset ->
  SLICE.appliedOffset++;
  if
  :: catalogs[SLICE.appliedOffset].tableGeneration < SLICE.generation
  :: else ->
    if
#ifndef MUTANT_RULE_11_EARLY_SLICE_OF_FULL_TABLES
    :: catalogs[SLICE.appliedOffset].isFull -> reset_writer(SLICE)
#endif
#ifndef MUTANT_RULE_11_EARLY_SLICE_PRECEDES_TABLES
    :: SLICE.startOffset < catalogs[SLICE.appliedOffset].tableStartOffset -> reset_writer(SLICE)
#endif
    :: else -> SLICE.status = PUBLISHING; SLICE.appliedOffset = 0
    fi
  fi
}

/* The winning file has not been deleted. Then CheckpointCatalog.getLiveFiles. */
inline accept_file(someWriter) {
  CHECK(promise1_durability, someWriter.startOffset >= minUploadOffset);
  minUploadOffset = (IS_COMPLETE(lastOffset) -> lastOffset : NEWEST.tableStartOffset)
}

inline release_tables(writer) {
  TABLES.status == PUBLISHING && lastOffset < MAX_OFFSET ->
  append_entry();
  if
  :: TABLES.generation > NEWEST.tableGeneration ->
    NEWEST.tableGeneration = TABLES.generation;
    NEWEST.tableStartOffset = TABLES.startOffset;
    NEWEST.isFull = TABLES.isFull;
    accept_file(TABLES)
  :: else
  fi
}

inline release_slice(writer) {
  SLICE.status == PUBLISHING && lastOffset < MAX_OFFSET ->
  append_entry();
  if
  :: SLICE.generation > NEWEST.sliceGeneration ->
    NEWEST.sliceGeneration = SLICE.generation;
    accept_file(SLICE);
    CHECK(full_checkpoint_extends_no_layer,
          SLICE.isFull || !NEWEST.isFull || SLICE.generation > NEWEST.tableGeneration);
    REACH(WITNESS_EARLY_SLICE_WINS, SLICE.generation == 2 && IS_COMPLETE(SLICE.startOffset))
  :: else
  fi
}

inline stop_table_writer(writer) {
  TABLES.status != 0 -> reset_writer(TABLES)
}

inline stop_slice_writer(writer) {
  SLICE.status != 0 -> reset_writer(SLICE)
}

active proctype Cluster() {
end:
  do
  STEP(append_entry())
  ANY_PAIR(WRITER_COUNT, OFFSET_COUNT, start_delta_tables)
  ANY_PAIR(WRITER_COUNT, OFFSET_COUNT, start_full_tables)
  ANY_PAIR(WRITER_COUNT, OFFSET_COUNT, start_slice)
  ANY(WRITER_COUNT, replay_entry)
  ANY(WRITER_COUNT, release_tables)
  ANY(WRITER_COUNT, release_slice)
  ANY(WRITER_COUNT, stop_table_writer)
  ANY(WRITER_COUNT, stop_slice_writer)
  od
}
