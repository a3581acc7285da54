/*
 * Rule 13: one call reads two holds of one partition, whose reader can be behind and whose deletes
 * can be late. No result may contain a hold that existed and was overdue when the call began. Each
 * hold is written once, before it is overdue. The reader's time can be outdated, as after a suspension, if the
 * gateway's bounds are not. Otherwise those can be outdated, and the gateway's wall clock is right.
 */
#include "promises.pml"
#include "choice.pml"

#define HOLD_COUNT 2
#define BIT(index) (1 << (index))
#define FIRST_OF(holds) ((holds) & -(holds))

hidden byte no_overdue_result;

/* Sets of holds. */
byte holdsAt[2 * HOLD_COUNT + 1]; /* by position */
byte writtenHolds;
byte overdueHolds;
byte startOverdueHolds; /* those of the call's start */

byte releasedPosition;
byte appliedPosition;
#define readerHolds holdsAt[appliedPosition]

/* ExpirySweeper.earliestDueMillis is overdue. */
bool hasOverdueRecord;
#ifdef WITH_CALL_AGE /* the bound of a read-only call whose request has been held for long */
#define awaitedHolds startOverdueHolds
#else
#define awaitedHolds overdueHolds
#endif

/* ExpirySweeper.getOverdueMillis. A request has the gateway's time, of the call's start or later. */
#ifdef WITH_SUSPENDED_READER
byte readerOverdueHolds; /* those of its last bounded round */
#ifdef MUTANT_RULE_13_REQUEST_WITHOUT_TIME
#define knownOverdueHolds readerOverdueHolds
#else
#define knownOverdueHolds (readerOverdueHolds | startOverdueHolds)
#endif
#else
#define knownOverdueHolds overdueHolds
#endif
#define WITHHOLDS(holds) \
  (hasOverdueRecord && (readerHolds & knownOverdueHolds & awaitedHolds & (holds)) != 0)

/* ClusterClock.estimatePassedMillis */
#ifdef MUTANT_RULE_13_GATEWAY_USES_OUTDATED_BOUNDS
byte gatewayOverdueHolds; /* those of its last bounded round */
#else
#define gatewayOverdueHolds overdueHolds
#endif

byte reportPosition; /* of the reader's last report to the gateway */

inline append_entry(holds) {
  holdsAt[releasedPosition + 1] = holds;
  releasedPosition++
}

inline write_hold(index) {
  !(writtenHolds & BIT(index)) ->
  writtenHolds = writtenHolds | BIT(index);
  append_entry(holdsAt[releasedPosition] | BIT(index))
}

/* Includes the reader's next round of clock readings. */
inline pass_overdue_time(index) {
  writtenHolds & ~overdueHolds & BIT(index) ->
  overdueHolds = overdueHolds | BIT(index);
  hasOverdueRecord = (readerHolds & overdueHolds) != 0
}

inline delete_hold(index) {
  holdsAt[releasedPosition] & overdueHolds & BIT(index) ->
  append_entry(holdsAt[releasedPosition] & ~BIT(index))
}

inline apply_entry() {
  appliedPosition < releasedPosition ->
  appliedPosition++;
#ifndef MUTANT_RULE_13_OVERDUE_ONLY_AFTER_ROUND
  hasOverdueRecord = hasOverdueRecord || (readerHolds & overdueHolds) != 0
#endif
}

active proctype cluster() {
  do
  ANY(HOLD_COUNT, write_hold)
  ANY(HOLD_COUNT, pass_overdue_time)
  ANY(HOLD_COUNT, delete_hold)
  STEP(apply_entry())
  STEP(reportPosition = appliedPosition)
#ifdef WITH_SUSPENDED_READER
  STEP(readerOverdueHolds = overdueHolds)
#endif
#ifdef MUTANT_RULE_13_GATEWAY_USES_OUTDATED_BOUNDS
  STEP(gatewayOverdueHolds = overdueHolds)
#endif
  od
}

inline return_holds(holds) {
  CHECK(no_overdue_result, ((holds) & startOverdueHolds) == 0)
}

/* A condition may fail if any compared snapshot had a hold that was not overdue at the start. */
inline report_comparison(holds, earlierHolds) {
  CHECK(no_overdue_result, holds == 0 || ((holds | earlierHolds) & ~startOverdueHolds) != 0)
}

inline pass_barrier() {
  snapshot = releasedPosition
}

/* OverdueReads judges by the reader's newest state, and the reply is of the fixed snapshot. */
inline read_at_snapshot(trackedHolds) {
  d_step { appliedPosition >= snapshot && !WITHHOLDS(trackedHolds) -> reply = holdsAt[snapshot] }
}

/* The reader chooses the snapshot. */
inline read_one_shard(trackedHolds) {
  pass_barrier();
  d_step { appliedPosition >= snapshot && !WITHHOLDS(trackedHolds) -> reply = readerHolds }
}

