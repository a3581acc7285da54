/*
 * Rule 13: a client writes one record, with or without a time to live, while a reader sweeps it.
 * A round reads three time sources with any delay, and one of them may say anything. Which one
 * can differ from round to round. The gateway's monotonic clock can stop between rounds.
 */
#include "promises.pml"
#include "transaction_replay.pml"

#ifndef MAX_POSITION
#define MAX_POSITION 4
#endif
#define MAX_TIME 3
#define TIME_TO_LIVE 1
#define NO_EXPIRY 255
#define RECORD_KEY BIT(0)
#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define MEDIAN(first, second, third) MAX(MIN(first, second), MIN(MAX(first, second), third))

hidden byte no_early_expiry; /* a record expires only after the time to live of its last put */

Tables tables;
Record write, sweep;
byte releasedPosition;
byte trueTime;
byte expiryTime = NO_EXPIRY;     /* as stored with the record */
byte trueExpiryTime = NO_EXPIRY; /* used only by the property */

active proctype clock() {
  do
  :: d_step { trueTime < MAX_TIME -> trueTime++ }
  od
}

/* In a round that starts after the commit arrived, no correct reading is below the arrival. */
active proctype gateway() {
  byte wrongTime, firstTime, secondTime;
  do
  :: atomic {
      releasedPosition < MAX_POSITION ->
      if
      :: expiryTime = NO_EXPIRY;
        trueExpiryTime = NO_EXPIRY
      :: select (wrongTime : 0 .. MAX_TIME);
#ifdef MUTANT_RULE_13_GATEWAY_USES_EARLIER_ROUND
        select (firstTime : 0 .. trueTime);
#else
        select (firstTime : trueTime .. MAX_TIME);
#endif
        select (secondTime : trueTime .. MAX_TIME);
#ifdef MUTANT_RULE_13_GATEWAY_USES_ONE_CLOCK
        expiryTime = wrongTime + TIME_TO_LIVE;
#else
        expiryTime = MEDIAN(wrongTime, firstTime, secondTime) + TIME_TO_LIVE;
#endif
        trueExpiryTime = trueTime + TIME_TO_LIVE
      fi;
      d_step {
        write.writeKeys = RECORD_KEY;
        releasedPosition++;
        decide_record(tables, write, releasedPosition);
        wrongTime = 0; firstTime = 0; secondTime = 0
      }
    }
  od
}

/* A correct source's reading has passed. */
active proctype reader() {
  byte wrongTime, firstTime, secondTime;
  byte staleTime; /* the wrong reading of the previous round, whose source may since have stopped */
  do
  :: atomic {
      sweep.writeKeys == 0 ->
      select (wrongTime : 0 .. MAX_TIME);
      select (firstTime : 0 .. trueTime);
      select (secondTime : 0 .. trueTime);
#ifdef MUTANT_RULE_13_READER_KEEPS_STALE_READING
      if
      :: secondTime = staleTime
      :: skip
      fi;
      staleTime = wrongTime;
#endif
      if
#ifdef MUTANT_RULE_13_READER_USES_ONE_CLOCK
      :: expiryTime <= wrongTime ->
#else
      :: expiryTime <= MEDIAN(wrongTime, firstTime, secondTime) ->
#endif
        sweep.snapshot = releasedPosition;
#ifndef MUTANT_RULE_13_SWEEP_WITHOUT_READ
        sweep.readKeys = RECORD_KEY;
#endif
        sweep.writeKeys = RECORD_KEY
      :: else
      fi;
      wrongTime = 0; firstTime = 0; secondTime = 0
    }
  :: d_step {
      sweep.writeKeys != 0 && releasedPosition < MAX_POSITION ->
      releasedPosition++;
      decide_record(tables, sweep, releasedPosition);
      if
      :: resultApplied ->
        CHECK(no_early_expiry, trueExpiryTime <= trueTime);
        expiryTime = NO_EXPIRY;
        trueExpiryTime = NO_EXPIRY
      :: else
      fi;
      copy_record(sweep, emptyRecord)
    }
  od
}
