/*
 * Rule 9: the path of a record from the client through a gateway, the sequencer's filter and replay,
 * and back. A Message is one copy of a request in flight; each handler turns it into the next
 * message of the path. The including model defines the observe_* inlines and GET_VERSION.
 * Refusal stands for every reply that is not from the log: a CommitReply without isFromLog too.
 */
mtype = { CommitRequest, GrantRequest, Grant, Refusal, Verdicts, CommitReply };

typedef Message {
  mtype type; /* 0: no message */
  Record body;
  bit isResubmission;
  bit isSuperseded;  /* the gateway has since sent this record again */
  bit isConditional; /* requires COMPARED_KEY to have expectedVersion */
  byte expectedVersion;
  mtype verdict;
  byte messagePosition /* the granted, conflicting or deciding position */
}

#define COMPARED_KEY 0

hidden Message emptyMessage;

/* Client: one slot, with one request at a time. */
Message pendingRequest;
byte lastSequence;
byte knownPosition;     /* the highest released position that the client has seen */
byte preferredPosition; /* the conflicting position of the last Refusal; it may never be released */

/* Sequencer. */
ConflictTable filter;
byte grantedPosition;
byte releasedPosition;

/* A reader at the head of the log. */
Tables tables;

inline copy_message(toMessage, fromMessage) {
  toMessage.type = fromMessage.type;
  copy_record(toMessage.body, fromMessage.body);
  toMessage.isResubmission = fromMessage.isResubmission;
  toMessage.isSuperseded = fromMessage.isSuperseded;
  toMessage.isConditional = fromMessage.isConditional;
  toMessage.expectedVersion = fromMessage.expectedVersion;
  toMessage.verdict = fromMessage.verdict;
  toMessage.messagePosition = fromMessage.messagePosition
}

inline clear_message(message) {
  copy_message(message, emptyMessage)
}

hidden byte replySequence;

/* Replaces a request with its reply, which keeps only the sequence. */
inline send_reply(message, replyType, replyVerdict, replyPosition) {
  replySequence = message.body.sequence;
  clear_message(message);
  message.type = replyType;
  message.body.sequence = replySequence;
  message.verdict = replyVerdict;
  message.messagePosition = replyPosition
}

/* ---- Client ---- */

/* The caller has set the reads, the writes and the comparison of pendingRequest. */
inline send_CommitRequest(message) {
  lastSequence++;
  preferredPosition = 0;
  pendingRequest.type = CommitRequest;
  pendingRequest.body.sequence = lastSequence;
  pendingRequest.body.originPosition = knownPosition;
  pendingRequest.body.snapshot = knownPosition;
#ifdef WITH_RENEWED_ORIGIN
  /* A long transaction: it read the initial state, and its origin position is a later one. */
  if
  :: pendingRequest.body.readKeys != 0 -> pendingRequest.body.snapshot = 0; pendingRequest.expectedVersion = 0
  :: else
  fi;
#endif
  copy_message(message, pendingRequest)
}

inline resubmit_CommitRequest(message) {
  pendingRequest.isResubmission = true;
  copy_message(message, pendingRequest)
}

inline send_cancellation(message) {
  resubmit_CommitRequest(message);
  convert_to_cancellation(message.body);
  message.isConditional = false
}

inline complete_request(outcome, position) {
  observe_outcome(lastSequence, outcome, position);
  clear_message(pendingRequest)
}

/* The slot is free for the next sequence while copies of this one may still be in flight. */
inline handle_deadline() {
#ifdef MUTANT_RULE_9_DEADLINE_IS_ABORT
  complete_request(CONFLICT, 0)
#else
  complete_request(UNKNOWN, 0)
#endif
}

#ifdef MUTANT_RULE_9_REPLY_IGNORES_SEQUENCE
#define IS_AWAITED(reply) (pendingRequest.type != 0)
#else
#define IS_AWAITED(reply) (pendingRequest.type != 0 && reply.body.sequence == lastSequence)
#endif

inline handle_CommitReply(message) {
  if
  :: IS_AWAITED(message) ->
    knownPosition = MAX(knownPosition, message.messagePosition);
    complete_request(message.verdict, message.messagePosition)
  :: else
  fi;
  clear_message(message)
}

/* After a resubmission another copy may commit, so only the log may answer. */
inline handle_Refusal(message) {
  if
#ifdef MUTANT_RULE_9_REFUSAL_FINAL_AFTER_CLIENT_RESUBMISSION
  :: IS_AWAITED(message) ->
#else
  :: IS_AWAITED(message) && !pendingRequest.isResubmission ->
#endif
    preferredPosition = message.messagePosition;
#ifdef MUTANT_RULE_9_ORIGIN_FROM_REFUSAL
    knownPosition = MAX(knownPosition, preferredPosition);
#endif
    complete_request(CONFLICT, 0)
  :: else
  fi;
  clear_message(message)
}

/* ---- Gateway ---- */

/* Admission control. */
inline refuse_CommitRequest(message) {
  send_reply(message, Refusal, 0, 0)
}