/* OverdueGuard.routeRead */
inline read_two_shards() {
  pass_barrier();
  read_at_snapshot(writtenHolds);
#ifndef MUTANT_RULE_13_SPLIT_READ_NOT_REPEATED
  if
  :: reply & gatewayOverdueHolds ->
    pass_barrier();
    read_at_snapshot(writtenHolds)
  :: else
  fi;
#endif
  return_holds(reply)
}

/* A read of another shard has fixed the snapshot. OverdueRecords allows one repeat for each hold. */
inline read_later() {
  d_step { pass_barrier(); repeatableHolds = gatewayOverdueHolds }
  do
  :: read_at_snapshot(writtenHolds);
#ifdef MUTANT_RULE_13_AGE_INCLUDES_REPLY_DELAY /* the client judges by a time before its barrier */
    if
    :: repeatableHolds = 0
    :: skip
    fi;
#endif
    if
#ifndef MUTANT_RULE_13_LATER_READ_NOT_REPEATED
    :: reply & repeatableHolds ->
      repeatableHolds = repeatableHolds & ~reply;
      hasRepeated = true;
#ifndef MUTANT_RULE_13_REPEAT_WITHOUT_BARRIER
      pass_barrier()
#endif
#endif
    :: else -> break
    fi
  od;
  return_holds(reply);
  REACH(WITNESS_REPEATED_ATTEMPT, hasRepeated && reply != 0)
}

/* ExpiryValidation. A failed validation fails the read. */
inline read_later_in_last_attempt() {
  d_step { pass_barrier(); repeatableHolds = gatewayOverdueHolds }
  read_at_snapshot(writtenHolds);
#ifndef MUTANT_RULE_13_LAST_ATTEMPT_NOT_VALIDATED
  pass_barrier();
  (reply & repeatableHolds & ~holdsAt[snapshot]) == 0;
#endif
  return_holds(reply);
  REACH(WITNESS_LAST_ATTEMPT, startOverdueHolds != 0 && reply != 0)
}

/* ConflictReader. Without its values, the retry sends an ordinary read. */
inline read_with_conflict() {
  select (snapshot : 0 .. releasedPosition);
  read_at_snapshot(writtenHolds);
  if
#ifndef MUTANT_RULE_13_CONFLICT_REPLY_NOT_CHECKED
  :: reply & gatewayOverdueHolds -> read_two_shards()
#endif
  :: else -> return_holds(reply)
  fi
}

/* OverdueGuard.awaitDeletes. No reader withholds a page of a table scan. */
inline scan_table() {
#ifndef MUTANT_RULE_13_REPORT_BEFORE_BARRIER
  pass_barrier();
#endif
  reportPosition >= snapshot && (holdsAt[reportPosition] & startOverdueHolds) == 0;
  read_one_shard(0);
  return_holds(reply);
  REACH(WITNESS_SCAN_BESIDE_LATE_DELETE, startOverdueHolds != 0 && (reply & overdueHolds) != 0)
}

/* The holds that ConditionCheck tracks in a range that must be empty, and has `holds` at the snapshot. */
#if defined(MUTANT_RULE_13_RANGE_NOT_TRACKED)
#define TRACKED_IN_RANGE(holds) 0
#elif defined(MUTANT_RULE_13_RANGE_ENDS_AT_DELETED_MISMATCH)
#define TRACKED_IN_RANGE(holds) FIRST_OF(holds)
#else
#define TRACKED_IN_RANGE(holds) FIRST_OF((holds) & readerHolds)
#endif

/* ConditionChecker.handleMismatches. The first hold is the mismatch. */
inline compare_two_shards() {
  pass_barrier();
  read_at_snapshot(TRACKED_IN_RANGE(holdsAt[snapshot]));
  if
  :: FIRST_OF(reply) & gatewayOverdueHolds ->
    earlierReply = reply;
    hasRepeated = true;
    pass_barrier();
    read_at_snapshot(TRACKED_IN_RANGE(holdsAt[snapshot]))
  :: else
  fi;
  report_comparison(reply, earlierReply);
  REACH(WITNESS_REPEATED_COMPARISON, hasRepeated && reply == 0)
}

active proctype call() {
  byte snapshot, reply, earlierReply, repeatableHolds;
  bool hasRepeated;
  startOverdueHolds = overdueHolds;
  if
  :: read_one_shard(writtenHolds); return_holds(reply)
  :: read_one_shard(TRACKED_IN_RANGE(readerHolds)); report_comparison(reply, 0)
  :: read_two_shards()
  :: read_later()
  :: read_later_in_last_attempt()
  :: read_with_conflict()
  :: scan_table()
  :: compare_two_shards()
  fi
}
