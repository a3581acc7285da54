/*
 * Rule 19: a primary and its standby. Each cluster's log and layouts are those of rules 1-7, so a
 * change of epoch is one step. The mirror and the operator act on old layouts, requests wait at the
 * layout servers for any time, and a seal loses any unreleased offset. Each commit has a serial
 * number, which only the properties read.
 */
#include "promises.pml"
#include "choice.pml"

#ifndef OFFSET_COUNT
#define OFFSET_COUNT 3
#endif
#ifndef EPOCH_LIMIT
#define EPOCH_LIMIT 6
#endif

#define PRIMARY 0
#define STANDBY 1
#define DEPOSED 2

#define NO_REQUEST 0
#define HANDOVER 1
#define PROMOTION 2
#define FAILOVER 3
#define DECLINE 4
#define ANNOUNCEMENT 5

#define NO_OP 255

hidden byte one_primary_per_history;
hidden byte terms_order_primaries;
hidden byte lost_history_is_deposed;
hidden byte failed_command_has_no_effect;
hidden byte replaced_primary_needs_lease;

typedef Cluster {
  byte mode;
  byte term;
  byte history;
  byte epoch;
  byte endOffset;
  byte serials[OFFSET_COUNT]; /* from endOffset on: stored, but not released */
  byte request;
  byte requestEpoch;
#ifdef WITH_LEASES
  bool expectsHandover;
  bool hasCopied; /* an offset in this term */
  bool needsNoLease;
#endif
  bool hasRequestFailed; /* used only by the properties */
  /* The other cluster, as this one's mirror has last seen it. */
  byte seenMode;
  byte seenTerm;
  byte seenHistory;
  byte seenEndOffset
}

Cluster clusters[2];
byte lastSerial, lastHistory, epochCount;

/* The gateway of cluster 0, and a read that waits there for its barrier. */
byte gatewayMode, gatewayEpoch;
bool hasRead;
byte readSerial; /* used only by the properties */

hidden byte loopIndex, hasHole;

#define own clusters[index]
#define other clusters[1 - index]
#define isHandedOver (own.seenMode == STANDBY && own.seenTerm == own.term + 1)
#ifdef MUTANT_RULE_19_FOLLOW_ANY_HISTORY
#define isFollowing (own.mode == STANDBY && own.seenMode == PRIMARY)
#else
#define isFollowing \
  (own.mode == STANDBY && own.seenHistory == own.history && \
   (isHandedOver || (own.seenMode == PRIMARY && own.seenTerm == own.term)))
#endif

inline check_properties() {
  CHECK(one_primary_per_history,
        clusters[0].mode != PRIMARY || clusters[1].mode != PRIMARY || clusters[0].history != clusters[1].history);
  CHECK(terms_order_primaries,
        clusters[0].mode != PRIMARY || clusters[1].mode != PRIMARY || clusters[0].term != clusters[1].term);
  CHECK(lost_history_is_deposed, clusters[0].history == clusters[1].history || clusters[0].term != clusters[1].term);
  if
  :: clusters[0].history == clusters[1].history ->
     for (loopIndex : 0 .. OFFSET_COUNT - 1) {
       CHECK(promise4_write_once,
             loopIndex >= clusters[0].endOffset || loopIndex >= clusters[1].endOffset ||
             clusters[0].serials[loopIndex] == clusters[1].serials[loopIndex])
     }
     CHECK(promise1_durability, clusters[0].mode != PRIMARY || clusters[0].endOffset >= clusters[1].endOffset);
     CHECK(promise1_durability, clusters[1].mode != PRIMARY || clusters[1].endOffset >= clusters[0].endOffset)
  :: else -> skip
  fi;
  REACH(WITNESS_SWITCHBACK, clusters[0].mode == PRIMARY && clusters[0].term == 2 && clusters[0].endOffset == 2)
}

inline append_commit(index) {
#ifdef MUTANT_RULE_19_STANDBY_GRANTS
  own.endOffset < OFFSET_COUNT && own.serials[own.endOffset] == 0 ->
#else
  own.mode == PRIMARY && own.endOffset < OFFSET_COUNT ->
#endif
  lastSerial++;
  own.serials[own.endOffset] = lastSerial;
  own.endOffset++;
  check_properties()
}

