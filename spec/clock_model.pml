/*
 * Rule 13, with f = 1: the ClusterClock of a gateway bounds the time for a time to live. Of the three
 * layout servers, one is down, one keeps running, and one is suspended together with the gateway and
 * the reader, whose clocks all stop. These three are most of the five clocks. A unit of time is 0.5 s,
 * and a round takes none.
 */
#include "promises.pml"
#include "choice.pml"

#ifndef MAX_TIME
#define MAX_TIME 16
#endif
#define MAX_DIVERGENCE 2
#define MAX_MARGIN (2 * MAX_DIVERGENCE)
#define CONFIRMATION_DELAY 1
#ifdef MUTANT_RULE_13_SILENCE_HIDES_SUSPENSION
#define MAX_RATE_PERCENT 200
#else
#define MAX_RATE_PERCENT 110
#endif
#ifndef JUMP
#define JUMP 10
#endif
#ifndef SILENCE_LIMIT /* every round from this long after its last reply gets one from the running server */
#define SILENCE_LIMIT CONFIRMATION_DELAY
#endif
#ifndef MAX_SUSPENSION_COUNT
#define MAX_SUSPENSION_COUNT 1
#endif
#ifndef TOLERATED_ERROR
#define TOLERATED_ERROR 0
#endif
#ifndef KNOWN_ERROR /* of the running server's clock, from a round in which all servers replied */
#define KNOWN_ERROR 0
#endif
#ifdef WITH_SHORT_SUSPENSION
#define SUSPENSION MAX_DIVERGENCE
#elif !defined(SUSPENSION)
#define SUSPENSION (MAX_MARGIN + 1)
#endif

hidden byte no_early_expiry;        /* a time to live is added to a time that has not passed */
hidden byte jump_delays_no_expiry;  /* one clock's jump is not taken for a suspension of the others */

byte trueTime;
byte localTime; /* the clocks of the suspended hosts */
byte runningError = KNOWN_ERROR;
#define runningClock (trueTime + runningError) /* never behind localTime */

bool hasDecidedBounds = true; /* their continuation is localTime */
byte margin;
byte decidedStartTime;
byte majorityStartTime;
byte lastReplyTime, lastReplyRunTime = MAX_TIME;
byte baselineTime, baselineRunTime = MAX_TIME;

byte restartTime;          /* 0 until the running server has restarted */
bool hasJumpedAtRestart;   /* which no process can distinguish from a suspension of the others */
#define serverRunTime (restartTime == 0 -> MAX_TIME + trueTime : trueTime - restartTime)

inline advance_time() {
  trueTime < MAX_TIME && localTime - lastReplyTime < SILENCE_LIMIT ->
  trueTime++;
  localTime++
}

inline suspend_hosts() {
  trueTime - localTime < MAX_SUSPENSION_COUNT * SUSPENSION && runningError != JUMP && trueTime + SUSPENSION <= MAX_TIME ->
  trueTime = trueTime + SUSPENSION
}

inline restart_running_server() {
  restartTime == 0 ->
  restartTime = trueTime
}

/* An error of 1 is drift, which only keeps the rounds undecided. */
inline set_running_error(error) {
  error != JUMP || localTime == trueTime ->
  runningError = error
}

inline update_bounds(latestTime, hasRunningReply) {
#ifdef WITH_WRITES_ONLY_AFTER_REPLY
  CHECK(no_early_expiry, latestTime >= trueTime || !hasRunningReply);
#else
  CHECK(no_early_expiry, latestTime + TOLERATED_ERROR >= trueTime);
#endif
  CHECK(jump_delays_no_expiry, latestTime <= trueTime + MAX_DIVERGENCE || hasJumpedAtRestart)
}

#define HAS_WAITED_SINCE(time) (localTime - (time) >= CONFIRMATION_DELAY)
#if defined(MUTANT_RULE_13_CONFIRMATION_WITHOUT_DELAY)
#define HAS_WAITED true
#elif defined(MUTANT_RULE_13_DELAY_ONLY_AFTER_DECIDED_ROUND)
#define HAS_WAITED HAS_WAITED_SINCE(decidedStartTime)
#else
#define HAS_WAITED HAS_WAITED_SINCE(majorityStartTime)
#endif

