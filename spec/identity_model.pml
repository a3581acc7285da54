/*
 * Rule 15, with f = 1: a cluster has been created anew, and a paused reader, one layout node's disk
 * and one storage node's disk of the former log return. A storage node can also start empty, and a
 * directory can lack its log id, as one of version 0.2.0 does. The storage node is a spare, and the
 * replicas that adopt its trim offset are one variable.
 */
#include "promises.pml"
#include "choice.pml"

#define TOLERANCE 1
#define LAYOUT_NODE_COUNT 3
#define NO_LOG 0
#define FORMER 1
#define CURRENT 2

hidden byte single_history;       /* no node of the current log uses a layout of the former one */
hidden byte only_former_disk_exits;
hidden byte leaves_former_log_once;

#ifdef MUTANT_RULE_15_MESSAGE_WITHOUT_ID
#define IS_DELIVERED(senderId, receiverId) true
#else
#define IS_DELIVERED(senderId, receiverId) ((senderId) == (receiverId))
#endif

/* Each of these names the log that has produced the value, which no node can see. */
byte layoutLog[LAYOUT_NODE_COUNT] = CURRENT;
byte replicaTrimLog = CURRENT;
byte spareTrimLog, spareEntryLog;
bool hasFormerDirectory;
bool areEntriesUnreadable, isStateUnreadable; /* read errors, which can end at any time */

byte layoutNodeId[LAYOUT_NODE_COUNT] = CURRENT;
byte formerLayoutDiskCount;

byte clientLog = FORMER;
byte newClientLog;
byte emptyLayoutNodeId; /* a spare that has started empty, and that no layout has named */

byte disklessId, abandonedId;
bool hasLeftFormerLog; /* used only by the properties */

byte storedId;   /* the spare's owner file */
bool isMarkedEmpty; /* its owner file exists, and names no log */
bool isLoaded;
byte processId;
byte answers[LAYOUT_NODE_COUNT];

#define COUNT_ANSWERS(id) ((answers[0] == (id)) + (answers[1] == (id)) + (answers[2] == (id)))
#define COUNT_IDS(id) ((layoutNodeId[0] == (id)) + (layoutNodeId[1] == (id)) + (layoutNodeId[2] == (id)))
#define IS_SPARE_OPEN (storedId != NO_LOG)

inline restart_spare() {
  processId = storedId;
  isLoaded = IS_SPARE_OPEN;
  answers[0] = NO_LOG; answers[1] = NO_LOG; answers[2] = NO_LOG
}

inline mount_directory(log, id) {
  hasFormerDirectory = (log == FORMER);
  spareTrimLog = log;
  spareEntryLog = log;
  storedId = id;
  isMarkedEmpty = false;
  restart_spare()
}

inline mount_former_layout_disk(node) {
  formerLayoutDiskCount < TOLERANCE ->
  formerLayoutDiskCount++;
  layoutLog[node] = FORMER;
  layoutNodeId[node] = FORMER
}

/* The former log has reached the higher epoch. */
inline send_layout(sender, receiver) {
  layoutLog[receiver] == CURRENT && IS_DELIVERED(layoutNodeId[sender], layoutNodeId[receiver]) ->
  CHECK(single_history, layoutLog[sender] == CURRENT)
}

inline answer_spare(node) {
  answers[node] = layoutNodeId[node]
}

inline join_log(index) {
#ifdef MUTANT_RULE_15_FIRST_ANSWER_BINDS
  isLoaded && processId == NO_LOG && COUNT_ANSWERS(FORMER + index) > 0 ->
#else
  isLoaded && processId == NO_LOG && COUNT_ANSWERS(FORMER + index) > TOLERANCE ->
#endif
  processId = FORMER + index
}

/* The operator empties the directory. */
inline exit_spare() {
  CHECK(only_former_disk_exits, hasFormerDirectory);
  mount_directory(NO_LOG, NO_LOG)
}

inline leave_log() {
#ifdef MUTANT_RULE_15_ONE_CONFLICT_STOPS
  processId != NO_LOG && COUNT_ANSWERS(FORMER + CURRENT - processId) > 0 ->
#else
  processId != NO_LOG && COUNT_ANSWERS(FORMER + CURRENT - processId) > TOLERANCE ->
#endif
  exit_spare()
}

#if defined(MUTANT_RULE_15_UNREADABLE_ENTRIES_ARE_MISSING)
#define MAY_HIDE_LOG (isStateUnreadable && !isMarkedEmpty)
#elif defined(MUTANT_RULE_15_UNREADABLE_STATE_IS_MISSING)
#define MAY_HIDE_LOG (areEntriesUnreadable && !isMarkedEmpty)
#elif defined(MUTANT_RULE_15_NEW_DIRECTORY_NOT_MARKED)
#define MAY_HIDE_LOG (areEntriesUnreadable || isStateUnreadable)
#else
#define MAY_HIDE_LOG ((areEntriesUnreadable || isStateUnreadable) && !isMarkedEmpty)
#endif

#ifdef MUTANT_RULE_15_DIRECTORY_WITHOUT_ID_JOINS
#define SHOWS_LOG false
#else
#define SHOWS_LOG ((spareEntryLog != NO_LOG && !areEntriesUnreadable) || (spareTrimLog != NO_LOG && !isStateUnreadable))
#endif

