/*
 * Rule 9: one client runs TRANSACTION_COUNT transactions in one slot while another writes the key
 * that it reads. Messages are delayed, reordered and lost; the client and the gateway resubmit;
 * granted positions become no-ops; the sequencer is replaced.
 */
#include "promises.pml"
#include "transaction_replay.pml"

#ifndef MAX_POSITION
#define MAX_POSITION 4
#endif
#ifndef TRANSACTION_COUNT
#define TRANSACTION_COUNT 1
#endif
#ifndef RESUBMISSION_COUNT
#define RESUBMISSION_COUNT 1
#endif
#ifndef OTHER_WRITE_COUNT
#define OTHER_WRITE_COUNT 2
#endif
#ifndef FAILOVER_COUNT
#define FAILOVER_COUNT 1
#endif
#ifndef MESSAGE_COUNT
#define MESSAGE_COUNT 3
#endif
#define OTHER_SLOT 1

hidden byte exactly_once; /* at most one copy of a record takes effect */

/* The exact history, used by the properties and as the state that a gateway reads. */
byte lastWritePosition[KEY_COUNT];
byte commitPosition[TRANSACTION_COUNT + 1]; /* by sequence; 0: not committed */
bool isReportedAborted[TRANSACTION_COUNT + 1];
#define GET_VERSION(key) lastWritePosition[key]
hidden byte historyKey;

/* With a condition on a value, the other client's first write conflicts but leaves the condition true. */
#ifdef WITH_VALUE_CONDITION
#define CHANGES_VALUE(entry) (entry.body.slot != OTHER_SLOT || entry.body.sequence != 1)
#else
#define CHANGES_VALUE(entry) true
#endif

/* The condition held when its transaction began, and cannot become true again. */
inline observe_mismatch(request) {
  CHECK(promise2_serializability, GET_VERSION(0) != request.expectedVersion)
}

inline observe_outcome(reportedSequence, reportedVerdict, reportedPosition) {
  if
  :: reportedVerdict == COMMITTED ->
    CHECK(promise5_no_silent_loss, reportedPosition != 0 && commitPosition[reportedSequence] == reportedPosition)
  :: reportedVerdict == UNKNOWN
  :: else ->
    CHECK(promise1_durability, commitPosition[reportedSequence] == 0);
    isReportedAborted[reportedSequence] = true
  fi
}

inline observe_replay(entry) {
  if
  :: resultApplied && entry.body.slot != OTHER_SLOT ->
    CHECK(exactly_once, commitPosition[entry.body.sequence] == 0);
    CHECK(promise1_durability, !isReportedAborted[entry.body.sequence]);
    CHECK(promise2_serializability,
          !(entry.isConditional || CONTAINS(entry.body.readKeys, 0)) || GET_VERSION(0) == entry.expectedVersion);
    commitPosition[entry.body.sequence] = releasedPosition
  :: else
  fi;
  for (historyKey : 0 .. KEY_COUNT - 1) {
    if
    :: resultApplied && CONTAINS(entry.body.writeKeys, historyKey) && CHANGES_VALUE(entry) ->
      lastWritePosition[historyKey] = releasedPosition
    :: else
    fi
  }
  skip
}

#include "transaction_commit.pml"

Message network[MESSAGE_COUNT];
byte resubmissionCount, otherWriteCount, failoverCount;
hidden byte messageIndex;

/* A new message takes the lowest free index, which avoids states that differ only in indexes. */
#define FREE_INDEX (network[0].type == 0 -> 0 : (network[1].type == 0 -> 1 : \
                   (network[2].type == 0 -> 2 : MESSAGE_COUNT - 1)))
#define HAS_FREE_INDEX (network[FREE_INDEX].type == 0)
hidden byte freeIndex;

/* A blind write needs no read. The other kinds read key 0 and write it, or write another key. */
inline choose_transaction() {
  if
#ifdef WITH_COUNTER
  :: pendingRequest.body.delta = -(COUNTER_INITIAL_VALUE + 1) /* out of bounds until the other client adds */
#endif
  :: pendingRequest.body.writeKeys = BIT(0)
  :: preferredPosition <= releasedPosition ->
    pendingRequest.expectedVersion = GET_VERSION(0);
    if
    :: pendingRequest.body.readKeys = BIT(0); knownPosition = releasedPosition
    :: pendingRequest.isConditional = true; knownPosition = releasedPosition
#ifdef WITH_VALUE_CONDITION
    :: pendingRequest.isConditional = true /* it expects a value that it has not read */
#endif
    fi;
    if :: pendingRequest.body.writeKeys = BIT(0) :: pendingRequest.body.writeKeys = BIT(1) fi
  fi
}

inline grant_other_write(message) {
  otherWriteCount++;
  message.body.slot = OTHER_SLOT;
  message.body.sequence = otherWriteCount;
  message.body.originPosition = releasedPosition;
  message.body.writeKeys = BIT(0);
#ifdef WITH_COUNTER
  message.body.delta = 1;
#endif
  handle_GrantRequest(message)
}