/* The comparison of a resubmission may have failed because an earlier copy committed. */
inline handle_failed_comparison(message) {
  if
  :: !message.isResubmission -> send_reply(message, Refusal, 0, 0)
#ifdef MUTANT_RULE_9_FAILED_COMPARISON_SKIPS_LOG
  :: else -> send_reply(message, CommitReply, CANCELLED, 0)
#else
  :: else -> convert_to_cancellation(message.body)
#endif
  fi
}

/* A reader compares at snapshot, where COMPARED_KEY has comparedVersion. The request becomes a normal record. */
inline handle_CompareReply(message, comparedSnapshot, comparedVersion) {
  message.type = GrantRequest;
  message.body.snapshot = comparedSnapshot;
#ifdef MUTANT_RULE_9_ORIGIN_FROM_GATEWAY
  message.body.originPosition = comparedSnapshot;
#endif
#ifndef MUTANT_RULE_8_COMPARISON_NOT_IN_READS
  message.body.readKeys = BIT(COMPARED_KEY);
#endif
  if
  :: comparedVersion != message.expectedVersion -> observe_mismatch(message); handle_failed_comparison(message)
  :: else
  fi
}

/* The snapshot includes the watermark of a barrier, whether the comparison waited for it or ran beside it. */
inline handle_CommitRequest(message) {
  if
  :: message.isConditional -> handle_CompareReply(message, releasedPosition, GET_VERSION(COMPARED_KEY))
  :: else -> message.type = GrantRequest
  fi
}

/* Rule 10: a reader that is still at the initial state compares. Its mismatch only leads to another comparison. */
inline compare_at_initial_state(message) {
  if
#ifdef MUTANT_RULE_10_STALE_MISMATCH_IS_FINAL
  :: true -> handle_CompareReply(message, 0, 0)
#else
  :: message.expectedVersion == 0 -> handle_CompareReply(message, 0, 0)
  :: else
#endif
  fi
}

/* The filter has refused the only copy that this gateway sent, so the request can start again with its id. */
inline repeat_comparison(message) {
  message.type = CommitRequest;
  message.isSuperseded = false;
  message.body.readKeys = 0
}

/*
 * After a timeout, a Filled or a new epoch. The original may still be released. So may one that has no Grant
 * yet: a GrantRequest here also stands for a BindRequest, which takes effect without the gateway.
 */
inline resubmit_GrantRequest(message, original) {
  copy_message(message, original);
  message.type = GrantRequest;
  message.messagePosition = 0;
#if defined(MUTANT_RULE_9_BIND_TIMEOUT_UNMARKED)
  message.isResubmission = (original.isResubmission || original.type == Grant);
#elif !defined(MUTANT_RULE_9_GATEWAY_RESUBMISSION_UNMARKED)
  message.isResubmission = true;
#endif
#ifndef MUTANT_RULE_9_REFUSAL_FINAL_AFTER_GATEWAY_RESUBMISSION
  original.isSuperseded = (original.type == GrantRequest && !original.isResubmission)
#endif
}

#ifdef MUTANT_RULE_9_COMPARISON_REPEATED_AFTER_RESUBMISSION
#define MAY_REPEAT_COMPARISON(message) message.isConditional
#else
#define MAY_REPEAT_COMPARISON(message) (message.isConditional && !message.isSuperseded)
#endif

/* A Grant with a position stays in flight, as the gateway's Write, until that position is released. */
inline handle_Grant(message, refusedPosition) {
  if
  :: refusedPosition != 0 && message.isSuperseded -> clear_message(message)
  :: refusedPosition != 0 && !message.isSuperseded -> send_reply(message, Refusal, 0, refusedPosition)
  :: else ->
    message.isSuperseded = false;
#ifdef MUTANT_RULE_9_GRANT_IS_COMMIT
    send_reply(message, CommitReply, COMMITTED, grantedPosition)
#endif
  fi
}

/* After a CONFLICT, a further comparison can add mismatches to this reply, but does not change its verdict. */
inline handle_Verdicts(message) {
  send_reply(message, CommitReply, resultVerdict, resultPosition)
}

/* ---- Sequencer ---- */

/* The filter cannot know whether a granted record commits, or is released at all. Sets conflictPosition. */
inline handle_GrantRequest(message) {
  conflictPosition = 0;
  if
#ifdef MUTANT_RULE_9_FILTER_REFUSES_RESUBMISSION
  :: true -> check_reads(filter, message.body)
#else
  :: !message.isResubmission -> check_reads(filter, message.body)
  :: else
#endif
  fi;
  message.type = Grant;
  if
  :: conflictPosition == 0 ->
    grantedPosition++;
    message.messagePosition = grantedPosition;
    insert_writes(filter, message.body.writeKeys, grantedPosition)
  :: else
  fi
}

/* The next epoch grants the offsets above the sealed segment again. */
inline replace_sequencer() {
  grantedPosition = releasedPosition;
  copy_conflict_table(filter, emptyTables.conflicts)
}

/* ---- Reader ---- */

inline handle_Release(message) {
  releasedPosition++;
#ifdef MUTANT_RULE_9_REPLAY_TRUSTS_FILTER
  message.body.snapshot = (message.isResubmission -> message.body.snapshot : releasedPosition - 1);
#endif
  replay_record(tables, message.body, releasedPosition);
  observe_replay(message);
  message.type = Verdicts
}
