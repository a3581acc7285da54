/*
 * Rule 8: every sequence of MAX_POSITION records, with any snapshot, point reads, range reads,
 * writes and counter operations, is decided against an exact history that never evicts or hashes.
 */
#include "promises.pml"
#include "transaction_replay.pml"

#ifndef MAX_POSITION
#define MAX_POSITION 4
#endif

hidden byte counter_bound;     /* the counter is the sum of the committed deltas, within its bound */
hidden byte no_spurious_abort; /* every abort has one of the causes that rule 8 allows */

Tables tables;
Record proposal;
byte releasedPosition;

/* The exact history, used only by the properties. */
byte lastWritePosition[KEY_COUNT + 1];
short expectedCounter = COUNTER_INITIAL_VALUE;
byte dependencyKeys; /* the keys on which the proposal's reads depend */
hidden byte historyKey, otherKey, staleKeys, collidingKeys;

inline summarize_history() {
  staleKeys = 0;
  collidingKeys = 0;
  for (historyKey : 0 .. COUNTER_KEY) {
    if
    :: lastWritePosition[historyKey] > proposal.snapshot ->
      staleKeys = staleKeys | BIT(historyKey);
      for (otherKey : 0 .. COUNTER_KEY) {
        collidingKeys = collidingKeys | (HASH(otherKey) == HASH(historyKey) -> BIT(otherKey) : 0)
      }
    :: else
    fi
  }
  skip
}

inline check_verdict() {
  if
  :: resultVerdict == COMMITTED ->
    CHECK(promise2_serializability, (dependencyKeys & staleKeys) == 0);
    expectedCounter = expectedCounter + proposal.delta;
    for (historyKey : 0 .. COUNTER_KEY) {
      if
      :: CONTAINS(MODIFIED_KEYS(proposal), historyKey) -> lastWritePosition[historyKey] = releasedPosition
      :: else
      fi
    }
  :: resultVerdict == CONFLICT ->
    CHECK(no_spurious_abort, ((proposal.readKeys & collidingKeys) | (proposal.scanKeys & staleKeys)) != 0)
  :: resultVerdict == SNAPSHOT_TOO_OLD ->
    CHECK(no_spurious_abort, dependencyKeys != 0 && staleKeys != 0)
  :: resultVerdict == OUT_OF_BOUNDS ->
    CHECK(no_spurious_abort, !IS_IN_BOUNDS(expectedCounter + proposal.delta))
  :: resultVerdict == MEMORY_FULL ->
    CHECK(no_spurious_abort, proposal.isMemoryFull && expectedCounter == 0 && IS_IN_BOUNDS(proposal.delta))
  :: else -> CHECK(no_spurious_abort, resultVerdict == CANCELLED && IS_CANCELLATION(proposal))
  fi;
  CHECK(counter_bound, tables.counter == expectedCounter && IS_IN_BOUNDS(tables.counter))
}

inline release_proposal() {
  summarize_history();
  dependencyKeys = proposal.readKeys | proposal.scanKeys;
#ifdef MUTANT_RULE_8_NO_CONFLICT_CHECK
  proposal.readKeys = 0;
#endif
#ifdef MUTANT_RULE_8_ABSENT_KEY_NOT_RECORDED
  proposal.readKeys = (proposal.snapshot == 0 -> 0 : proposal.readKeys); /* snapshot 0 holds no key */
#endif
#ifdef MUTANT_RULE_8_SCAN_RECORDS_ONLY_ROWS
  proposal.readKeys = proposal.readKeys | (proposal.snapshot == 0 -> 0 : proposal.scanKeys);
  proposal.scanKeys = 0;
#endif
  releasedPosition++;
  decide_record(tables, proposal, releasedPosition);
  check_verdict();
  copy_record(proposal, emptyRecord);
  dependencyKeys = 0
}

active proctype driver() {
  byte choice, rangeEnd;
  do
  :: atomic {
      releasedPosition < MAX_POSITION ->
      select (choice : 0 .. releasedPosition);
      proposal.snapshot = choice;
      if
      :: select (choice : 0 .. (BIT(COUNTER_KEY + 1) - 1)); proposal.readKeys = choice
      :: select (choice : 0 .. (KEY_COUNT - 1));
        select (rangeEnd : (choice + 1) .. KEY_COUNT);
        proposal.scanKeys = BIT(rangeEnd) - BIT(choice)
      fi;
      select (choice : 0 .. (BIT(KEY_COUNT) - 1));
      proposal.writeKeys = choice;
      if :: proposal.delta = -1 :: proposal.delta = 0 :: proposal.delta = 1 fi;
#ifdef WITH_FULL_MEMORY
      if :: proposal.isMemoryFull = true :: skip fi;
#endif
      d_step { release_proposal(); choice = 0; rangeEnd = 0 }
    }
  od
}
