/*
 * Rule 16: witnesses. A cluster releases offsets, fails over, restarts, and is rolled back to one
 * copy of all disks. Its gateway can have an old layout. A client keeps its latest witness, and
 * another sender makes witnesses up. Each offset has a serial number, which only the properties read.
 */
#include "promises.pml"
#include "choice.pml"

#define MAX_OFFSET 3
#define MAX_EPOCH 4
#define MAX_TIMELINE_ID 4

hidden byte stops_only_after_loss;
hidden byte presented_loss_is_detected;

typedef Log {
  byte epoch;
  byte endOffset;
  byte serials[MAX_OFFSET];
  byte timelineCount;
  byte oldestIndex; /* earlier timelines are evicted */
  byte firstEpochs[MAX_EPOCH];
  byte ids[MAX_EPOCH];
  byte startOffsets[MAX_EPOCH];
  byte acceptedLossCount
}

Log current, copy;
byte lastSerial, lastId;
bool hasCopy, hasRolledBack, isStopped;

/* The gateway's layout. */
byte gatewayEpoch, gatewayTimelineCount;

bool hasWitness;
byte witnessEpoch, witnessId, witnessOffset, witnessLossCount, witnessSerial;
bool isWitnessAccepted; /* used only by the properties */

hidden byte loopIndex, foundIndex, lacksOffset, staleEpoch, staleTimelineCount;

#define isWitnessLost (witnessOffset >= current.endOffset || current.serials[witnessOffset] != witnessSerial)

inline copy_log(target, source) {
  target.epoch = source.epoch;
  target.endOffset = source.endOffset;
  target.timelineCount = source.timelineCount;
  target.oldestIndex = source.oldestIndex;
  target.acceptedLossCount = source.acceptedLossCount;
  for (loopIndex : 0 .. MAX_OFFSET - 1) { target.serials[loopIndex] = source.serials[loopIndex] }
  for (loopIndex : 0 .. MAX_EPOCH - 1) {
    target.firstEpochs[loopIndex] = source.firstEpochs[loopIndex];
    target.ids[loopIndex] = source.ids[loopIndex];
    target.startOffsets[loopIndex] = source.startOffsets[loopIndex]
  }
}

/* SealMerge.createNextLayout after a seal that depends on restarted replicas */
inline start_timeline() {
  current.epoch++;
  lastId++;
  current.firstEpochs[current.timelineCount] = current.epoch;
#ifndef MUTANT_RULE_16_NO_INCARNATION
  current.ids[current.timelineCount] = lastId;
#endif
  current.startOffsets[current.timelineCount] = current.endOffset;
  current.timelineCount++
}

inline adopt_layout() {
  gatewayEpoch = current.epoch;
  gatewayTimelineCount = current.timelineCount
}

inline release_offset() {
  !isStopped && lastSerial < MAX_OFFSET ->
  lastSerial++;
  current.serials[current.endOffset] = lastSerial;
  current.endOffset++
}

inline fail_over() {
  current.epoch < MAX_EPOCH -> current.epoch++
}

inline restart_replicas() {
  current.epoch < MAX_EPOCH && lastId < MAX_TIMELINE_ID -> start_timeline()
}

inline evict_timeline() {
  current.oldestIndex + 1 < gatewayTimelineCount -> current.oldestIndex++
}

inline copy_disks() {
  !hasCopy && current.epoch < MAX_EPOCH ->
  hasCopy = true;
  copy_log(copy, current)
}

inline roll_back_disks() {
  hasCopy && !hasRolledBack && lastId < MAX_TIMELINE_ID ->
  hasRolledBack = true;
  copy_log(current, copy);
#ifdef MUTANT_RULE_16_RECOVERY_KEEPS_TIMELINE
  current.epoch++;
#else
  start_timeline();
#endif
  adopt_layout()
}

