/*
 * Rule 13: full disks refuse the delete of an overdue hold, so its reader returns it. No purchase
 * may commit on it once the disks have space. A tick is 500 ms. The reader can crash and the gateway
 * can have missed earlier reports. The latest must reach it before the purchase does:
 * WITH_ALL_REPORTS_LOST shows the violation that remains otherwise.
 */
#include "promises.pml"
#include "choice.pml"

#define MAX_LAG_TICKS 2
#define SUSPENSION_TICKS 4
#define REPORT_EXPIRY_TICKS 3

hidden byte no_overdue_purchase;

bool hasHold = true;
bool isDiskFull;
bool isReaderRunning = true;
bool hasReadHold;
bool isAdmitted;

/* Remaining durations. */
byte readerTicks; /* ExpirySweeper.hasSuspendedOverdueChecks */
byte gatewayTicks; /* ReaderPool.hasSuspendedOverdueChecks */
byte exemptionTicks; /* of a recent snapshot or a passed ExpiryCheck */

#define returnsOverdueHold (isReaderRunning && hasHold && readerTicks > MAX_LAG_TICKS)
#ifdef MUTANT_RULE_13_REPORT_ENDS_WITH_SUSPENSION
#define reportsSuspension (readerTicks > MAX_LAG_TICKS)
#else
#define reportsSuspension (readerTicks > 0)
#endif
#ifdef MUTANT_RULE_13_SUSPENSION_IGNORED
#define isGatewaySuspended false
#else
#define isGatewaySuspended (gatewayTicks > 0)
#endif
#ifdef MUTANT_RULE_13_ADMITTED_COMMIT_IGNORES_SUSPENSION
#define delaysCommits false
#else
#define delaysCommits isGatewaySuspended
#endif
#define DECREMENT(ticks) ticks = (ticks > 0 -> ticks - 1 : 0)

inline poll_reader() {
  gatewayTicks = (isReaderRunning && reportsSuspension -> REPORT_EXPIRY_TICKS : gatewayTicks)
}

inline advance_time() {
  DECREMENT(readerTicks);
  DECREMENT(gatewayTicks);
  DECREMENT(exemptionTicks);
  poll_reader()
}

inline refuse_delete() {
  isReaderRunning && hasHold && isDiskFull ->
  readerTicks = SUSPENSION_TICKS + MAX_LAG_TICKS;
  poll_reader()
}

/* Gateway.handleCommitRequest */
inline admit_purchase(isResubmission) {
  hasReadHold && (isResubmission || (!isDiskFull && !isGatewaySuspended)) -> isAdmitted = true
}

/* OverdueGuard. Replay aborts the purchase if the hold has been deleted. */
inline append_purchase() {
  isAdmitted && !isDiskFull && !delaysCommits && (exemptionTicks > 0 || !hasHold) ->
  CHECK(no_overdue_purchase, !hasHold);
  REACH(WITNESS_ABORTED_PURCHASE, true)
}

active proctype cluster() {
  do
  STEP(advance_time())
  STEP(isDiskFull = !isDiskFull)
  STEP(refuse_delete())
  STEP(!isDiskFull -> hasHold = false)
  STEP(returnsOverdueHold -> hasReadHold = true; exemptionTicks = MAX_LAG_TICKS)
  ANY(2, admit_purchase)
  STEP(append_purchase())
  STEP(isReaderRunning = false)
  STEP(isReaderRunning -> gatewayTicks = 0; poll_reader())
#ifdef WITH_ALL_REPORTS_LOST
  STEP(gatewayTicks = 0)
#endif
  od
}
