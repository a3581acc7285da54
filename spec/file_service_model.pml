/*
 * Rule 17: stored files. One stripe has three of four storage nodes, at f = 1. A writer uploads
 * files, each of which replaces the one before it. Nodes learn layouts and lists of live files
 * late, repair, and delete. The log is abstract: a seal ends an epoch's appends, and `version`
 * counts the changes of the catalog. A fault may follow another only after the cluster has
 * reported itself fully replicated.
 */
#include "promises.pml"
#include "choice.pml"

#define NODE_COUNT 4
#define QUORUM_SIZE 2
#ifndef FILE_COUNT
#define FILE_COUNT 1
#endif
#ifndef EPOCH_COUNT
#define EPOCH_COUNT 2
#endif
#ifndef FAULT_LIMIT
#define FAULT_LIMIT 1
#endif
#define VERSION_COUNT (2 * FILE_COUNT + 1)

hidden byte live_file_has_copy;


#define BIT(index) (1 << (index))
#define HAS(mask, index) (((mask) & BIT(index)) != 0)
#define countNodes(mask) (HAS(mask, 0) + HAS(mask, 1) + HAS(mask, 2) + HAS(mask, 3))

/* The layouts. Node 3 is the first spare. */
byte epoch;
byte spares[EPOCH_COUNT] = 3;
byte startVersions[EPOCH_COUNT];
#define getMembers(someEpoch) (BIT(NODE_COUNT) - 1 - BIT(spares[someEpoch]))

/* The catalog. A file's upload offset is its index. */
byte version;
byte liveFiles[VERSION_COUNT];
byte minUploadOffsets[VERSION_COUNT];

/* The storage nodes. An incarnation is named in the epochs from `firstEpochs` on. */
byte nodeEpochs[NODE_COUNT];
byte firstEpochs[NODE_COUNT];
byte nodeVersions[NODE_COUNT];
byte intactFiles[NODE_COUNT];
byte damagedFiles[NODE_COUNT];
byte inventoryHolders[NODE_COUNT]; /* the members that have told a former member of file 0 */
#define isNamed(node, someEpoch) (spares[someEpoch] != node && firstEpochs[node] <= someEpoch)
#define isListed(node, file) HAS(liveFiles[nodeVersions[node]], file)

/* The writer. */
byte writerEpoch, writerFile, confirmers;
bool isManifestSent;

byte faultCount;
bool isFaultAllowed = true;

#ifdef MUTANT_RULE_17_OLD_LIST_COUNTS
#define hasCurrentList(node) true
#else
#define hasCurrentList(node) (nodeVersions[node] >= startVersions[epoch])
#endif
#ifdef MUTANT_RULE_17_IGNORE_DAMAGED_UPLOAD
#define getNeededFiles(node) liveFiles[nodeVersions[node]]
#else
#define getNeededFiles(node) (liveFiles[nodeVersions[node]] | damagedFiles[node])
#endif
#ifdef MUTANT_RULE_17_REPAIRED_WITHOUT_FILES
#define holdsFiles(node) true
#else
#define holdsFiles(node) ((getNeededFiles(node) & ~intactFiles[node]) == 0)
#endif
#define isRepaired(node) \
  (spares[epoch] == node || \
   (isNamed(node, epoch) && nodeEpochs[node] == epoch && hasCurrentList(node) && holdsFiles(node)))
#define allIntactFiles (intactFiles[0] | intactFiles[1] | intactFiles[2] | intactFiles[3])

#define countLiveCopies(node) ((intactFiles[node] & liveFiles[version]) != 0)

/* The live file has a copy, and survives the next fault if one is allowed. */
inline check_copies() {
  CHECK(live_file_has_copy,
        liveFiles[version] == 0 ||
        countLiveCopies(0) + countLiveCopies(1) + countLiveCopies(2) + countLiveCopies(3) > isFaultAllowed)
}

/* By symmetry, node 0 is the first to leave. */
inline change_epoch(spare) {
  epoch + 1 < EPOCH_COUNT && (epoch > 0 || spare == 0 || spare == 3) ->
  epoch++;
  spares[epoch] = spare;
  startVersions[epoch] = version
}

inline adopt_layout(node) {
  nodeEpochs[node] < epoch ->
  nodeEpochs[node] = epoch;
  inventoryHolders[node] = 0
}

inline adopt_list(node) {
  nodeVersions[node] < version -> nodeVersions[node]++
}

/* Publication.restartConfirmation */
inline adopt_writer_layout() {
  writerEpoch < epoch ->
  writerEpoch = epoch;
  isManifestSent = false;
#ifndef MUTANT_RULE_17_CONFIRMATION_OF_OLD_EPOCH
  confirmers = 0
#endif
}

/* StoreFile and FileStored. A node that is sealed or replaced may still confirm. */
inline store_file(node) {
  writerFile < FILE_COUNT && !HAS(confirmers, node) && nodeEpochs[node] == writerEpoch &&
  isNamed(node, writerEpoch) ->
  intactFiles[node] = intactFiles[node] | BIT(writerFile);
  damagedFiles[node] = damagedFiles[node] & ~BIT(writerFile);
  confirmers = confirmers | BIT(node)
}