/* A refused directory stays unused until the next start. */
inline load_directory_without_id() {
  !isLoaded ->
  isLoaded = !SHOWS_LOG && !MAY_HIDE_LOG;
  CHECK(only_former_disk_exits, isLoaded || !isMarkedEmpty || spareEntryLog != NO_LOG || spareTrimLog != NO_LOG);
  isMarkedEmpty = isLoaded
}

inline store_log_id() {
  !IS_SPARE_OPEN && processId != NO_LOG ->
  storedId = processId;
  isMarkedEmpty = false
}

inline set_read_errors(entries, state) {
  areEntriesUnreadable = entries;
  isStateUnreadable = state
}

inline lose_files(entries, state) {
  spareEntryLog = (entries -> NO_LOG : spareEntryLog);
  spareTrimLog = (state -> NO_LOG : spareTrimLog)
}

inline trim_replicas(senderId, trimLog) {
  trimLog != NO_LOG && IS_DELIVERED(senderId, CURRENT) ->
  replicaTrimLog = trimLog;
  CHECK(promise1_durability, replicaTrimLog == CURRENT)
}

inline spread_spare_trim() {
  trim_replicas(storedId, spareTrimLog)
}

inline serve_spare_entry() {
  IS_SPARE_OPEN && spareEntryLog != NO_LOG && IS_DELIVERED(processId, CURRENT) ->
  CHECK(promise4_write_once, spareEntryLog == CURRENT)
}

/* One answer suffices, because the node may be needed to repair a group of which one is left. */
inline join_as_layout_node(node) {
  emptyLayoutNodeId == NO_LOG ->
  emptyLayoutNodeId = layoutNodeId[node]
}

inline leave_as_layout_node() {
  emptyLayoutNodeId != NO_LOG && COUNT_IDS(FORMER + CURRENT - emptyLayoutNodeId) > TOLERANCE ->
#ifdef MUTANT_RULE_15_EMPTY_NODE_STAYS_BOUND
  CHECK(only_former_disk_exits, false);
#endif
  emptyLayoutNodeId = FORMER + CURRENT - emptyLayoutNodeId
}

/* A gateway or reader. Former layout nodes have restarted, so no layout names them, however many they are. */
inline join_without_disk(index, isNamed) {
  disklessId == NO_LOG && (!isNamed || FORMER + index == CURRENT) &&
  (isNamed || FORMER + index != abandonedId) ->
  CHECK(leaves_former_log_once, FORMER + index == CURRENT || !hasLeftFormerLog);
  disklessId = FORMER + index
}

/* A named server of the current log is among f+1 that answer. */
inline leave_without_disk() {
  disklessId == FORMER ->
#ifndef MUTANT_RULE_15_ABANDONED_LOG_FORGOTTEN
  abandonedId = disklessId;
#endif
  hasLeftFormerLog = true;
  disklessId = NO_LOG
}

/* A gateway that has just resumed is not stalled, but only the current log's replicas confirm a barrier. */
inline invite_client(index) {
#ifndef MUTANT_RULE_15_INVITATION_WITHOUT_BARRIER
  FORMER + index == CURRENT ->
#endif
  CHECK(promise3_consistent_prefix, clientLog == FORMER || FORMER + index == CURRENT);
  clientLog = FORMER + index
}

/* A stale read or a feed, which the paused gateway and reader could answer by themselves. */
inline serve_first_read(index) {
#ifndef MUTANT_RULE_15_FIRST_READ_WITHOUT_BARRIER
  FORMER + index == CURRENT ->
#endif
  newClientLog = FORMER + index;
  CHECK(promise3_consistent_prefix, newClientLog == CURRENT)
}

active proctype cluster() {
  do
  STEP(restart_spare())
  STEP(mount_directory(NO_LOG, NO_LOG))
  STEP(mount_directory(CURRENT, CURRENT))
  STEP(mount_directory(CURRENT, NO_LOG))
  STEP(mount_directory(FORMER, NO_LOG))
  STEP(trim_replicas(FORMER, FORMER)) /* the paused reader resumes */
  ANY(2, invite_client)
  ANY(2, serve_first_read)
  STEP(mount_directory(FORMER, FORMER))
  ANY(LAYOUT_NODE_COUNT, mount_former_layout_disk)
  ANY_PAIR(LAYOUT_NODE_COUNT, LAYOUT_NODE_COUNT, send_layout)
  ANY(LAYOUT_NODE_COUNT, answer_spare)
  ANY(2, join_log)
  STEP(leave_log())
  ANY(LAYOUT_NODE_COUNT, join_as_layout_node)
  STEP(leave_as_layout_node())
#ifdef WITH_DISKLESS_NODE
  ANY_PAIR(2, 2, join_without_disk)
  STEP(leave_without_disk())
#endif
  STEP(load_directory_without_id())
  STEP(store_log_id())
  ANY_PAIR(2, 2, set_read_errors)
  ANY_PAIR(2, 2, lose_files)
  STEP(spread_spare_trim())
  STEP(serve_spare_entry())
  od
}
