/*
 * Rule 9: overlapping calls of one client with one idempotency key, and a repeat that fails with a
 * joined id. A lookup cancels each commit of that id that is still in flight.
 */
#include "promises.pml"

#define CALL_COUNT 3
#define OWN_BIT (1 << _pid)

hidden byte denial_is_final; /* no commit that was sent before the repeat failed has applied, or will */

/* The masks have one bit for each call. */
byte sentMask, appliedMask, cancelledMask;
byte runningMask, unknownMask, acknowledgedMask; /* what the client knows about the sent commits */
byte deniedMask;                                 /* used only by the property */

active [CALL_COUNT] proctype call() {
  atomic { sentMask = sentMask | OWN_BIT; runningMask = runningMask | OWN_BIT }
end:
  do
  :: atomic { appliedMask == 0 && !(cancelledMask & OWN_BIT) ->
       appliedMask = OWN_BIT;
       CHECK(denial_is_final, !(deniedMask & OWN_BIT))
     }
  :: atomic { (runningMask & OWN_BIT) ->
       runningMask = runningMask ^ OWN_BIT;
       if
       :: unknownMask = unknownMask | OWN_BIT
       :: appliedMask == OWN_BIT -> acknowledgedMask = OWN_BIT
       :: appliedMask != OWN_BIT -> cancelledMask = cancelledMask | OWN_BIT /* an abort */
       fi
     }
  od
}

/* Repeat.joinOpenIds, then JoinedIdLookup */
active proctype repeat() {
  byte namedMask, earlierMask;
end:
  atomic { unknownMask != 0 -> namedMask = unknownMask }
  atomic {
    earlierMask = sentMask;
#ifndef MUTANT_RULE_9_ID_LISTED_AT_START
    namedMask = namedMask | unknownMask;
#endif
#ifndef MUTANT_RULE_9_ID_OMITS_RUNNING_CALL
    namedMask = namedMask | runningMask;
#endif
#ifndef MUTANT_RULE_9_ID_OMITS_ACKNOWLEDGED_CALL
    namedMask = namedMask | acknowledgedMask;
#endif
#ifdef MUTANT_RULE_9_ID_OF_ONE_COMMIT
    namedMask = namedMask & -namedMask;
#endif
  }
  atomic {
    cancelledMask = cancelledMask | (namedMask & ~appliedMask);
    if :: !(namedMask & appliedMask) -> deniedMask = earlierMask :: else fi;
    CHECK(denial_is_final, !(deniedMask & appliedMask))
  }
}
