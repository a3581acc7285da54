/*
 * A revocation, and a gateway that may be paused or cut off for any time. Its polls and their
 * replies may be delayed or lost. The command returns when the gateway confirms, or after a timeout.
 */
#include "promises.pml"

#define LEASE 2
#define MAX_TIME 7
#define NONE 255
#ifdef MUTANT_ACCESS_TIMEOUT_BELOW_LEASE
#define TIMEOUT (LEASE - 1)
#else
#define TIMEOUT LEASE
#endif

hidden byte no_request_after_revocation; /* none is admitted once the command has returned */

byte time;
bool isRevoked, hasReturned;
byte commitTime;

/* The gateway. */
bool knowsRevocation;
byte leaseStart = NONE;

/* The poll in flight. */
byte pollTime = NONE;
bool hasReply, replyHasRevocation;

#ifdef MUTANT_ACCESS_NO_LEASE
#define IS_LEASE_VALID (leaseStart != NONE)
#else
#define IS_LEASE_VALID (leaseStart != NONE && time - leaseStart < LEASE)
#endif

active proctype run_cluster() {
end:
  do
  :: d_step { time < MAX_TIME -> time++ }
  :: d_step { !isRevoked -> isRevoked = true; commitTime = time }
  :: d_step { isRevoked && (knowsRevocation || time - commitTime >= TIMEOUT) -> hasReturned = true }
  :: d_step { pollTime = time; hasReply = false }
  :: d_step { pollTime != NONE && !hasReply -> hasReply = true; replyHasRevocation = isRevoked }
  :: d_step {
      hasReply ->
      knowsRevocation = replyHasRevocation;
#ifdef MUTANT_ACCESS_LEASE_FROM_REPLY
      leaseStart = time;
#else
      leaseStart = pollTime;
#endif
      pollTime = NONE;
      hasReply = false
    }
  :: atomic { IS_LEASE_VALID && !knowsRevocation -> CHECK(no_request_after_revocation, !hasReturned) }
  od
}
