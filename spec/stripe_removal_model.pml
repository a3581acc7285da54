/*
 * Rules 6 and 17: the number of stripes changes. Two stripes have three nodes each, at f = 1. One item, a
 * released entry or a live file, has the stripe index 1 and f+1 copies. Epochs remove that stripe
 * and add it again, and nodes learn them late. One disk may be lost after each report of full
 * replication, and the operator may discard the nodes that are no members.
 */
#include "promises.pml"
#include "choice.pml"

#define NODE_COUNT 6
#ifndef EPOCH_COUNT
#define EPOCH_COUNT 3
#endif
#define FAULT_LIMIT 2

#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) & BIT(index)) != 0)
#define FIRST_GROUP 7
#define SECOND_GROUP 56

/* Even epochs have two stripes, and odd ones have one. */
#define getMembers(someEpoch) (((someEpoch) % 2 == 0 -> FIRST_GROUP | SECOND_GROUP : FIRST_GROUP))
/* Layout.mapStripeIndex */
#ifdef MUTANT_RULE_6_REMOVED_STRIPE_HAS_NO_OWNER
#define getOwners(someEpoch) (((someEpoch) % 2 == 0 -> SECOND_GROUP : 0))
#else
#define getOwners(someEpoch) (((someEpoch) % 2 == 0 -> SECOND_GROUP : FIRST_GROUP))
#endif

byte epoch;
byte nodeEpochs[NODE_COUNT];
byte holders = BIT(3) | BIT(4);
byte repairedNodes; /* in the epoch that each of them knows */
byte inventoryHolders[NODE_COUNT];
byte faultCount;
bool isFaultAllowed = true;

#define countHolders \
  (HAS(holders, 0) + HAS(holders, 1) + HAS(holders, 2) + HAS(holders, 3) + HAS(holders, 4) + HAS(holders, 5))
#define isRepaired(node) \
  (!HAS(getMembers(epoch), node) || (nodeEpochs[node] == epoch && HAS(repairedNodes, node)))
#define isFullyReplicated \
  (isRepaired(0) && isRepaired(1) && isRepaired(2) && isRepaired(3) && isRepaired(4) && isRepaired(5))

inline check_copies() {
  CHECK(promise1_durability, countHolders > isFaultAllowed)
}

/* The planner's conditions are omitted, because its heartbeats may be outdated. */
inline change_epoch() {
  epoch + 1 < EPOCH_COUNT -> epoch++
}

/* LogRepairer.handleLayout and FileRepairer.findMissingFiles */
inline adopt_layout(node) {
  nodeEpochs[node] < epoch ->
  nodeEpochs[node] = epoch;
#ifndef MUTANT_RULE_6_PROGRESS_OUTLIVES_STRIPE_COUNT
  repairedNodes = repairedNodes & ~BIT(node);
#endif
  inventoryHolders[node] = 0
}

inline copy_item(node) {
  HAS(getOwners(nodeEpochs[node]), node) && !HAS(holders, node) && holders != 0 ->
  holders = holders | BIT(node)
}

inline finish_repair(node) {
  HAS(getMembers(nodeEpochs[node]), node) && !HAS(repairedNodes, node) &&
  (HAS(holders, node) || !HAS(getOwners(nodeEpochs[node]), node)) ->
  repairedNodes = repairedNodes | BIT(node)
}

/* FileCleaner. A former owner keeps an entry until the trim, which is never earlier. */
inline report_inventory(node, member) {
  HAS(holders, node) && !HAS(getOwners(nodeEpochs[node]), node) &&
  HAS(getOwners(nodeEpochs[node]), member) && nodeEpochs[member] == nodeEpochs[node] &&
  HAS(holders, member) && !HAS(inventoryHolders[node], member) ->
  inventoryHolders[node] = inventoryHolders[node] | BIT(member)
}

inline hand_over_item(node) {
  inventoryHolders[node] != 0 && inventoryHolders[node] == getOwners(nodeEpochs[node]) ->
  inventoryHolders[node] = 0;
  holders = holders & ~BIT(node);
  check_copies()
}

inline lose_disk(node) {
  isFaultAllowed && faultCount < FAULT_LIMIT && HAS(holders, node) ->
  holders = holders & ~BIT(node);
  repairedNodes = repairedNodes & ~BIT(node);
  inventoryHolders[node] = 0;
  faultCount++;
  isFaultAllowed = false;
  check_copies()
}

inline report_full_replication() {
  !isFaultAllowed && isFullyReplicated ->
  isFaultAllowed = true;
  check_copies()
}

/* Reload.checkChange */
inline discard_former_members() {
#ifdef MUTANT_RULE_6_DISCARD_BEFORE_REPAIR
  (holders & ~getMembers(epoch)) != 0 ->
#else
  (holders & ~getMembers(epoch)) != 0 && isFullyReplicated ->
#endif
  holders = holders & getMembers(epoch);
  inventoryHolders[3] = 0;
  inventoryHolders[4] = 0;
  inventoryHolders[5] = 0;
  check_copies()
}

active proctype Cluster() {
end:
  do
  STEP(change_epoch())
  ANY(NODE_COUNT, adopt_layout)
  ANY(NODE_COUNT, copy_item)
  ANY(NODE_COUNT, finish_repair)
  ANY_PAIR(NODE_COUNT, NODE_COUNT, report_inventory)
  ANY(NODE_COUNT, hand_over_item)
  ANY(NODE_COUNT, lose_disk)
  STEP(report_full_replication())
  STEP(discard_former_members())
  od
}
