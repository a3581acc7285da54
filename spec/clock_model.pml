/*
 * Rule 13: how log time follows real time, at tolerance 1.
 * A wrong clock returns any value at each reading, which covers drift, jumps and suspension.
 * Another clock can be the wrong one in each round, and any replica can be silent. Real time
 * passes between any two steps, which covers pauses, late replies, failover and downtime.
 * Right clocks are exact, and the grace of 1 s is 0.
 */
#include "promises.pml"
#define END 4
#define TIME_TO_LIVE 2
#define SILENT 255
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

hidden byte never_ahead, never_early, no_overdue_read, no_overdue_sale;

byte now, logTime, expiry, holdArrival;
byte reading[3] = SILENT;
byte passed, upper;
bool hasRound, hasRightQuorum;

inline read_clock(index) {
  atomic {
    if
    :: silent == index ->
#ifndef MUTANT_RULE_13_MIXES_ROUNDS
       reading[index] = SILENT
#else
       skip
#endif
#ifdef WITH_TWO_SLOW_CLOCKS
    :: silent != index && wrong != index -> select(value : 0 .. now); reading[index] = value; value = 0
#else
    :: silent != index && wrong == index -> select(value : 0 .. END); reading[index] = value; value = 0
#endif
    :: else -> reading[index] = now
    fi
  }
}

inline run_round() {
  atomic { select(wrong : 0 .. 2); select(silent : 0 .. 3) }
  read_clock(0); read_clock(1); read_clock(2);
  d_step {
    /* passed is the second highest reading, and upper is the second lowest. */
    if
    :: reading[0] == SILENT -> passed = MIN(reading[1], reading[2]); upper = MAX(reading[1], reading[2])
    :: reading[1] == SILENT -> passed = MIN(reading[0], reading[2]); upper = MAX(reading[0], reading[2])
    :: reading[2] == SILENT -> passed = MIN(reading[0], reading[1]); upper = MAX(reading[0], reading[1])
    :: else ->
       passed = MIN(reading[0], reading[1]); upper = MAX(reading[0], reading[1]);
       upper = MIN(upper, reading[2]); passed = MAX(passed, upper); upper = passed
    fi;
#ifdef MUTANT_RULE_13_ONE_CLOCK_STAMPS
    if :: reading[0] != SILENT -> passed = reading[0] :: else fi;
#endif
#ifdef WITH_WRONG_AND_SILENT_CLOCK
    hasRightQuorum = true;
#elif !defined(WITH_TWO_SLOW_CLOCKS)
    hasRightQuorum = (silent == 3 || silent == wrong);
#endif
#ifndef MUTANT_RULE_13_MIXES_ROUNDS
    reading[0] = SILENT; reading[1] = SILENT; reading[2] = SILENT;
#endif
    hasRound = true; wrong = 0; silent = 0
  }
}

inline append_entry() {
  logTime = MAX(logTime, passed);
  CHECK(never_ahead, logTime <= now)
}

active proctype real_time() { end: do :: d_step { now < END -> now++ } od }

active proctype gateway() {
  byte arrival, wrong, silent, value;
  do
  :: arrival = now;
     if
     :: run_round()
#ifdef MUTANT_RULE_13_HOLD_USES_EARLIER_ROUND
     :: hasRound -> goto put_hold
#endif
#ifdef MUTANT_RULE_13_SALE_USES_EARLIER_ROUND
     :: hasRound -> goto sell
#endif
     fi;
     if :: goto put_hold :: goto sell :: goto read_hold :: atomic { append_entry() }; goto done fi;
put_hold:
     atomic {
       append_entry();
#ifdef MUTANT_RULE_13_COUNTS_FROM_LOG_TIME
       expiry = logTime + TIME_TO_LIVE;
#else
       expiry = MAX(upper, logTime) + TIME_TO_LIVE;
#endif
       holdArrival = arrival; goto done
     }
sell:
     atomic {
       append_entry();
#ifndef WITHOUT_SALE_CHECK
       CHECK(no_overdue_sale, !(expiry > logTime && hasRightQuorum) || expiry > arrival);
#endif
       goto done
     }
read_hold:
#ifndef MUTANT_RULE_13_READ_WITHOUT_TICK
     if :: expiry > logTime && expiry <= passed -> atomic { append_entry() } :: else fi;
#endif
     CHECK(no_overdue_read, !(expiry > logTime && hasRightQuorum) || expiry > arrival);
done:
     atomic { CHECK(never_early, expiry == 0 || expiry > logTime || now >= holdArrival + TIME_TO_LIVE); arrival = 0 }
  od
}
