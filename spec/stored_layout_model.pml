/*
 * Rule 15 at an upgrade: f+1 servers confirm their stored layout, and know an earlier one of a full
 * group that shares no server's disk with it. They join, and so replace that layout, only if both
 * name one incarnation of a replica. Either layout can be of a log before the cluster was created anew.
 */
#include "promises.pml"
#include "choice.pml"

#define MAX_EPOCH 3
#define MAX_INCARNATION 3
#define REPLICA 0
#define SEQUENCER 1
#define STORED 0
#define KNOWN 1

#ifdef MUTANT_RULE_15_SHARED_SEQUENCER_ADMITS
#define COMPARED_ROLE SEQUENCER
#else
#define COMPARED_ROLE REPLICA
#endif

hidden byte single_history; /* no layout replaces one of another log */

typedef Layout { byte log; byte epoch; byte incarnations[2] };

Layout running;
Layout disks[2];
bool hasReplicaSealed;

inline restart_node(role) {
  running.incarnations[role] < MAX_INCARNATION ->
  running.incarnations[role]++
}

/* A running replica keeps its seal in memory, whatever happens to its files. */
inline empty_replica() {
  restart_node(REPLICA);
  hasReplicaSealed = false
}

/* A bootstrap is refused beside a replica that holds a log. A sequencer need not restart. */
inline create_log() {
  running.log == 0 && !hasReplicaSealed ->
  running.log++;
  running.epoch = 0
}

/* The servers of `index` store the layout, unless it is 2. */
inline decide_layout(index) {
  running.epoch < MAX_EPOCH ->
  running.epoch++;
  hasReplicaSealed = true;
  if
  :: index < 2 ->
    disks[index % 2].log = running.log;
    disks[index % 2].epoch = running.epoch;
    disks[index % 2].incarnations[REPLICA] = running.incarnations[REPLICA];
    disks[index % 2].incarnations[SEQUENCER] = running.incarnations[SEQUENCER]
  :: else
  fi
}

inline admit_stored_layout() {
#ifndef MUTANT_RULE_15_LATER_LAYOUT_ADMITS
  disks[STORED].incarnations[COMPARED_ROLE] == disks[KNOWN].incarnations[COMPARED_ROLE] &&
#endif
  0 < disks[KNOWN].epoch && disks[KNOWN].epoch < disks[STORED].epoch ->
  CHECK(single_history, disks[STORED].log == disks[KNOWN].log)
}

active proctype cluster() {
  do
  ANY(2, restart_node)
  STEP(empty_replica())
  STEP(create_log())
  ANY(3, decide_layout)
  STEP(admit_stored_layout())
  STEP(skip)
  od
}