/* evaluateUndecidedRound without source bounds. The median is localTime, so it confirms any decided bounds. */
inline finish_round_without_running_server() {
  hasDecidedBounds && localTime - lastReplyTime < SILENCE_LIMIT && HAS_WAITED ->
  update_bounds(localTime + margin, false)
}

#define EXCESS(runTime) (runTime - baselineRunTime - MAX_RATE_PERCENT * (localTime - baselineTime) / 100)
#ifdef MUTANT_RULE_13_LAST_REPLY_AS_BASELINE
#define KEEPS_BASELINE(runTime) false
#else
#define KEEPS_BASELINE(runTime) (EXCESS(runTime) > 0 && EXCESS(runTime) <= MAX_DIVERGENCE)
#endif

/* ClusterClock.isMemberAhead */
#define EXCEEDS(time, otherTime) ((time) > (otherTime) + MAX_DIVERGENCE)
#ifdef MUTANT_RULE_13_FORMER_ERROR_HIDES_SUSPENSION
#define IS_MEMBER_AHEAD EXCEEDS(runningClock, localTime + KNOWN_ERROR)
#else
#define HAS_ERROR_CHANGED (EXCEEDS(runningClock, localTime + KNOWN_ERROR) || EXCEEDS(localTime + KNOWN_ERROR, runningClock))
#define IS_MEMBER_AHEAD (EXCEEDS(runningClock, localTime) && HAS_ERROR_CHANGED)
#endif

/* SuspensionDetector.checkReply */
inline detect_suspension(runTime) {
  hasJumpedAtRestart = hasJumpedAtRestart || (runTime < lastReplyRunTime && runningError == JUMP);
#ifndef MUTANT_RULE_13_RESTART_HIDES_SUSPENSION
  hasDecidedBounds = hasDecidedBounds && !(runTime < lastReplyRunTime && IS_MEMBER_AHEAD);
#endif
#ifndef MUTANT_RULE_13_SUSPENSION_NOT_DETECTED
#ifndef MUTANT_RULE_13_RUN_TIME_EXCESS_IGNORED
  hasDecidedBounds = hasDecidedBounds && EXCESS(runTime) <= MAX_DIVERGENCE;
#endif
#if !defined(MUTANT_RULE_13_SILENCE_HIDES_SUSPENSION) && !defined(MUTANT_RULE_13_DRIFT_EXCUSES_CLOCK)
  hasDecidedBounds = hasDecidedBounds && !(EXCEEDS(runTime - lastReplyRunTime, localTime - lastReplyTime) && IS_MEMBER_AHEAD);
#endif
#endif
  if
  :: KEEPS_BASELINE(runTime)
  :: else ->
    baselineTime = localTime;
    baselineRunTime = runTime
  fi;
  lastReplyTime = localTime;
  lastReplyRunTime = runTime
}

inline finish_round() {
#ifdef MUTANT_RULE_13_CLOCK_AS_RUN_TIME
  detect_suspension(MAX_TIME + runningClock);
#else
  detect_suspension(serverRunTime);
#endif
  majorityStartTime = localTime;
  if
  :: runningClock == localTime ->
    hasDecidedBounds = true;
    decidedStartTime = localTime;
    margin = 0;
    update_bounds(localTime, true)
  :: runningClock != localTime && !hasDecidedBounds ->
    update_bounds(runningClock, true);
    REACH(WITNESS_BOUNDS_AFTER_SUSPENSION, localTime < trueTime)
  :: runningClock != localTime && hasDecidedBounds && HAS_WAITED_SINCE(decidedStartTime) ->
#ifndef MUTANT_RULE_13_CONFIRMATION_WITHOUT_MARGIN
    margin = (runningClock - localTime > MAX_MARGIN -> 0 : runningClock - localTime);
#endif
    update_bounds(localTime + margin, true);
    REACH(WITNESS_CONFIRMATION_AGAINST_JUMP, runningError == JUMP)
  :: else
  fi
}

active proctype gateway() {
  do
  STEP(advance_time())
  STEP(suspend_hosts())
#ifdef WITH_RESTART
  STEP(restart_running_server())
#endif
  ANY(2, set_running_error)
  STEP(set_running_error(JUMP))
  STEP(finish_round_without_running_server())
  STEP(finish_round())
  od
}
