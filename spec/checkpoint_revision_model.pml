/*
 * Rule 11: the revisions of one slice, while another shard has yet to complete the generation.
 * Writers start at any offset, so they lag, and their manifests can be late or repeated. Storage
 * nodes delete every unlisted upload that starts below minUploadOffset (rule 17).
 */
#include "promises.pml"
#include "choice.pml"

#define WRITER_COUNT 2
#define MAX_OFFSET 5
#define OFFSET_COUNT 5 /* at which a file can start and still get a manifest */

/* CheckpointCatalog after each offset. At 0, the slice has revision 0 of the generation. */
typedef Catalog {
  byte revision;
  bool hasOldLayer; /* from an earlier generation, and so below minUploadOffset */
  bool isComplete
}

Catalog catalogs[MAX_OFFSET + 1];
byte lastOffset, minUploadOffset;

#define NEWEST catalogs[lastOffset]

typedef Writer {
  byte revision; /* 0: idle */
  byte startOffset;
  bool hasOldLayer
}

Writer writers[WRITER_COUNT];

#define SELF writers[writer]

inline append_entry() {
  lastOffset < MAX_OFFSET ->
  lastOffset++;
  NEWEST.revision = catalogs[lastOffset - 1].revision;
  NEWEST.hasOldLayer = catalogs[lastOffset - 1].hasOldLayer;
  NEWEST.isComplete = catalogs[lastOffset - 1].isComplete
}

inline complete_generation() {
  lastOffset < MAX_OFFSET && !NEWEST.isComplete ->
  append_entry();
  NEWEST.isComplete = true;
  minUploadOffset = lastOffset
}

/* CheckpointCatalog.selectRound */
inline start_revision(writer, offset, isDelta) {
  SELF.revision == 0 && offset <= lastOffset && !catalogs[offset].isComplete ->
  SELF.startOffset = offset;
  SELF.hasOldLayer = isDelta && catalogs[offset].hasOldLayer;
#ifdef MUTANT_RULE_11_REVISION_SKIPS_NUMBER
  SELF.revision = catalogs[offset].revision + 1 + writer
#else
  SELF.revision = catalogs[offset].revision + 1
#endif
}

inline start_delta(writer, offset) { start_revision(writer, offset, true) }
inline start_rewrite(writer, offset) { start_revision(writer, offset, false) }

/* CheckpointCatalog.addManifest. No file of the winner has been deleted. */
inline release_revision(writer) {
  SELF.revision != 0 && lastOffset < MAX_OFFSET ->
  append_entry();
  if
#ifdef MUTANT_RULE_11_LATE_REVISION_COUNTS
  :: SELF.revision > NEWEST.revision ->
#else
  :: SELF.revision > NEWEST.revision && !NEWEST.isComplete ->
#endif
    CHECK(promise1_durability,
          SELF.startOffset >= minUploadOffset && (NEWEST.hasOldLayer || !SELF.hasOldLayer));
    NEWEST.revision = SELF.revision;
    NEWEST.hasOldLayer = SELF.hasOldLayer;
    REACH(WITNESS_REVISION_EXTENDS_REVISION, SELF.revision == 2 && SELF.hasOldLayer)
  :: else
  fi
}

inline stop_writer(writer) {
  SELF.revision != 0 ->
  SELF.revision = 0;
  SELF.startOffset = 0;
  SELF.hasOldLayer = false
}

active proctype Cluster() {
  catalogs[0].hasOldLayer = true;
end:
  do
  STEP(append_entry())
  STEP(complete_generation())
  ANY_PAIR(WRITER_COUNT, OFFSET_COUNT, start_delta)
  ANY_PAIR(WRITER_COUNT, OFFSET_COUNT, start_rewrite)
  ANY(WRITER_COUNT, release_revision)
  ANY(WRITER_COUNT, stop_writer)
  od
}
