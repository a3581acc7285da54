package io.sealstore.transaction.store;

import static io.sealstore.log.Invariants.createViolation;
import static io.sealstore.transaction.store.NativeMemory.NULL;
import static io.sealstore.transaction.store.TreeNodes.NOT_DELETED;
import static io.sealstore.transaction.store.TreeNodes.allocateNode;
import static io.sealstore.transaction.store.TreeNodes.findFloor;
import static io.sealstore.transaction.store.TreeNodes.findRecord;
import static io.sealstore.transaction.store.TreeNodes.getCapacity;
import static io.sealstore.transaction.store.TreeNodes.getChild;
import static io.sealstore.transaction.store.TreeNodes.getCount;
import static io.sealstore.transaction.store.TreeNodes.getDeletePosition;
import static io.sealstore.transaction.store.TreeNodes.getHeight;
import static io.sealstore.transaction.store.TreeNodes.getRecord;
import static io.sealstore.transaction.store.TreeNodes.getSizeBytes;
import static io.sealstore.transaction.store.TreeNodes.insertEntry;
import static io.sealstore.transaction.store.TreeNodes.moveEntries;
import static io.sealstore.transaction.store.TreeNodes.removeEntry;
import static io.sealstore.transaction.store.TreeNodes.setDeletePosition;
import static io.sealstore.transaction.store.TreeNodes.setRecord;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The operations on B+ trees of record addresses, one tree per partition, in sort key order. No
 * node is empty: the root of an empty tree is {@code NULL}. A root leaf starts small and doubles.
 *
 * <p>A traversal that finds only tombstones below a node marks it, and later traversals skip it. So
 * the head of a queue is found in logarithmic time, and a delete still visits no tree.
 */
final class OrderedIndex {
  private static final int MIN_LEAF_BYTES = 32;

  /** Few enough that a traversal that ends early wastes little. */
  private static final int PREFETCH_RECORD_COUNT = 16;

  private final SlabAllocator allocator;
  private final int nodeBytes;
  private final LongList prefetchedRecords = new LongList();

  OrderedIndex(SlabAllocator allocator, int nodeBytes) {
    this.allocator = allocator;
    this.nodeBytes = nodeBytes;
  }

  /** Inserts {@code record}, whose {@code key} is not in the tree, and returns the new root. */
  long insertRecord(long oldRoot, KeySlice key, long record) {
    if (oldRoot == NULL) {
      long leaf = allocateNode(allocator, MIN_LEAF_BYTES, 0);
      insertEntry(leaf, 0, record, NULL);
      return leaf;
    }
    long root = oldRoot;
    if (getSizeBytes(root) < nodeBytes && getCount(root) == getCapacity(root)) {
      root = allocateNode(allocator, 2 * getSizeBytes(oldRoot), 0);
      moveEntries(oldRoot, 0, root);
      freeNode(oldRoot);
    }
    long sibling = insertBelow(root, key, record, /* isRightmost= */ true);
    if (sibling == NULL) {
      return root;
    }
    long parent = allocateNode(allocator, nodeBytes, getHeight(root) + 1);
    insertEntry(parent, 0, getRecord(root, 0), root);
    insertEntry(parent, 1, getRecord(sibling, 0), sibling);
    return parent;
  }

  /**
   * Returns the leaf with the highest key, or {@code NULL} for an empty tree. Until the tree is
   * next traversed or changed otherwise, live records may be appended to it.
   */
  static long openLastLeaf(long node) {
    if (node == NULL) {
      return NULL;
    }
    setDeletePosition(node, NOT_DELETED);
    return getHeight(node) == 0 ? node : openLastLeaf(getChild(node, getCount(node) - 1));
  }

  /** Returns whether {@code key} is above all keys of the tree, and fits into {@code lastLeaf}. */
  static boolean canAppend(long lastLeaf, KeySlice key) {
    int count = getCount(lastLeaf);
    return count < getCapacity(lastLeaf) && key.compareSortKey(getRecord(lastLeaf, count - 1)) > 0;
  }

  /** Replaces {@code oldRecord}, which has {@code key} and must still be readable. */
  static void replaceRecord(long node, KeySlice key, long oldRecord, long record) {
    int index = findEntry(node, key, oldRecord);
    if (getHeight(node) == 0) {
      setRecord(node, index, record);
    } else {
      long child = getChild(node, index);
      replaceRecord(child, key, oldRecord, record);
      setRecord(node, index, getRecord(child, 0));
    }
  }

  /** Must be called when {@code tombstone}, which has {@code key}, becomes a live record again. */
  static void clearDeletePositions(long node, KeySlice key, long tombstone) {
    setDeletePosition(node, NOT_DELETED);
    if (getHeight(node) > 0) {
      clearDeletePositions(getChild(node, findEntry(node, key, tombstone)), key, tombstone);
    }
  }

  /**
   * Removes {@code record}, which has {@code key} and must still be readable, and returns the new
   * root.
   */
  long removeRecord(long oldRoot, KeySlice key, long record) {
    long root = oldRoot;
    removeBelow(root, key, record);
    while (getHeight(root) > 0 && getCount(root) == 1) {
      long child = getChild(root, 0);
      freeNode(root);
      root = child;
    }
    if (getCount(root) == 0) {
      freeNode(root);
      return NULL;
    }
    return root;
  }

