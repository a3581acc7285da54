/*
 * Rule 9: a call that a fence has stopped finds no old snapshot. It may report a refusal only if
 * its key has had no outcome since its start. Other calls commit, fence and delete the key at any
 * time, and its record expires and is purged.
 */
#include "promises.pml"

#define END 6

hidden byte refusal_hides_no_commit;

mtype = { ABSENT, PRESENT, UNPURGED };
mtype record = ABSENT;
byte endPosition;
byte purgePosition, markerPosition; /* in the conflict table */

bool isFinalized; /* until then, a gateway of an earlier version may write no marker */
byte finalizedPosition;

bool hasOutcomeSinceStart; /* used only by the property */

#ifdef MUTANT_RULE_9_CHECK_IGNORES_VERSION
#define COVERS_REMOVALS_SINCE(position) true
#else
#define COVERS_REMOVALS_SINCE(position) (isFinalized && position >= finalizedPosition)
#endif

#ifdef MUTANT_RULE_9_CHECK_IGNORES_PURGE
#define IS_PURGED_SINCE(position) false
#else
#define IS_PURGED_SINCE(position) (purgePosition > position)
#endif

inline write_fence() {
  endPosition++;
#ifndef MUTANT_RULE_9_REPLACEMENT_WITHOUT_MARKER
  if :: record == UNPURGED -> markerPosition = endPosition :: else fi;
#endif
  record = ABSENT
}

active proctype other_calls() {
end:
  do
  :: atomic {
       endPosition < END && record != PRESENT ->
       endPosition++; record = PRESENT; hasOutcomeSinceStart = true
     }
  :: atomic { endPosition < END && record != PRESENT -> write_fence() }
  :: atomic { endPosition < END && record != ABSENT && !isFinalized -> endPosition++; record = ABSENT }
  :: atomic { !isFinalized -> isFinalized = true; finalizedPosition = endPosition }
  :: atomic { record == PRESENT -> record = UNPURGED }
  :: atomic {
       endPosition < END && record == UNPURGED ->
       endPosition++; record = ABSENT; purgePosition = endPosition
     }
  :: atomic {
       endPosition < END && record == PRESENT -> endPosition++; record = ABSENT;
#ifndef MUTANT_RULE_9_DELETION_WITHOUT_MARKER
       markerPosition = endPosition
#endif
     }
  od
}

active proctype stopped_call() {
  byte startPosition;
  bool hasHiddenOutcome;
  atomic { startPosition = endPosition; hasOutcomeSinceStart = (record == PRESENT) }
end:
  atomic { record != PRESENT -> write_fence(); hasHiddenOutcome = hasOutcomeSinceStart }
  atomic {
    if
    :: markerPosition <= startPosition && !IS_PURGED_SINCE(startPosition) &&
       COVERS_REMOVALS_SINCE(startPosition) ->
       CHECK(refusal_hides_no_commit, !hasHiddenOutcome)
    :: else
    fi
  }
}
