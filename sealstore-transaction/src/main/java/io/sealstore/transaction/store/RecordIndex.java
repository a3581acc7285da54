package io.sealstore.transaction.store;

import static io.sealstore.log.Invariants.createViolation;
import static io.sealstore.transaction.store.HashIndex.findNextSlot;
import static io.sealstore.transaction.store.HashIndex.getBlock;
import static io.sealstore.transaction.store.NativeMemory.NULL;

import io.sealstore.Key;
import io.sealstore.protocol.KeyHashes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Finds the newest version of a record by key, and the records of a partition in order.
 *
 * <p>The partition index, keyed by partition hash, holds the records without a sort key and one
 * partition header for each partition that has other records. A header has the layout of a record
 * whose value is the root of the partition's {@link OrderedIndex}. The key index holds the records
 * with a sort key, so neither a point read nor an overwrite visits a tree.
 */
final class RecordIndex {
  private static final long HEADER_VERSION = -1;

  /** In a locator, it selects the key index instead of the partition index. */
  private static final long SORT_KEY_BIT = 1;

  private final SlabAllocator recordAllocator;
  private final SlabAllocator allocator;
  private final HashIndex hashIndex;
  private final OrderedIndex orderedIndex;
  private final TableBuckets tableBuckets = new TableBuckets();
  private final KeySlice freedKey = new KeySlice();
  private final LongList addresses = new LongList();

  /**
   * Per locator of the last prefetch, the first block with its tag, or {@code NULL}. Freeing any
   * block empties the list, so every element is a block of an index.
   */
  private final LongList prefetchedBlocks = new LongList();

  /** {@code allocator} is for all blocks but the records, which alone can be moved. */
  RecordIndex(SlabAllocator recordAllocator, SlabAllocator allocator, StoreSettings settings) {
    this.recordAllocator = recordAllocator;
    this.allocator = allocator;
    this.hashIndex = new HashIndex(allocator, settings.hashTableBits());
    this.orderedIndex = new OrderedIndex(allocator, settings.treeNodeBytes());
  }

  static boolean isPartitionHeader(long block) {
    return Records.getVersion(block) == HEADER_VERSION;
  }

  static long getRoot(long partitionHeader) {
    return Parity.decodeLong(NativeMemory.getLong(Records.getValueAddress(partitionHeader)));
  }

  /**
   * Returns the part of a key's hash that the indexes use, with the choice of index in the lowest
   * bit. It locates a record without the key.
   */
  static long getLocator(KeySlice key) {
    return (key.indexHash & ~SORT_KEY_BIT) | (key.hasSortKey() ? SORT_KEY_BIT : 0);
  }

  static long getLocator(Key key) {
    return key.getSortKeySize() > 0
        ? key.getHash() | SORT_KEY_BIT
        : key.getPartitionHash() & ~SORT_KEY_BIT;
  }

  HashIndex getHashIndex() {
    return hashIndex;
  }

  OrderedIndex getOrderedIndex() {
    return orderedIndex;
  }

  TableBuckets getTableBuckets() {
    return tableBuckets;
  }

  /**
   * Loads the slots, the records and the partition headers of {@code locators} into the CPU cache.
   * The loops that miss the cache do nothing else, because the CPU overlaps only the loads that fit
   * its window of instructions, and none beyond a mispredicted branch.
   */
  void prefetchRecords(LongList locators) {
    int count = locators.size;
    hashIndex.prefetchHomeSlots(locators, addresses);
    long[] targets = addresses.values;
    long[] blocks = prefetchedBlocks.resize(count);
    for (int index = 0; index < count; index++) {
      long slot = hashIndex.findFirstSlot(locators.values[index], targets[index]);
      blocks[index] = slot == NULL ? NULL : getBlock(slot);
      // An insertion moves the slots from the home slot up to the next empty one.
      targets[index] = slot == NULL ? targets[index] : blocks[index];
    }
    addresses.prefetchBlocks();
    int headerCount = 0;
    for (int index = 0; index < count; index++) {
      if (blocks[index] != NULL) {
        targets[headerCount] = Records.getPrefixBlock(blocks[index]);
        headerCount += (int) (locators.values[index] & SORT_KEY_BIT);
      }
    }
    addresses.size = headerCount;
    addresses.prefetchSlots();
  }

  /** As {@link #prefetchRecords}, for keys that are probably absent. */
  void prefetchSlots(LongList locators) {
    hashIndex.prefetchHomeSlots(locators, addresses);
  }

  /** Returns whether the last prefetch, of {@code locators}, has missed a key with a sort key. */
  boolean isAbsentSortKey(LongList locators, int prefetchIndex) {
    // Each of the two conditions alone would be an unpredictable branch.
    return (prefetchedBlocks.values[prefetchIndex]
            | (~locators.values[prefetchIndex] & SORT_KEY_BIT))
        == 0;
  }

  /** Returns the record or tombstone of {@code key}, or {@code NULL}. */
  long findRecord(KeySlice key) {
    long slot = findRecordSlot(key);
    return slot == NULL ? NULL : getBlock(slot);
  }

