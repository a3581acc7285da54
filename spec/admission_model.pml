/*
 * Rule 15, with f = 1: DirectoryAdmission compares the entries of a directory without a log id,
 * which is of the current log or a former one, with those of two replicas. Nothing else proves its
 * log, and the log has passed its epochs. Replicas repair and trim meanwhile, and need not reply.
 * The node is itself a replica of the layout, except WITH_FORMER_MEMBER.
 */
#include "promises.pml"
#include "choice.pml"

#define OFFSET_COUNT 3
#define SAMPLE_COUNT 2
#define REPLICA_COUNT 2
#define BIT(offset) (1 << (offset))
#define BELOW(offset) (BIT(offset) - 1)
#define ALL_OFFSETS BELOW(OFFSET_COUNT)

hidden byte no_needless_wait; /* one replica with all entries suffices for an admission */

mtype = { STOPPED, SAMPLING, COMPARING, ADMITTED, REFUSED };
mtype phase = STOPPED;

/* Sets of offsets. An entry without records is equal in both logs, and any other differs. */
byte logRecords;
byte diskEntries, diskRecords;
byte replicaEntries[REPLICA_COUNT];
byte indexedEntries; /* UnopenedStorage.index */
byte pendingReads[REPLICA_COUNT];
byte confirmedEntries; /* used only by the properties */

bool isFormerDisk;
byte trimOffset;
byte reportedTrimOffset;
byte firstSample;
bool hasSamples, hasReadError;

#define DIFFERENT_ENTRIES (isFormerDisk -> diskEntries & (diskRecords | logRecords) : 0)

/* Offset OFFSET_COUNT has no entry, and so stands for reads without an error. */
inline start_process(unreadableOffset) {
  phase != ADMITTED && phase != REFUSED ->
  indexedEntries = diskEntries & ~BIT(unreadableOffset);
  hasReadError = (indexedEntries != diskEntries);
  firstSample = OFFSET_COUNT;
  pendingReads[0] = 0; pendingReads[1] = 0;
  confirmedEntries = 0; reportedTrimOffset = 0; hasSamples = false;
  phase = SAMPLING
}

inline read_samples(unreadableOffset) {
  phase == SAMPLING ->
  index = firstSample;
  do
  :: index > 0 && sampleCount < SAMPLE_COUNT ->
    index--;
    if
    :: indexedEntries & BIT(index) -> samples = samples | BIT(index); sampleCount++; firstSample = index
    :: else
    fi
  :: else -> break
  od;
  hasSamples = (samples != 0);
  hasReadError = hasReadError || (samples & BIT(unreadableOffset)) != 0;
  pendingReads[0] = samples & ~BIT(unreadableOffset);
  pendingReads[1] = pendingReads[0];
  index = 0; samples = 0; sampleCount = 0;
  phase = COMPARING
}

/* From now on any node can fetch any of its untrimmed entries, also those that were unreadable. */
inline admit_directory() {
  phase = ADMITTED;
  CHECK(promise4_write_once, (DIFFERENT_ENTRIES & ~BELOW(trimOffset)) == 0)
}

inline remove_reads(offsets) {
  pendingReads[0] = pendingReads[0] & ~(offsets);
  pendingReads[1] = pendingReads[1] & ~(offsets)
}

/* EntryComparison.handleReply */
inline handle_reply(replica, offset) {
  phase == COMPARING && (pendingReads[replica] & BIT(offset)) ->
  reportedTrimOffset = trimOffset;
  remove_reads(BELOW(trimOffset));
  if
  :: !(replicaEntries[replica] & BIT(offset)) ->
#if defined(WITH_FORMER_MEMBER) || defined(MUTANT_RULE_15_ABSENCE_ADMITS_REPLICA)
    pendingReads[replica] = pendingReads[replica] & ~BIT(offset);
#endif
    skip
  :: replicaEntries[replica] & DIFFERENT_ENTRIES & BIT(offset) ->
    phase = REFUSED;
    REACH(WITNESS_REFUSAL_BEHIND_EMPTY_TAIL, firstSample == 0 && confirmedEntries == (ALL_OFFSETS & ~BIT(0)))
  :: else ->
    confirmedEntries = confirmedEntries | BIT(offset);
#ifndef MUTANT_RULE_15_EVERY_REPLICA_CONFIRMS
    remove_reads(BIT(offset));
#endif
    if
#ifdef MUTANT_RULE_15_EMPTY_ENTRY_PROVES_LOG
    :: true -> admit_directory()
#else
    :: diskRecords & BIT(offset) -> admit_directory()
#endif
    :: else -> CHECK(no_needless_wait, ((pendingReads[0] | pendingReads[1]) & confirmedEntries) == 0)
    fi
  fi
}

/* DirectoryAdmission.checkEvidence */
inline finish_comparison() {
  phase == COMPARING && pendingReads[0] == 0 && pendingReads[1] == 0 ->
  if
#ifndef MUTANT_RULE_15_ONLY_TAIL_COMPARED
  :: hasSamples && firstSample > reportedTrimOffset -> phase = SAMPLING
#endif
  :: else ->
    if
#ifndef MUTANT_RULE_15_READ_ERROR_IGNORED
    :: hasReadError
#endif
    :: else ->
      admit_directory();
      REACH(WITNESS_ADMISSION_WITHOUT_PROOF, !isFormerDisk && confirmedEntries == ALL_OFFSETS)
    fi
  fi
}

inline repair_entry(replica, offset) {
  offset >= trimOffset ->
  replicaEntries[replica] = replicaEntries[replica] | BIT(offset)
}

inline trim_log() {
  trimOffset < OFFSET_COUNT ->
  trimOffset++;
  replicaEntries[0] = replicaEntries[0] & ~BELOW(trimOffset);
  replicaEntries[1] = replicaEntries[1] & ~BELOW(trimOffset)
}

active proctype node() {
  byte index, samples, sampleCount;
  atomic {
    select (logRecords : 0 .. ALL_OFFSETS);
    select (diskEntries : 0 .. ALL_OFFSETS);
    if
    :: isFormerDisk = true; select (diskRecords : 0 .. ALL_OFFSETS)
    :: diskRecords = logRecords
    fi;
    diskRecords = diskRecords & diskEntries;
    select (samples : 0 .. ALL_OFFSETS);
    replicaEntries[0] = samples;
#ifndef WITH_UNREPAIRED_REPLICAS /* an entry's other copy is on a former member, which is not asked */
    replicaEntries[1] = ALL_OFFSETS & ~samples;
#endif
    samples = 0
  }
  do
  ANY(4, start_process)
  ANY(4, read_samples)
  ANY_PAIR(REPLICA_COUNT, OFFSET_COUNT, handle_reply)
  STEP(finish_comparison())
  ANY_PAIR(REPLICA_COUNT, OFFSET_COUNT, repair_entry)
  STEP(trim_log())
  od
}
