/*
 * Rule 9: calls with one idempotency key in different clients. A commit requires that the key's
 * record is absent and was not written since its call's start, and can arrive at any time. Only a
 * first attempt may name an older position.
 * An entry holds one record. The key can be deleted or expire, and the reader can
 * discard its tombstone.
 */
#include "promises.pml"

#define CALL_COUNT 3

hidden byte refusal_is_final; /* no call that started before a refused one commits later */
hidden byte key_commits_once; /* until its deletion */

byte endPosition;
byte writePosition; /* of the key's record or tombstone, or 0 without one */
byte horizonPosition;
bool isKeyUsed;

/* Used only by the properties. The masks have one bit for each call. */
byte startedMask;
byte refusedMask;
bool hasCommit;

#if defined(MUTANT_RULE_9_ABSENCE_WITHOUT_ORIGIN)
#define IS_ABSENT_SINCE(position) (!isKeyUsed)
#elif defined(MUTANT_RULE_9_DISCARDED_FENCE)
#define IS_ABSENT_SINCE(position) (!isKeyUsed && writePosition <= position)
#else
#define IS_ABSENT_SINCE(position) (!isKeyUsed && writePosition <= position && horizonPosition <= position)
#endif

inline write_key(isUsed) {
  endPosition++;
  writePosition = endPosition;
  isKeyUsed = isUsed
}

active [CALL_COUNT] proctype call() {
  byte earlierMask, startPosition, originPosition;
  atomic {
    earlierMask = startedMask;
    startedMask = startedMask | (1 << _pid);
    startPosition = endPosition;
    if :: originPosition = startPosition :: skip fi
  }
attempt:
  if
  :: atomic {
       skip;
       if
       :: IS_ABSENT_SINCE(originPosition) ->
         CHECK(refusal_is_final, (refusedMask & (1 << _pid)) == 0);
         CHECK(key_commits_once, !hasCommit);
         hasCommit = true;
         write_key(true)
       :: else ->
         if
#ifdef MUTANT_RULE_9_RUNNING_CALL_PASSES_FENCE
         :: !isKeyUsed && originPosition != endPosition -> originPosition = endPosition; goto attempt
#else
         :: !isKeyUsed && originPosition != startPosition -> originPosition = startPosition; goto attempt
#endif
         :: else
         fi
       fi
     }
  :: atomic { /* The call commits nothing. It accepts any write of the key since it began as its fence. */
       skip; /* Otherwise else would also depend on the enclosing options. */
       if
#ifndef MUTANT_RULE_9_BLIND_FENCE
       :: isKeyUsed -> goto finished
#endif
       :: !isKeyUsed && writePosition > startPosition
       :: else ->
#ifdef MUTANT_RULE_9_REFUSAL_WITHOUT_FENCE
         skip
#else
         write_key(false)
#endif
       fi;
       refusedMask = refusedMask | earlierMask
     }
  fi;
finished:
  skip
}

active proctype remove_key() {
end:
  do
  :: atomic { isKeyUsed -> write_key(false); hasCommit = false }
  :: atomic { !isKeyUsed && writePosition != 0 -> horizonPosition = writePosition; writePosition = 0 }
  od
}