/* Drops the writes at positions first..last: they are filled, or lie above a sealed segment. */
inline discard_writes(first, last) {
  for (messageIndex : 0 .. MESSAGE_COUNT - 1) {
    if
    :: network[messageIndex].type == Grant && network[messageIndex].messagePosition >= first &&
       network[messageIndex].messagePosition <= last -> clear_message(network[messageIndex])
    :: else
    fi
  }
  skip
}

/* One process for each index of the network. The last option loses the message. */
active [MESSAGE_COUNT] proctype deliver_message() {
#define current network[_pid]
  do
  :: d_step { current.type == CommitRequest -> handle_CommitRequest(current) }
#ifdef WITH_VALUE_CONDITION
  :: d_step {
      current.type == CommitRequest && current.isConditional && current.body.originPosition == 0 ->
      compare_at_initial_state(current)
    }
#endif
  :: d_step { current.type == CommitRequest -> refuse_CommitRequest(current) }
  :: d_step {
      current.type == GrantRequest && grantedPosition < MAX_POSITION ->
      handle_GrantRequest(current);
      handle_Grant(current, conflictPosition)
    }
  :: d_step {
      current.type == GrantRequest && grantedPosition < MAX_POSITION && MAY_REPEAT_COMPARISON(current) ->
      handle_GrantRequest(current);
      if
      :: conflictPosition != 0 -> repeat_comparison(current)
      :: else -> handle_Grant(current, 0)
      fi
    }
  :: d_step {
      (current.type == GrantRequest || current.type == Grant) && current.body.slot != OTHER_SLOT &&
      resubmissionCount < RESUBMISSION_COUNT && HAS_FREE_INDEX ->
      resubmissionCount++;
      freeIndex = FREE_INDEX;
      resubmit_GrantRequest(network[freeIndex], current)
    }
#ifdef MUTANT_RULE_9_BIND_DUPLICATE
  /* The sequencer filters a copy that the network made, instead of dropping it by its request id. */
  :: d_step {
      current.type == GrantRequest && resubmissionCount < RESUBMISSION_COUNT && HAS_FREE_INDEX ->
      resubmissionCount++;
      freeIndex = FREE_INDEX;
      copy_message(network[freeIndex], current)
    }
#endif
  :: d_step {
      current.type == Grant && current.messagePosition == releasedPosition + 1 ->
      handle_Release(current);
      if
      :: current.body.slot == OTHER_SLOT -> clear_message(current)
      :: else -> handle_Verdicts(current)
      fi
    }
  :: d_step { current.type == CommitReply -> handle_CommitReply(current) }
  :: d_step { current.type == Refusal -> handle_Refusal(current) }
  :: d_step { current.type != 0 && current.type != Grant -> clear_message(current) }
  od
}

active proctype client() {
  do
  :: atomic {
      pendingRequest.type == 0 && lastSequence < TRANSACTION_COUNT && HAS_FREE_INDEX ->
      choose_transaction();
      d_step { freeIndex = FREE_INDEX; send_CommitRequest(network[freeIndex]) }
    }
  :: d_step {
      pendingRequest.type != 0 && resubmissionCount < RESUBMISSION_COUNT && HAS_FREE_INDEX ->
      resubmissionCount++;
      freeIndex = FREE_INDEX;
      resubmit_CommitRequest(network[freeIndex])
    }
#ifdef WITH_CANCELLATION
  :: d_step {
      pendingRequest.type != 0 && resubmissionCount < RESUBMISSION_COUNT && HAS_FREE_INDEX ->
      resubmissionCount++;
      freeIndex = FREE_INDEX;
      send_cancellation(network[freeIndex])
    }
#endif
  :: d_step { pendingRequest.type != 0 -> handle_deadline() }
#ifndef MUTANT_RULE_9_PREFERRED_POSITION_WITHOUT_TIMEOUT
  :: d_step { preferredPosition > releasedPosition -> preferredPosition = 0 }
#endif
  od
}

active proctype environment() {
  do
  :: d_step {
      otherWriteCount < OTHER_WRITE_COUNT && grantedPosition < MAX_POSITION && HAS_FREE_INDEX ->
      freeIndex = FREE_INDEX;
      grant_other_write(network[freeIndex])
    }
  :: d_step {
      releasedPosition < grantedPosition ->
      releasedPosition++;
      discard_writes(releasedPosition, releasedPosition)
    }
  :: d_step {
      failoverCount < FAILOVER_COUNT ->
      failoverCount++;
      discard_writes(releasedPosition + 1, grantedPosition);
      replace_sequencer()
    }
  od
}

/* A retry never waits forever for a conflicting position that a failover discarded. */
ltl retry_progress { [] <> (preferredPosition <= releasedPosition) }