inline send_manifest() {
#ifdef MUTANT_RULE_17_ONE_COPY
  !isManifestSent && countNodes(confirmers) >= QUORUM_SIZE - 1 ->
#else
  !isManifestSent && countNodes(confirmers) >= QUORUM_SIZE ->
#endif
  isManifestSent = true
}

inline end_upload() {
  writerFile++;
  confirmers = 0;
  isManifestSent = false
}

inline release_manifest() {
#ifdef MUTANT_RULE_17_MANIFEST_IN_LATER_EPOCH
  isManifestSent ->
#else
  isManifestSent && writerEpoch == epoch ->
#endif
  if
#ifndef MUTANT_RULE_17_LATE_MANIFEST_COUNTS
  :: writerFile < minUploadOffsets[version] -> skip
#endif
  :: else ->
    version++;
    liveFiles[version] = BIT(writerFile);
    minUploadOffsets[version] = writerFile + 1
  fi;
  end_upload();
  check_copies()
}

/* A later checkpoint request ends the upload, which its writer may not know. */
inline abandon_upload() {
  writerFile < FILE_COUNT && minUploadOffsets[version] <= writerFile ->
  version++;
  liveFiles[version] = liveFiles[version - 1];
  minUploadOffsets[version] = writerFile + 1
}

inline repair_file(node, file) {
  isNamed(node, nodeEpochs[node]) && HAS(getNeededFiles(node) & ~intactFiles[node], file) &&
  HAS(allIntactFiles, file) ->
  intactFiles[node] = intactFiles[node] | BIT(file);
  damagedFiles[node] = damagedFiles[node] & ~BIT(file)
}

inline delete_file(node, file) {
  intactFiles[node] = intactFiles[node] & ~BIT(file);
  damagedFiles[node] = damagedFiles[node] & ~BIT(file);
  check_copies()
}

inline delete_obsolete_file(node, file) {
#ifdef MUTANT_RULE_17_DELETE_UPLOAD
  HAS(intactFiles[node] | damagedFiles[node], file) && !isListed(node, file) ->
#else
  HAS(intactFiles[node] | damagedFiles[node], file) && !isListed(node, file) &&
  file < minUploadOffsets[nodeVersions[node]] ->
#endif
  delete_file(node, file)
}

/* InventoryRequest and Inventory */
inline report_inventory(node, member) {
  spares[nodeEpochs[node]] == node && HAS(intactFiles[node], 0) && isListed(node, 0) &&
  !HAS(inventoryHolders[node], member) && HAS(intactFiles[member], 0) &&
  nodeEpochs[member] == nodeEpochs[node] && isNamed(member, nodeEpochs[node]) ->
  inventoryHolders[node] = inventoryHolders[node] | BIT(member)
}

inline hand_over_file(node) {
#ifdef MUTANT_RULE_17_FORMER_MEMBER_DELETES
  spares[nodeEpochs[node]] == node && HAS(intactFiles[node], 0) ->
#else
  inventoryHolders[node] == getMembers(nodeEpochs[node]) ->
#endif
  inventoryHolders[node] = 0;
  delete_file(node, 0)
}

inline record_fault() {
  faultCount++;
  isFaultAllowed = false;
  check_copies()
}

/* A restart with an empty or an old disk. The worst old disk has an old list and no file. */
inline lose_disk(node) {
  isFaultAllowed && faultCount < FAULT_LIMIT ->
  firstEpochs[node] = epoch + 1;
  nodeVersions[node] = 0;
  intactFiles[node] = 0;
  damagedFiles[node] = 0;
  inventoryHolders[node] = 0;
  record_fault()
}

/* Damage that the node has noticed. Until then, the next fault would exceed the tolerance. */
inline damage_files(node) {
  isFaultAllowed && faultCount < FAULT_LIMIT && intactFiles[node] != 0 ->
  damagedFiles[node] = damagedFiles[node] | intactFiles[node];
  intactFiles[node] = 0;
  record_fault()
}

inline report_full_replication() {
  !isFaultAllowed && isRepaired(0) && isRepaired(1) && isRepaired(2) && isRepaired(3) ->
  isFaultAllowed = true;
  check_copies()
}

active proctype Cluster() {
end:
  do
  ANY(NODE_COUNT, change_epoch)
  ANY(NODE_COUNT, adopt_layout)
  ANY(NODE_COUNT, adopt_list)
  STEP(adopt_writer_layout())
  ANY(NODE_COUNT, store_file)
  STEP(send_manifest())
  STEP(release_manifest())
  STEP(abandon_upload())
  ANY_PAIR(NODE_COUNT, FILE_COUNT, repair_file)
  ANY_PAIR(NODE_COUNT, FILE_COUNT, delete_obsolete_file)
  ANY_PAIR(NODE_COUNT, NODE_COUNT, report_inventory)
  ANY(NODE_COUNT, hand_over_file)
  ANY(NODE_COUNT, lose_disk)
  ANY(NODE_COUNT, damage_files)
  STEP(report_full_replication())
  od
}
