/*
 * Rule 9: requests with different fingerprints, and their copies, under one id that a caller has
 * fixed. Each appends its record or, after a failed condition, a cancellation.
 */
#include "promises.pml"

#define SENDER_COUNT 3
#define NO_REQUEST 0

hidden byte answer_is_of_own_request; /* a request is acknowledged exactly if its writes are applied */

bool hasRow, isRowCommitted;
byte rowFingerprint;

/* Used only by the property. */
byte appliedFingerprint = NO_REQUEST;

active [SENDER_COUNT] proctype send_request() {
  byte fingerprint;
  bool isAcknowledged;
  if :: fingerprint = 1 :: fingerprint = 2 fi;
  atomic {
    if
    :: !hasRow ->
      hasRow = true;
      rowFingerprint = fingerprint;
      if :: isRowCommitted = true; appliedFingerprint = fingerprint :: skip fi
    :: else
    fi;
#ifdef MUTANT_RULE_9_ID_WITHOUT_FINGERPRINT
    isAcknowledged = isRowCommitted
#else
    isAcknowledged = isRowCommitted && rowFingerprint == fingerprint
#endif
  }
  CHECK(answer_is_of_own_request, isAcknowledged == (appliedFingerprint == fingerprint))
}