/* LogHistory.lacksOffset */
inline compare_witness(presentedEpoch, presentedId, offset) {
  foundIndex = MAX_EPOCH;
  for (loopIndex : current.oldestIndex .. gatewayTimelineCount - 1) {
    if :: current.firstEpochs[loopIndex] == presentedEpoch && current.ids[loopIndex] == presentedId -> foundIndex = loopIndex :: else fi
  }
  if
  :: foundIndex == MAX_EPOCH ->
#ifdef MUTANT_RULE_16_EVICTED_TIMELINE_IS_LOST
    lacksOffset = true
#else
    lacksOffset = presentedEpoch >= current.firstEpochs[current.oldestIndex]
#endif
  :: else -> lacksOffset = foundIndex + 1 < gatewayTimelineCount && offset >= current.startOffsets[foundIndex + 1]
  fi
}

/* WitnessService.detectLoss */
inline detect_loss() {
  compare_witness(witnessEpoch, witnessId, witnessOffset);
  if
  :: hasWitness && lacksOffset && witnessLossCount >= current.acceptedLossCount ->
    CHECK(stops_only_after_loss, isWitnessLost && !isWitnessAccepted);
    isStopped = true
  :: else
  fi
}

inline present_witness() {
#ifndef MUTANT_RULE_16_STALE_GATEWAY_DECIDES
  witnessEpoch <= gatewayEpoch ->
#endif
  detect_loss()
}

/* WitnessService.sendReply, after a read barrier. Afterwards the client returns to the stale gateway. */
inline exchange_witness() {
  current.endOffset > current.startOffsets[current.oldestIndex] ->
  staleEpoch = gatewayEpoch;
  staleTimelineCount = gatewayTimelineCount;
  adopt_layout();
  detect_loss();
  CHECK(presented_loss_is_detected,
        !hasWitness || !isWitnessLost || current.oldestIndex > 0 || (lacksOffset && (isStopped || isWitnessAccepted)));
  REACH(WITNESS_LOSS_OF_REUSED_OFFSET, isStopped && witnessOffset < current.endOffset);
  if
  :: !hasWitness || !lacksOffset ->
    hasWitness = true;
    isWitnessAccepted = false;
    witnessOffset = current.endOffset - 1;
    witnessSerial = current.serials[witnessOffset];
    witnessLossCount = current.acceptedLossCount;
    for (loopIndex : current.oldestIndex .. current.timelineCount - 1) {
      if
#ifndef MUTANT_RULE_16_WITNESS_NAMES_EMPTY_TIMELINE
      :: current.startOffsets[loopIndex] > witnessOffset
#endif
      :: else -> witnessEpoch = current.firstEpochs[loopIndex]; witnessId = current.ids[loopIndex]
      fi
    }
  :: else
  fi;
  gatewayEpoch = staleEpoch;
  gatewayTimelineCount = staleTimelineCount
}

/* Without the key, a sender can name any timeline and offset, but cannot sign them. */
inline present_forged_witness(timelineIndex, offset) {
  compare_witness(current.firstEpochs[timelineIndex], current.ids[timelineIndex], offset);
#ifdef MUTANT_RULE_16_SIGNATURE_NOT_CHECKED
  CHECK(stops_only_after_loss, !lacksOffset || hasRolledBack);
#endif
  skip
}

inline accept_loss() {
  isStopped ->
  isStopped = false;
#ifndef MUTANT_RULE_16_ACCEPTANCE_KEEPS_WITNESSES
  current.acceptedLossCount++;
#endif
  isWitnessAccepted = true
}

active proctype cluster() {
  d_step { start_timeline(); adopt_layout() }
  do
  STEP(release_offset())
  STEP(fail_over())
  STEP(restart_replicas())
  STEP(evict_timeline())
  STEP(adopt_layout())
  STEP(copy_disks())
  STEP(roll_back_disks())
  STEP(present_witness())
  STEP(exchange_witness())
  ANY_PAIR(2, MAX_OFFSET, present_forged_witness)
  STEP(accept_loss())
  od
}