  /** As {@link #findRecord}, but verifies that a damaged key is not the cause of a miss. */
  long findRecordForRead(KeySlice key) {
    long record = findRecord(key);
    if (record == NULL) {
      verifyBlocks(getLocator(key));
    }
    return record;
  }

  private void verifyBlocks(long locator) {
    for (long slot = hashIndex.findFirstSlot(locator); slot != NULL; slot = findNextSlot(slot)) {
      RecordChecksums.verifyHeader(getBlock(slot));
    }
  }

  /**
   * As {@link #findRecordForRead}, but faster if {@code key} had {@code prefetchIndex} in the last
   * prefetch.
   */
  long findPrefetchedRecord(KeySlice key, int prefetchIndex) {
    long block =
        prefetchIndex < prefetchedBlocks.size ? prefetchedBlocks.values[prefetchIndex] : NULL;
    return block != NULL && !isPartitionHeader(block) && key.matchesRecord(block)
        ? block
        : findRecordForRead(key);
  }

  /** Returns a key whose hash or partition hash is {@code hash}, or null if no block has one. */
  @Nullable Key findKey(long hash) {
    long[] firstSlots = {
      hashIndex.findFirstSlot(hash | SORT_KEY_BIT),
      hashIndex.findFirstSlot(hash & ~SORT_KEY_BIT),
      hashIndex.findFirstSlot(KeyHashes.recoverPartitionHash(hash) & ~SORT_KEY_BIT)
    };
    for (long firstSlot : firstSlots) {
      for (long slot = firstSlot; slot != NULL; slot = findNextSlot(slot)) {
        Key key = copyKey(getBlock(slot));
        if (key.getHash() == hash || key.getPartitionHash() == hash) {
          return key;
        }
      }
    }
    return null;
  }

  /**
   * Adds the records and tombstones whose key has {@code keyHash}, and which may have changed since
   * {@code snapshot}.
   */
  void collectChangeCandidates(long keyHash, long snapshot, LongList records) {
    collectChangeCandidates(keyHash | SORT_KEY_BIT, keyHash, snapshot, records);
    collectChangeCandidates(
        KeyHashes.recoverPartitionHash(keyHash) & ~SORT_KEY_BIT, keyHash, snapshot, records);
  }

  private void collectChangeCandidates(
      long locator, long keyHash, long snapshot, LongList records) {
    for (long slot = hashIndex.findFirstSlot(locator); slot != NULL; slot = findNextSlot(slot)) {
      long block = getBlock(slot);
      RecordChecksums.verifyHeader(block);
      if (Records.mayHaveChanged(block, snapshot) && copyKey(block).getHash() == keyHash) {
        records.add(block);
      }
    }
  }

  /** Returns a key of each partition that has sort keys and {@code partitionHash}. */
  List<Key> listPartitions(long partitionHash) {
    List<Key> partitions = new ArrayList<>(1);
    long firstSlot = hashIndex.findFirstSlot(partitionHash & ~SORT_KEY_BIT);
    for (long slot = firstSlot; slot != NULL; slot = findNextSlot(slot)) {
      long block = getBlock(slot);
      RecordChecksums.verifyHeader(block);
      if (isPartitionHeader(block) && copyKey(block).getPartitionHash() == partitionHash) {
        partitions.add(copyKey(block));
      }
    }
    return partitions;
  }

  private static Key copyKey(long block) {
    return Key.wrapEncoded(Records.copyEncodedKey(block));
  }

  /** Returns the root of the ordered index of the partition of {@code key}, or {@code NULL}. */
  long findRoot(KeySlice key) {
    long slot = findHeaderSlot(key);
    if (slot == NULL) {
      verifyBlocks(key.partitionHash & ~SORT_KEY_BIT);
      return NULL;
    }
    return getRoot(getBlock(slot));
  }

  /** Writes {@code key}, which is absent, into {@code record} and inserts it. */
  void insertRecord(KeySlice key, long record) {
    long header = NULL;
    if (key.hasSortKey()) {
      long slot = findHeaderSlot(key);
      header = slot == NULL ? insertHeader(key) : getBlock(slot);
      Records.writeKey(record, key, header);
      setRoot(header, orderedIndex.insertRecord(getRoot(header), key, record));
    } else {
      tableBuckets.addKey(key);
      Records.writeKey(record, key, header);
    }
    hashIndex.insertBlock(getLocator(key), record);
  }

  /** As {@link #insertRecord}, if {@link OrderedIndex#canAppend} holds for {@code lastLeaf}. */
  void appendRecord(KeySlice key, long record, long lastLeaf) {
    Records.writeKey(record, key, Records.getPartitionHeader(TreeNodes.getRecord(lastLeaf, 0)));
    TreeNodes.appendRecord(lastLeaf, record);
    hashIndex.insertBlock(getLocator(key), record);
  }

  /** Writes {@code key} into {@code record}, which replaces its block, and frees that block. */
  void replaceRecord(KeySlice key, long record) {
    long slot = requireSlot(findRecordSlot(key), key);
    long oldRecord = getBlock(slot);
    long header = key.hasSortKey() ? Records.getPartitionHeader(oldRecord) : NULL;
    Records.writeKey(record, key, header);
    HashIndex.setBlock(slot, record);
    if (key.hasSortKey()) {
      OrderedIndex.replaceRecord(getRoot(header), key, oldRecord, record);
    }
    freeBlock(oldRecord);
  }

