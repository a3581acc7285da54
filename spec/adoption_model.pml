/*
 * Rule 15: `upgrade adopt` on three storage directories without a log id. The newest layout has
 * epoch 2 and names the first as a replica. The others are spares, and one directory can be of a
 * former log. Each entry of the current log has a readable copy, but no replica need have one.
 * The layouts and the order of the writes are left to the simulator.
 */
#include "promises.pml"

#define DIRECTORY_COUNT 3
#define REPLICA 0
#define SEALED_OFFSET 0 /* an offset of epoch 1 that the layout lists as an entry */
#define EMPTY_OFFSET 1  /* another one, whose entry has no record and is equal in both logs */
#define OPEN_OFFSET 2   /* of epoch 2; the current log need not have written it */
#define OFFSET_COUNT 3

hidden byte only_former_disk_is_refused;

typedef Directory {
  bool isFormer; /* no step of the command reads this */
  bool hasEntry[OFFSET_COUNT];
  bool hasTrim;
  bool hasReadError
}

Directory directories[DIRECTORY_COUNT];

#define READS(index, offset) (directories[index].hasEntry[offset] && !directories[index].hasReadError)
#define IS_SAME_LOG(first, second) (directories[first].isFormer == directories[second].isFormer)
#define BOTH_READ(first, second, offset) (READS(first, offset) && READS(second, offset))
#define OVERLAP(first, second) (BOTH_READ(first, second, SEALED_OFFSET) || BOTH_READ(first, second, OPEN_OFFSET))
#define DIFFER(first, second) (OVERLAP(first, second) && !IS_SAME_LOG(first, second))
#define IS_REPLICA_NAMED (!directories[REPLICA].isFormer)
#define HAS_CURRENT_COPY(index) (!directories[index].isFormer && READS(index, SEALED_OFFSET))

#ifdef MUTANT_RULE_15_EMPTY_ENTRY_PROVES_LOG
#define SHARES_ENTRY(index) (BOTH_READ(index, REPLICA, EMPTY_OFFSET) || (OVERLAP(index, REPLICA) && IS_SAME_LOG(index, REPLICA)))
#else
#define SHARES_ENTRY(index) (OVERLAP(index, REPLICA) && IS_SAME_LOG(index, REPLICA))
#endif
#define IS_PROVEN(index) (IS_REPLICA_NAMED && (index == REPLICA || SHARES_ENTRY(index)))

inline choose_flag(flag) {
  if
  :: flag = false
  :: flag = true
  fi
}

inline choose_directory(index) {
  directories[index].isFormer = (index == formerIndex);
  choose_flag(directories[index].hasEntry[SEALED_OFFSET]);
  choose_flag(directories[index].hasEntry[EMPTY_OFFSET]);
  choose_flag(directories[index].hasEntry[OPEN_OFFSET]);
  choose_flag(directories[index].hasTrim);
  choose_flag(directories[index].hasReadError);
  /* A spare gets an entry of the open epoch only as a copy. */
  hasFault = hasFault || directories[index].isFormer || directories[index].hasReadError ||
      (directories[index].hasEntry[OPEN_OFFSET] && !directories[REPLICA].hasEntry[OPEN_OFFSET])
}

inline check_directory(index) {
#ifdef MUTANT_RULE_15_ONLY_REPLICAS_COMPARED
  isRefused = isRefused || DIFFER(index, REPLICA);
#else
  isRefused = isRefused || DIFFER(index, 0) || DIFFER(index, 1) || DIFFER(index, 2);
#endif
#ifndef MUTANT_RULE_15_OPEN_EPOCH_WITHOUT_PROOF
  isRefused = isRefused || (!IS_PROVEN(index) && READS(index, OPEN_OFFSET));
#endif
#ifndef MUTANT_RULE_15_READ_ERROR_IGNORED
  isRefused = isRefused || (!IS_PROVEN(index) && directories[index].hasReadError);
#endif
#ifdef MUTANT_RULE_15_SPARE_NEEDS_PROOF
  isRefused = isRefused || !IS_PROVEN(index)
#else
  isRefused = isRefused || (!IS_PROVEN(index) && index == REPLICA)
#endif
}

inline adopt_directory(index) {
#ifndef MUTANT_RULE_15_UNPROVEN_TRIM_KEPT
  directories[index].hasTrim = directories[index].hasTrim && IS_PROVEN(index);
#endif
  skip
}

/* The read errors have ended, and other nodes take entries and the trim offset from any node. */
inline start_node(index) {
  CHECK(promise1_durability, !(directories[index].isFormer && directories[index].hasTrim));
  CHECK(promise4_write_once, !(directories[index].isFormer &&
      (directories[index].hasEntry[SEALED_OFFSET] || directories[index].hasEntry[OPEN_OFFSET])))
}

active proctype upgrade() {
  byte formerIndex, node;
  bool hasFault, isRefused;
  atomic {
    select (formerIndex : 0 .. DIRECTORY_COUNT);
    for (node : 0 .. DIRECTORY_COUNT - 1) { choose_directory(node) };
    for (node : 0 .. DIRECTORY_COUNT - 1) { check_directory(node) }
  };
  CHECK(only_former_disk_is_refused, hasFault || !isRefused);
  if
  :: !isRefused && (HAS_CURRENT_COPY(0) || HAS_CURRENT_COPY(1) || HAS_CURRENT_COPY(2)
#ifdef WITH_ALL_COPIES_LOST
      || true
#endif
      ) ->
    atomic { for (node : 0 .. DIRECTORY_COUNT - 1) { adopt_directory(node); start_node(node) } }
  :: else
  fi
}
