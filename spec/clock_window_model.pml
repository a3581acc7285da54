/*
 * Rule 13: the readings of one round, at tolerance 1, while the wrong clock changes.
 * At most one clock is wrong within any WINDOW, and it then returns any value. Each request and
 * each reply can be delayed without limit or lost. The gateway's monotonic clock is correct.
 * Without a fitting reference, three slow rounds with the same bounds count (WITH_REPETITION).
 * That is safe if at most one clock is wrong during a round (WITH_ROUND_AS_WINDOW).
 * clock_model.pml shows what follows from the bounds that are checked here.
 */
#include "promises.pml"
#define END 6
#define WINDOW 1
#define NONE 255
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

hidden byte encloses_time;

byte now, monotonic;

/* The last clock that was read while it was wrong, and the time since then, up to WINDOW + 1. */
byte wrong, wrongAge = WINDOW + 1;

/* The readings that the replicas have taken for the running round, and those that have arrived. */
byte reading[3] = NONE;
bool hasArrived[3], hasWrongReading;
byte startTime, startMonotonic, endMonotonic;

/* The bounds of now - monotonic, from the last round in its window whose clocks agreed. */
short minOffset, maxOffset;
bool hasReference;

/* The consecutive slow rounds whose bounds have had this offset. The code also allows slack. */
byte repeatCount;
short repeatedMin, repeatedMax;

inline start_round() {
  for (index : 0 .. 2) { reading[index] = NONE; hasArrived[index] = false }
  index = 0; hasWrongReading = false; startTime = now; startMonotonic = monotonic; endMonotonic = monotonic
}

inline read_clock() {
  if
  :: reading[index] = now
#ifdef WITH_ROUND_AS_WINDOW
  :: wrong == index || !hasWrongReading ->
     hasWrongReading = true;
#else
  :: wrong == index || wrongAge > WINDOW ->
#endif
     if :: reading[index] = 0 :: reading[index] = now + 1 :: reading[index] = END + 1 fi;
     wrong = index; wrongAge = 0
  fi
}

/* passed is the second highest reading, and upper is the second lowest. */
inline compute_bounds() {
  if
  :: !hasArrived[0] -> passed = MIN(reading[1], reading[2]); upper = MAX(reading[1], reading[2])
  :: hasArrived[0] && !hasArrived[1] -> passed = MIN(reading[0], reading[2]); upper = MAX(reading[0], reading[2])
  :: else ->
     passed = MIN(reading[0], reading[1]); upper = MAX(reading[0], reading[1]);
     if :: hasArrived[2] -> upper = MIN(upper, reading[2]); passed = MAX(passed, upper); upper = passed :: else fi
  fi
}

inline set_reference() {
  hasReference = true; minOffset = passed - endMonotonic; maxOffset = upper - startMonotonic
}

inline finish_round() {
  compute_bounds();
  if
#if defined(MUTANT_RULE_13_READINGS_WITHOUT_WINDOW)
  :: true -> isUsed = true
#else
  :: endMonotonic - startMonotonic <= WINDOW ->
     isUsed = true;
     repeatCount = 0;
     if :: upper == passed -> set_reference() :: else fi
#endif
  :: else ->
     isUsed = hasReference && passed - endMonotonic <= maxOffset && upper - startMonotonic >= minOffset;
     if
     :: isUsed ->
        repeatCount = 0;
        REACH(WITNESS_LATE_ROUND_IS_USED, passed >= startTime);
        passed = MIN(passed, endMonotonic + minOffset);
#ifndef MUTANT_RULE_13_LATE_ROUND_KEEPS_UPPER
        upper = MAX(upper, startMonotonic + maxOffset)
#endif
     :: else ->
#ifdef MUTANT_RULE_13_LATE_ROUND_BECOMES_REFERENCE
        set_reference()
#elif defined(WITH_REPETITION)
        if
        :: repeatCount > 0 && repeatedMin == passed - endMonotonic && repeatedMax == upper - startMonotonic ->
           repeatCount = MIN(repeatCount + 1, 3)
        :: else -> repeatCount = 1; repeatedMin = passed - endMonotonic; repeatedMax = upper - startMonotonic
        fi;
        isUsed = (repeatCount == 3);
        hasReference = hasReference && !isUsed
#else
        skip
#endif
     fi
  fi;
  CHECK(encloses_time, !isUsed || passed <= now);
  CHECK(encloses_time, !isUsed || upper >= startTime);
  passed = 0; upper = 0; isUsed = false
}

active proctype run_rounds() {
  byte index;
  short passed, upper;
  bool isUsed;
end:
  do
  :: atomic {
       now < END -> now++; wrongAge = MIN(wrongAge + 1, WINDOW + 1);
       if
       :: monotonic++
#ifdef WITH_STOPPED_GATEWAY_CLOCK
       :: skip
#endif
       fi
     }
  :: atomic { select(index : 0 .. 2); if :: reading[index] == NONE -> read_clock() :: else fi; index = 0 }
  :: atomic {
       select(index : 0 .. 2);
       if
       :: reading[index] != NONE && !hasArrived[index] ->
          hasArrived[index] = true;
#ifndef MUTANT_RULE_13_WINDOW_BOUNDS_ONLY_REQUESTS
          endMonotonic = monotonic
#endif
       :: else
       fi;
       index = 0
     }
  :: atomic { hasArrived[0] + hasArrived[1] + hasArrived[2] >= 2 -> finish_round(); start_round() }
  od
}