  /**
   * Visits the records in ascending order from the last one at or below {@code start}, or with
   * {@code isReverse} in descending order from it. A null {@code start} visits all records. It may
   * omit records that were deleted at or below {@code snapshot}.
   *
   * @return false if {@code visitor} returned false, which ends the traversal
   */
  boolean visitRecords(
      long node,
      @Nullable KeySlice start,
      boolean isReverse,
      long snapshot,
      LongPredicate visitor) {
    long deletePosition = getDeletePosition(node);
    if (deletePosition != NOT_DELETED && deletePosition <= snapshot) {
      return true;
    }
    int count = getCount(node);
    int endIndex = isReverse ? count - 1 : 0;
    int startIndex = start == null ? endIndex : findFloor(node, start);
    int step = isReverse ? -1 : 1;
    boolean isLeaf = getHeight(node) == 0;
    int firstIndex = isReverse ? startIndex : Math.max(startIndex, 0);
    for (int index = firstIndex; index >= 0 && index < count; index += step) {
      if (isLeaf && (index - firstIndex) % PREFETCH_RECORD_COUNT == 0) {
        prefetchRecords(node, index, step);
      }
      boolean shouldContinue =
          isLeaf
              ? visitor.test(getRecord(node, index))
              : visitRecords(
                  getChild(node, index),
                  index == startIndex ? start : null,
                  isReverse,
                  snapshot,
                  visitor);
      if (!shouldContinue) {
        return false;
      }
    }
    if (deletePosition == NOT_DELETED) {
      markIfDeleted(node);
    }
    return true;
  }

  /**
   * Returns the entry that is or leads to {@code record}, which has {@code key}. A leaf is searched
   * by address, because each comparison of keys would be a cache miss.
   */
  private static int findEntry(long node, KeySlice key, long record) {
    int index = getHeight(node) == 0 ? findRecord(node, record) : findFloor(node, key);
    if (index < 0) {
      throw createViolation("a tree has lost the record of indexHash=%x", key.indexHash);
    }
    return index;
  }

  private static void markIfDeleted(long node) {
    long highestPosition = NOT_DELETED;
    for (int index = 0; index < getCount(node); index++) {
      long position;
      if (getHeight(node) > 0) {
        position = getDeletePosition(getChild(node, index));
      } else {
        long record = getRecord(node, index);
        position = Records.isTombstone(record) ? Records.getVersion(record) : NOT_DELETED;
      }
      if (position == NOT_DELETED) {
        return;
      }
      highestPosition = Math.max(highestPosition, position);
    }
    setDeletePosition(node, highestPosition);
  }

  /** Records that were not inserted in order are scattered, so each would be a cache miss. */
  private void prefetchRecords(long leaf, int firstIndex, int step) {
    int count = getCount(leaf);
    prefetchedRecords.size = 0;
    for (int index = firstIndex;
        index >= 0 && index < count && prefetchedRecords.size < PREFETCH_RECORD_COUNT;
        index += step) {
      prefetchedRecords.add(getRecord(leaf, index));
    }
    prefetchedRecords.prefetchBlocks();
  }

  /** Returns the new right sibling of {@code node} if it was split, or {@code NULL}. */
  private long insertBelow(long node, KeySlice key, long record, boolean isRightmost) {
    setDeletePosition(node, NOT_DELETED);
    int floor = findFloor(node, key);
    if (getHeight(node) == 0) {
      return insertOrSplit(node, floor + 1, record, NULL, isRightmost);
    }
    int index = Math.max(floor, 0);
    long child = getChild(node, index);
    long sibling = insertBelow(child, key, record, isRightmost && index == getCount(node) - 1);
    setRecord(node, index, getRecord(child, 0));
    return sibling == NULL
        ? NULL
        : insertOrSplit(node, index + 1, getRecord(sibling, 0), sibling, isRightmost);
  }

  private long insertOrSplit(long node, int index, long record, long child, boolean isRightmost) {
    int count = getCount(node);
    if (count < getCapacity(node)) {
      insertEntry(node, index, record, child);
      return NULL;
    }
    // An append to the tree leaves the node full, so ascending insertion wastes no memory.
    int leftCount = isRightmost && index == count ? count : (count + 1) / 2;
    long sibling = allocateNode(allocator, nodeBytes, getHeight(node));
    if (index < leftCount) {
      moveEntries(node, leftCount - 1, sibling);
      insertEntry(node, index, record, child);
    } else {
      moveEntries(node, leftCount, sibling);
      insertEntry(sibling, index - leftCount, record, child);
    }
    return sibling;
  }

  private void removeBelow(long node, KeySlice key, long record) {
    int index = findEntry(node, key, record);
    if (getHeight(node) == 0) {
      removeEntry(node, index);
      return;
    }
    long child = getChild(node, index);
    removeBelow(child, key, record);
    if (getCount(child) == 0) {
      freeNode(child);
      removeEntry(node, index);
    } else {
      setRecord(node, index, getRecord(child, 0));
      mergeIfSparse(node, Math.max(index - 1, 0));
    }
  }

  /** Merges the children at {@code leftIndex} and after it if the result has free entries. */
  private void mergeIfSparse(long node, int leftIndex) {
    if (leftIndex + 1 < getCount(node)) {
      long left = getChild(node, leftIndex);
      long right = getChild(node, leftIndex + 1);
      if (getCount(left) + getCount(right) <= getCapacity(left) * 3 / 4) {
        moveEntries(right, 0, left);
        setDeletePosition(left, NOT_DELETED);
        freeNode(right);
        removeEntry(node, leftIndex + 1);
      }
    }
  }

  /** Frees the nodes of a tree, and adds its records to {@code records}. */
  void freeTree(long node, LongList records) {
    for (int index = 0; index < getCount(node); index++) {
      if (getHeight(node) == 0) {
        records.add(getRecord(node, index));
      } else {
        freeTree(getChild(node, index), records);
      }
    }
    freeNode(node);
  }

  private void freeNode(long node) {
    allocator.freeBlock(node, getSizeBytes(node));
  }
}