/* PrimaryLink: a layout, and the releases of its epoch */
inline observe_other(index) {
  own.mode == STANDBY ->
  own.seenMode = other.mode;
  own.seenTerm = other.term;
  own.seenHistory = other.history;
  own.seenEndOffset = other.endOffset
}

/* EntryWriter: the writes become durable in any order */
inline copy_offset(index, offset) {
  isFollowing && offset >= own.endOffset && offset < own.seenEndOffset && own.serials[offset] == 0 ->
  own.serials[offset] = other.serials[offset];
  CHECK(promise3_consistent_prefix, own.seenHistory == own.history)
}

inline release_offset(index) {
  own.mode == STANDBY && own.endOffset < OFFSET_COUNT && own.serials[own.endOffset] != 0 ->
  own.endOffset++;
#ifdef WITH_LEASES
  own.hasCopied = true;
#endif
  check_properties()
}

inline submit_request(index, kind) {
  own.request = kind;
  own.requestEpoch = own.epoch;
  own.hasRequestFailed = false
}

/* RoleCommand.settleFailure. Any copy of the request may have escaped its expiry and withdrawal. */
inline report_failure(index) {
#ifdef MUTANT_RULE_19_FAILURE_BEFORE_EPOCH_ENDS
  own.request != NO_REQUEST ->
#else
  own.request != NO_REQUEST && own.requestEpoch != own.epoch ->
#endif
  own.hasRequestFailed = true
}

/* RoleChanges.planSwitchover */
inline request_handover(index) {
#ifdef MUTANT_RULE_19_HANDOVER_WITHOUT_STANDBY
  own.mode == PRIMARY ->
#else
  own.mode == PRIMARY && other.mode == STANDBY && other.term == own.term && other.history == own.history ->
#endif
#if defined(WITH_LEASES) && !defined(MUTANT_RULE_19_HANDOVER_WITHOUT_ANNOUNCEMENT)
  if
  :: other.expectsHandover -> submit_request(index, HANDOVER)
  :: else ->
     other.request = ANNOUNCEMENT;
     other.requestEpoch = other.epoch
  fi
#else
  submit_request(index, HANDOVER)
#endif
}

/* Mirror.copyItems */
inline request_promotion(index) {
#if defined(MUTANT_RULE_19_PROMOTE_BEFORE_END)
  isFollowing && isHandedOver ->
#elif defined(MUTANT_RULE_19_PROMOTE_AFTER_ANY_STANDBY)
  own.mode == STANDBY && own.seenMode == STANDBY && own.endOffset >= own.seenEndOffset ->
#else
  isFollowing && isHandedOver && own.endOffset >= own.seenEndOffset ->
#endif
  submit_request(index, PROMOTION)
}

/* Mirror.retryRequests, after its timeout */
inline request_decline(index) {
  isFollowing && isHandedOver -> submit_request(index, DECLINE)
}

/* standby promote --force, with any state of the other cluster */
inline request_failover(index) {
  own.mode == STANDBY && lastHistory < 2 -> submit_request(index, FAILOVER)
}

#ifdef WITH_LEASES
/* Replication.toFailoverTerm. standby_return_model.pml shows what a lease then prevents. */
inline update_lease_need(index) {
  if
  :: own.request == ANNOUNCEMENT -> own.expectsHandover = true
#ifndef MUTANT_RULE_19_DECLINE_ENDS_ANNOUNCEMENT
  :: own.request == DECLINE -> own.hasCopied = false
#endif
  :: own.request == NO_REQUEST -> skip
  :: else ->
     CHECK(replaced_primary_needs_lease, own.request != FAILOVER || !other.needsNoLease);
     own.needsNoLease = own.request == FAILOVER && own.hasCopied && !own.expectsHandover;
     own.expectsHandover = false;
     own.hasCopied = false
  fi
}
#endif

/* LayoutAmendments.amendLayout */
inline apply_request(index) {
  if
#ifndef MUTANT_RULE_19_REQUEST_OUTLIVES_EPOCH
  :: own.requestEpoch != own.epoch -> skip
#endif
  :: else ->
     CHECK(failed_command_has_no_effect, !own.hasRequestFailed);
#ifdef WITH_LEASES
     update_lease_need(index);
#endif
     if
     :: own.request == HANDOVER -> own.mode = STANDBY; own.term++
     :: own.request == PROMOTION -> own.mode = PRIMARY; own.term++
     :: own.request == DECLINE -> own.term = own.term + 2
     :: own.request == FAILOVER ->
        own.mode = PRIMARY;
#ifdef MUTANT_RULE_19_FAILOVER_TAKES_NEXT_TERM
        own.term++;
#else
        own.term = own.term + 3;
#endif
#ifndef MUTANT_RULE_19_FAILOVER_KEEPS_HISTORY
        lastHistory++;
        own.history = lastHistory
#endif
     :: else -> skip
     fi
  fi
}