  /** Removes and frees one tombstone at {@code locator} that is not newer than {@code horizon}. */
  void freeTombstone(long locator, long horizon) {
    for (long slot = hashIndex.findFirstSlot(locator); slot != NULL; slot = findNextSlot(slot)) {
      long record = getBlock(slot);
      if (Records.isTombstone(record) && Records.getVersion(record) <= horizon) {
        hashIndex.removeSlot(locator, slot);
        if (hasSortKey(locator)) {
          removeFromPartition(record);
        }
        freeBlock(record);
        return;
      }
    }
  }

  /**
   * Removes and frees a block of the partition index, and the records of a header. {@code visitor}
   * gets each record and tombstone before that, with its key.
   */
  void removeHead(long head, KeySlice headKey, ObjLongConsumer<KeySlice> visitor) {
    if (isPartitionHeader(head)) {
      var records = new LongList();
      orderedIndex.freeTree(getRoot(head), records);
      KeySlice key = new KeySlice().copyPrefix(headKey);
      for (int index = 0; index < records.size; index++) {
        visitor.accept(key.loadSortKey(records.values[index]), records.values[index]);
        removeBlock(key, records.values[index]);
      }
    } else {
      visitor.accept(headKey, head);
    }
    removeBlock(headKey, head);
  }

  /** Adds the records with an expiry time that {@code locator} may stand for. */
  void collectExpiringRecords(long locator, LongList records) {
    for (long slot = hashIndex.findFirstSlot(locator); slot != NULL; slot = findNextSlot(slot)) {
      long record = getBlock(slot);
      if (Records.hasExpiry(record) && !Records.isTombstone(record)) {
        records.add(record);
      }
    }
  }

  private static boolean hasSortKey(long locator) {
    return (locator & SORT_KEY_BIT) != 0;
  }

  private long findRecordSlot(KeySlice key) {
    long firstSlot = hashIndex.findFirstSlot(getLocator(key));
    return findMatch(firstSlot, key, /* isHeader= */ false);
  }

  private long findHeaderSlot(KeySlice key) {
    long firstSlot = hashIndex.findFirstSlot(key.partitionHash & ~SORT_KEY_BIT);
    return findMatch(firstSlot, key, /* isHeader= */ true);
  }

  private static long requireSlot(long slot, KeySlice key) {
    if (slot == NULL) {
      throw createViolation("the index has lost a block of indexHash=%x", key.indexHash);
    }
    return slot;
  }

  private static long findMatch(long firstSlot, KeySlice key, boolean isHeader) {
    for (long slot = firstSlot; slot != NULL; slot = findNextSlot(slot)) {
      long block = getBlock(slot);
      if (isPartitionHeader(block) == isHeader
          && (isHeader ? key.matchesPrefix(block) : key.matchesRecord(block))) {
        return slot;
      }
    }
    return NULL;
  }

  private long insertHeader(KeySlice key) {
    tableBuckets.addKey(key);
    long header = allocator.allocateBlock(Records.HEADER_BYTES + key.prefixSize + Long.BYTES);
    Records.writeHeader(
        header,
        HEADER_VERSION,
        Records.NO_UNDO,
        /* isTombstone= */ false,
        key.prefixSize,
        Long.BYTES);
    NativeMemory.copyFromArray(
        key.bytes, key.prefixOffset, Records.getKeyAddress(header), key.prefixSize);
    setRoot(header, NULL);
    RecordChecksums.writeChecksums(header, new KeySlice().wrapRecord(header), /* valueHash= */ 0);
    hashIndex.insertBlock(key.partitionHash & ~SORT_KEY_BIT, header);
    return header;
  }

  private void removeFromPartition(long record) {
    KeySlice key = freedKey.wrapRecord(record);
    long slot = requireSlot(findHeaderSlot(key), key);
    long header = getBlock(slot);
    long root = orderedIndex.removeRecord(getRoot(header), key, record);
    if (root == NULL) {
      hashIndex.removeSlot(key.partitionHash & ~SORT_KEY_BIT, slot);
      freeBlock(header);
    } else {
      setRoot(header, root);
    }
  }

  private void removeBlock(KeySlice key, long block) {
    long slot = hashIndex.findFirstSlot(getLocator(key));
    while (getBlock(requireSlot(slot, key)) != block) {
      slot = findNextSlot(slot);
    }
    hashIndex.removeSlot(getLocator(key), slot);
    freeBlock(block);
  }

  private static void setRoot(long partitionHeader, long root) {
    NativeMemory.setLong(Records.getValueAddress(partitionHeader), Parity.encodeLong(root));
  }

  private void freeBlock(long block) {
    prefetchedBlocks.size = 0;
    (isPartitionHeader(block) ? allocator : recordAllocator)
        .freeBlock(block, Records.getSizeBytes(block));
  }
}
