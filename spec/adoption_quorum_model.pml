/*
 * Rule 15: which log `upgrade adopt` selects. Each node has the layout and the storage role. The
 * current log has tolerance 1, and its group is the first nodes. One directory can be of a former
 * log, which had any group, epoch and tolerance. adoption_model.pml covers the entries.
 */
#include "promises.pml"

#define NODE_COUNT 5
#define MAX_EPOCH 3
#define TOLERANCE 1

#define NO_LOG 0
#define CURRENT 1
#define FORMER 2

hidden byte adopts_current_log;
hidden byte former_member_is_refused;
hidden byte only_former_disk_is_refused;

/* The newest layout of each log. A group is a mask of nodes. */
byte groups[3], epochs[3], tolerances[3];

/* A directory that is lost or empty has NO_LOG. One without a layout has epoch 0. */
byte logs[NODE_COUNT], storedEpochs[NODE_COUNT];
bool hasReport[NODE_COUNT], sharesEntry[NODE_COUNT];

byte node, epoch, faultCount, formerCount, chosenNode, provenCount, quorumTolerance;
bool isRefused, hasUnproven;

#define IS_NAMED(log, index) ((groups[log] >> (index)) & 1)
#define CHOSEN_LOG logs[chosenNode]
#define CHOSEN_EPOCH storedEpochs[chosenNode]
#define HOLDS_LOG(index) (hasReport[index] && logs[index] != NO_LOG)
/* Incarnations and records are random, so they prove only the log that they are of. */
#define IS_PROVEN(index) (logs[index] == CHOSEN_LOG && \
  (storedEpochs[index] == CHOSEN_EPOCH || IS_NAMED(CHOSEN_LOG, index) || sharesEntry[index]))

inline draw_logs() {
  tolerances[CURRENT] = TOLERANCE;
#ifdef WITH_SHRUNKEN_GROUP
  groups[CURRENT] = 3;
#else
  groups[CURRENT] = 7;
#endif
  select (epoch : 1 .. MAX_EPOCH);
  epochs[CURRENT] = epoch;
  select (epoch : 1 .. MAX_EPOCH);
  epochs[FORMER] = epoch;
  if
  :: tolerances[FORMER] = 1;
     if :: groups[FORMER] = 7 :: groups[FORMER] = 14 :: groups[FORMER] = 28 :: groups[FORMER] = 24 fi
  :: tolerances[FORMER] = 0;
     if :: groups[FORMER] = 1 :: groups[FORMER] = 16 fi
  fi
}

/* A spare can have an earlier layout. A member stores the newest, and so does a former directory. */
inline draw_directory() {
  if
  :: logs[node] = CURRENT;
     storedEpochs[node] = epochs[CURRENT];
     if
     :: true
     :: !IS_NAMED(CURRENT, node) ->
        storedEpochs[node]--;
        if :: sharesEntry[node] = true :: true fi
     fi
  :: !IS_NAMED(CURRENT, node)
  :: IS_NAMED(CURRENT, node) && faultCount < TOLERANCE -> faultCount++
#ifdef WITH_FORMER_QUORUM
  :: !IS_NAMED(CURRENT, node) ->
#else
  :: formerCount < TOLERANCE && (!IS_NAMED(CURRENT, node) || faultCount < TOLERANCE) ->
#endif
     faultCount = faultCount + IS_NAMED(CURRENT, node);
     formerCount++;
     logs[node] = FORMER;
     storedEpochs[node] = epochs[FORMER]
  fi;
  hasReport[node] = true;
#ifdef MUTANT_RULE_15_REPORT_MAY_BE_MISSING
  if :: hasReport[node] = false :: true fi
#endif
}

/* Of several layouts with the highest epoch, it takes any. */
inline select_newest_layout() {
  chosenNode = NODE_COUNT;
  for (node : 0 .. NODE_COUNT - 1) {
    if
    :: HOLDS_LOG(node) && storedEpochs[node] > 0 ->
       quorumTolerance =
         (tolerances[logs[node]] > quorumTolerance -> tolerances[logs[node]] : quorumTolerance);
       if
       :: chosenNode == NODE_COUNT || storedEpochs[node] >= CHOSEN_EPOCH -> chosenNode = node
       :: chosenNode < NODE_COUNT && storedEpochs[node] <= CHOSEN_EPOCH
       fi
    :: else
    fi
  }
}

inline check_directory() {
  if
  :: HOLDS_LOG(node) && IS_PROVEN(node) -> provenCount = provenCount + IS_NAMED(CHOSEN_LOG, node)
  :: HOLDS_LOG(node) && !IS_PROVEN(node) ->
     hasUnproven = true;
#ifndef MUTANT_RULE_15_UNPROVEN_MEMBER_IS_ADOPTED
     isRefused = isRefused || (IS_NAMED(CHOSEN_LOG, node) && storedEpochs[node] > 0);
#endif
     isRefused = isRefused || storedEpochs[node] >= CHOSEN_EPOCH
  :: else
  fi
}

inline check_quorum() {
#if defined(MUTANT_RULE_15_TOLERANCE_OF_NEWEST_LAYOUT)
  isRefused = isRefused || (hasUnproven && provenCount <= tolerances[CHOSEN_LOG])
#elif defined(MUTANT_RULE_15_QUORUM_OF_ALL_MEMBERS)
  isRefused = isRefused || (hasUnproven && provenCount <= 2 * quorumTolerance)
#elif defined(MUTANT_RULE_15_ADOPTION_WITHOUT_QUORUM)
  skip
#else
  isRefused = isRefused || (hasUnproven && provenCount <= quorumTolerance)
#endif
}

init {
  atomic {
    draw_logs();
    for (node : 0 .. NODE_COUNT - 1) { draw_directory() }
    select_newest_layout();
    if
    :: chosenNode == NODE_COUNT -> isRefused = true
    :: else ->
       for (node : 0 .. NODE_COUNT - 1) { check_directory() }
       check_quorum()
    fi;
    CHECK(adopts_current_log, isRefused || CHOSEN_LOG == CURRENT);
    /* A former member would vote and acknowledge for a log of which it holds nothing. */
    for (node : 0 .. NODE_COUNT - 1) {
      CHECK(former_member_is_refused, isRefused || logs[node] != FORMER || !IS_NAMED(CURRENT, node))
    }
#ifndef MUTANT_RULE_15_REPORT_MAY_BE_MISSING
    CHECK(only_former_disk_is_refused, !isRefused || formerCount > 0)
#endif
  }
}