/* SealMerge. The bits of lostMask select the unreleased offsets that no reply reports. */
inline seal_epoch(index, lostMask) {
  hasHole = false;
  for (loopIndex : own.endOffset .. OFFSET_COUNT - 1) {
    if
    :: own.serials[loopIndex] == 0 || (lostMask >> (loopIndex - own.endOffset)) & 1 ->
       own.serials[loopIndex] = 0;
       hasHole = true
#ifndef MUTANT_RULE_19_SEAL_FILLS_HOLES
    :: else -> own.serials[loopIndex] = (hasHole -> 0 : own.serials[loopIndex])
#else
    :: else -> skip
#endif
    fi
  }
  for (loopIndex : own.endOffset .. OFFSET_COUNT - 1) {
    if
    :: own.serials[loopIndex] != 0 ->
       do
       :: own.endOffset <= loopIndex ->
          own.serials[own.endOffset] = (own.serials[own.endOffset] == 0 -> NO_OP : own.serials[own.endOffset]);
          own.endOffset++
       :: else -> break
       od
    :: else -> skip
    fi
  }
}

inline start_epoch(index) {
  own.epoch++;
  epochCount++;
  own.seenMode = DEPOSED;
  own.seenTerm = 0;
  own.seenHistory = 0;
  own.seenEndOffset = 0;
  check_properties()
}

/* The controller is a layout server that has the request, or one that does not. */
inline change_epoch(index, hasRequest, lostMask) {
  epochCount < EPOCH_LIMIT ->
  seal_epoch(index, lostMask);
  if
  :: hasRequest ->
     apply_request(index);
#ifndef MUTANT_RULE_19_REQUEST_OUTLIVES_EPOCH
     own.request = NO_REQUEST /* the copies at other layout servers can have no effect */
#endif
    
  :: else -> skip
  fi;
  start_epoch(index)
}

/* A TermNotice. Only a primary signs its term. */
inline depose_cluster(index) {
  epochCount < EPOCH_LIMIT && own.mode != DEPOSED && other.mode == PRIMARY && other.term > own.term ->
  CHECK(promise5_no_silent_loss, own.history != other.history);
  seal_epoch(index, 0);
  own.mode = DEPOSED;
  start_epoch(index)
}

inline admit_read() {
  !hasRead && gatewayMode == PRIMARY && lastHistory == 0 ->
  hasRead = true;
  readSerial = lastSerial
}

/* StandbyGate.handleReplication */
inline adopt_layout() {
  gatewayEpoch != clusters[0].epoch ->
  gatewayEpoch = clusters[0].epoch;
  gatewayMode = clusters[0].mode;
#ifndef MUTANT_RULE_19_READ_OUTLIVES_HANDOVER
  hasRead = hasRead && gatewayMode == PRIMARY
#endif
}

/* Rule 7: a barrier passes only in the running epoch. */
inline finish_read() {
  hasRead && gatewayEpoch == clusters[0].epoch ->
  CHECK(promise2_serializability, lastHistory > 0 || clusters[0].endOffset >= readSerial);
  hasRead = false;
  readSerial = 0
}

active proctype clusterPair() {
  d_step { clusters[1].mode = STANDBY; clusters[1].seenMode = DEPOSED }
  do
  ANY(2, append_commit)
  ANY(2, observe_other)
  ANY_PAIR(2, OFFSET_COUNT, copy_offset)
  ANY(2, release_offset)
  ANY(2, request_handover)
  ANY(2, request_promotion)
  ANY(2, request_decline)
#ifdef WITH_FAILED_COMMANDS
  ANY(2, report_failure)
#endif
#ifdef WITH_FAILOVER
  ANY(2, request_failover)
  ANY(2, depose_cluster)
#else
  STEP(admit_read())
  STEP(adopt_layout())
  STEP(finish_read())
#endif
  ANY_PAIR(2, 4, change_epoch, 0)
  ANY_PAIR(2, 4, change_epoch, 1)
  od
}
