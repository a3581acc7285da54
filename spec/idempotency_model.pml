/*
 * Rule 9: calls with one idempotency key in different clients. Each commit has the version of the
 * key's record as its condition, and can arrive after its caller has given up. An entry holds one
 * record. The key neither expires nor is deleted.
 */
#include "promises.pml"

#define CALL_COUNT 3
#define ABSENT 0

hidden byte refusal_is_final; /* no call that was abandoned before a refused one began commits later */
hidden byte key_commits_once;

byte endPosition;
byte keyVersion = ABSENT;
bool isKeyUsed;

/* Used only by the properties. The masks have one bit for each call. */
byte abandonedMask;
byte refusedMask;
bool hasCommit;

inline write_key(isUsed) {
  endPosition++;
  keyVersion = endPosition;
  isKeyUsed = isUsed
}

inline may_abandon_call() {
  if :: abandonedMask = abandonedMask | (1 << _pid) :: skip fi
}

active [CALL_COUNT] proctype call() {
  byte earlierMask, expectedVersion, originPosition;
  bool hasFixedId;
  atomic {
    earlierMask = abandonedMask;
    originPosition = endPosition;
    if :: hasFixedId = true; may_abandon_call() :: skip fi /* an HTTP request can wait unread */
  }
attempt:
  atomic {
    if :: isKeyUsed -> goto finished :: else fi;
#ifdef MUTANT_RULE_9_FIXED_ID_PASSES_LATER_FENCE
    expectedVersion = keyVersion
#else
    expectedVersion = (hasFixedId && keyVersion > originPosition -> ABSENT : keyVersion)
#endif
  }
  if
  :: may_abandon_call();
     atomic {
       if
       :: keyVersion == expectedVersion ->
         CHECK(refusal_is_final, (refusedMask & (1 << _pid)) == 0);
         CHECK(key_commits_once, !hasCommit);
         hasCommit = true;
         write_key(true)
       :: keyVersion != expectedVersion && !hasFixedId && (abandonedMask & (1 << _pid)) == 0 -> goto attempt
       :: else
       fi
     }
  :: atomic { /* The call commits nothing. It retries its fence while the key is unused. */
#ifndef MUTANT_RULE_9_BLIND_FENCE
       !isKeyUsed;
#endif
#ifndef MUTANT_RULE_9_REFUSAL_WITHOUT_FENCE
       write_key(false);
#endif
       refusedMask = refusedMask | earlierMask
     }
  fi;
finished:
  skip
}
