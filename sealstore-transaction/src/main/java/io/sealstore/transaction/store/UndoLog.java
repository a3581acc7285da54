package io.sealstore.transaction.store;

import static io.sealstore.log.Invariants.checkInvariant;
import static io.sealstore.log.Invariants.createViolation;
import static io.sealstore.transaction.store.NativeMemory.NULL;
import static io.sealstore.transaction.store.NativeMemory.getInt;
import static io.sealstore.transaction.store.NativeMemory.getLong;

import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * The overwritten versions, in a ring of segments that is bounded in bytes.
 *
 * <p>The horizon is the highest position at which a discarded version was overwritten. A reader at
 * a snapshot at or above it follows only references to versions that were overwritten after the
 * snapshot. Those are all still here, so a stale reference is never followed.
 *
 * <p>Versions fill a segment from its start. The locators of the tombstones that were written
 * meanwhile fill it from its end, and those tombstones are freed with the segment.
 *
 * <p>The versions of a key form a skip list. One in 16 has a random height of 1 or more, and in
 * place of a key it holds a jump to the latest earlier version that is at least as high. A search
 * among n versions takes O(log(n)^2) steps, about 200 for a million.
 *
 * <pre>
 * jump = i64 overwritePosition, i32 reference, i32 height
 * </pre>
 */
final class UndoLog {
  private static final class Segment {
    long address;
    int sizeBytes;
    int versionsEnd;
    int locatorsStart;
    long lastPosition;
    long tombstoneBytes;
    long deletedBytes;
  }

  private static final int ALIGNMENT_BITS = 3;
  private static final int BITS_PER_HEIGHT = 4;

  /** Their searches run in lockstep, so that the cache misses overlap. */
  private static final int PENDING_JUMP_COUNT = 32;

  /** With the default number of hash tables, the slots take 8 MiB. */
  private static final int INSERT_SLOTS_PER_TABLE = 256;

  private static final int SEGMENT_STEP_COUNT = 64;
  private static final int TOMBSTONE_STEP_COUNT = 16;

  // The offsets of the fields of a jump in a version.
  private static final int JUMP_POSITION = Records.HEADER_BYTES;
  private static final int JUMP_REFERENCE = JUMP_POSITION + 8;
  private static final int HEIGHT = JUMP_POSITION + 12;
  private static final int JUMP_BYTES = 16;

  final EvictedInserts evictedInserts;

  private final SlabAllocator allocator;
  private final RecordIndex index;
  private final ReadCost cost;
  private final long capacityBytes;
  private final int segmentBytes;
  private final int offsetBits;
  private final Segment[] segments;
  private final LongList freedLocators = new LongList();

  /** The versions whose jump is valid but may be too short, and where each was overwritten. */
  private final LongList pendingVersions = new LongList();

  private final LongList pendingPositions = new LongList();
  private final LongList jumpTargets = new LongList();

  /** Affects no result, so every store uses the same seed. */
  private final SplittableRandom heights = new SplittableRandom(0);

  private int oldestIndex;
  private int newestIndex;
  private int segmentCount;
  private long limitBytes;

  /** The limit, or the size while that is higher. */
  private long maxBytes;

  private long sizeBytes;
  private long horizon;

  /** The position of the last write that {@link #findLastWrite} has passed. */
  private long passedPosition;

  /** The part of {@link #sizeBytes} that lies in the records' memory. */
  private long tombstoneBytes;

  private long deletedBytes;

  UndoLog(SlabAllocator allocator, RecordIndex index, ReadCost cost, StoreSettings settings) {
    long maxBytes = settings.maxUndoBytes();
    this.evictedInserts = new EvictedInserts(INSERT_SLOTS_PER_TABLE << settings.hashTableBits());
    this.cost = cost;
    this.allocator = allocator;
    this.index = index;
    this.capacityBytes = maxBytes;
    this.limitBytes = maxBytes;
    this.maxBytes = maxBytes;
    // Fifteen of these fill a page; its header would displace one of eight larger ones.
    this.segmentBytes = allocator.getMaxSlabBlockBytes() / 2;
    this.offsetBits = Integer.numberOfTrailingZeros(segmentBytes) - ALIGNMENT_BITS;
    long maxSegmentCount = maxBytes / segmentBytes + 1;
    if (maxSegmentCount << offsetBits >= Records.NO_UNDO) {
      throw new IllegalArgumentException("maxUndoBytes=" + maxBytes + " is not below 8 GiB");
    }
    this.segments = new Segment[(int) maxSegmentCount];
    Arrays.setAll(segments, _ -> new Segment());
    this.newestIndex = segments.length - 1;
  }

  /** Returns the lowest readable snapshot. */
  long getHorizon() {
    return horizon;
  }

  /** A size above {@code limitBytes} no longer grows, and {@link #discardSegments} lowers it. */
  void setSizeLimit(long limitBytes) {
    this.limitBytes = Math.min(limitBytes, capacityBytes);
    maxBytes = Math.max(this.limitBytes, sizeBytes);
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns whether a segment has only versions that were overwritten by {@code snapshot}. */
  boolean hasSegmentThrough(long snapshot) {
    return segmentCount > 0 && segments[oldestIndex].lastPosition <= snapshot;
  }

  /** Returns the version that {@code tombstone}, which is above the horizon, has replaced. */
  long getPredecessor(long tombstone) {
    return getAddress(Records.getUndoReference(tombstone));
  }

  /**
   * Returns the put or tombstone of {@code record} at {@code snapshot}, or {@code NULL}. It
   * verifies each header that it follows against {@code key}.
   */
  long findLastWrite(long record, KeySlice key, long snapshot) {
    long version = record;
    RecordChecksums.verifyHeader(version, key);
    cost.addSteps(1);
    while (Records.getVersion(version) > snapshot) {
      boolean isJumpUseful =
          version != record && hasJump(version) && getLong(version + JUMP_POSITION) > snapshot;
      int reference =
          isJumpUseful ? getInt(version + JUMP_REFERENCE) : Records.getUndoReference(version);
      passedPosition =
          isJumpUseful ? getLong(version + JUMP_POSITION) : Records.getVersion(version);
      if (reference == Records.NO_UNDO) {
        return NULL;
      }
      version = getAddress(reference);
      RecordChecksums.verifyHeader(version, key);
      cost.addSteps(1);
    }
    return version;
  }

  /**
   * Returns the position of the first write of {@code record} after {@code snapshot}, or {@link
   * Long#MAX_VALUE}.
   */
  long findNextWritePosition(long record, KeySlice key, long snapshot) {
    passedPosition = Long.MAX_VALUE;
    var _ = findLastWrite(record, key, snapshot);
    return passedPosition;
  }

  /**
   * Copies the version in {@code record}, which is overwritten at {@code position}, and returns its
   * reference. Leaves space for one call of {@link #addTombstone}.
   */
  int saveVersion(long record, long position) {
    boolean isTombstone = Records.isTombstone(record);
    int valueSize = isTombstone ? 0 : Records.getValueSize(record);
    int height = hasPredecessor(record) ? drawHeight() : 0;
    int jumpBytes = height > 0 ? JUMP_BYTES : 0;
    int expiryBytes = !isTombstone && Records.hasExpiry(record) ? Long.BYTES : 0;
    int versionBytes =
        (Records.HEADER_BYTES + jumpBytes + valueSize + expiryBytes + Long.BYTES - 1) & -Long.BYTES;
    Segment segment = segments[newestIndex];
    if (segmentCount == 0
        || segment.locatorsStart - segment.versionsEnd < versionBytes + Long.BYTES) {
      segment = addSegment(Math.max(segmentBytes, versionBytes + Long.BYTES));
    }
    int offset = segment.versionsEnd;
    long copy = segment.address + offset;
    Records.writeHeader(
        copy,
        Records.getVersion(record),
        Records.getUndoReference(record),
        isTombstone,
        jumpBytes,
        valueSize);
    Records.setChecksums(copy, Records.getChecksums(record));
    NativeMemory.copyBytes(
        Records.getValueAddress(record), copy + Records.HEADER_BYTES + jumpBytes, valueSize);
    if (expiryBytes > 0) {
      Records.setExpiryMillis(copy, Records.getExpiryMillis(record));
    }
    if (height > 0) {
      startJump(copy, height, position);
    }
    segment.versionsEnd += versionBytes;
    segment.lastPosition = Math.max(segment.lastPosition, position); // A deferred write is older.
    return newestIndex << offsetBits | offset >>> ALIGNMENT_BITS;
  }

  /** Schedules the removal of the tombstone that replaced the last saved version. */
  void addTombstone(long locator, int recordBytes) {
    Segment segment = segments[newestIndex];
    segment.deletedBytes += recordBytes;
    deletedBytes += recordBytes;
    segment.locatorsStart -= Long.BYTES;
    NativeMemory.setLong(segment.address + segment.locatorsStart, locator);
  }

  /** Counts the last tombstone, which has replaced no record, toward the size until it is freed. */
  void addTombstoneBytes(long blockBytes) {
    segments[newestIndex].tombstoneBytes += blockBytes;
    tombstoneBytes += blockBytes;
    sizeBytes += blockBytes;
  }

  /** Returns the size of the records that the retained deletes have turned into tombstones. */
  long getDeletedBytes() {
    return deletedBytes;
  }

  long getTombstoneBytes() {
    return tombstoneBytes;
  }

  /**
   * Discards segments until the size is within its bound, which also frees an element of the ring
   * for the next {@link #saveVersion}. May free any tombstone.
   */
  void enforceSizeBound() {
    while (sizeBytes > maxBytes) {
      discardOldestSegment();
    }
  }

  void raiseHorizon(long snapshot) {
    horizon = Math.max(horizon, snapshot);
  }

  /**
   * Discards segments below the horizon or above the limit, for about as long as a page of a read
   * takes. Returns whether more remain.
   */
  boolean discardSegments() {
    int stepCount = 0;
    while (hasSegmentThrough(horizon) || sizeBytes > limitBytes) {
      if (stepCount >= ReadCost.PAGE_STEP_COUNT) {
        return true;
      }
      discardOldestSegment();
      maxBytes = Math.max(limitBytes, sizeBytes);
      stepCount += SEGMENT_STEP_COUNT + freedLocators.size * TOMBSTONE_STEP_COUNT;
    }
    return false;
  }

  private long getAddress(int reference) {
    long offset = (long) (reference & ((1 << offsetBits) - 1)) << ALIGNMENT_BITS;
    Segment segment = segments[reference >>> offsetBits];
    if (offset >= segment.versionsEnd) {
      throw createViolation("reference=%d is discarded at horizon=%d", reference, horizon);
    }
    return segment.address + offset;
  }

  /** Returns whether the version that {@code version} replaced is retained. */
  private boolean hasPredecessor(long version) {
    return Records.getVersion(version) > horizon
        && Records.getUndoReference(version) != Records.NO_UNDO;
  }

  private static boolean hasJump(long savedVersion) {
    return Records.getKeySize(savedVersion) != 0;
  }

  private int drawHeight() {
    return Integer.numberOfTrailingZeros(heights.nextInt()) / BITS_PER_HEIGHT;
  }

  private void startJump(long version, int height, long overwritePosition) {
    setJump(version, Records.getVersion(version), Records.getUndoReference(version));
    NativeMemory.setInt(version + HEIGHT, height);
    pendingVersions.add(version);
    pendingPositions.add(overwritePosition);
    if (pendingVersions.size == PENDING_JUMP_COUNT) {
      completeJumps();
    }
  }

  /** If no retained version is as high, a jump ends at the oldest one or below the horizon. */
  void completeJumps() {
    long[] versions = pendingVersions.values;
    int count = 0;
    for (int index = 0; index < pendingVersions.size; index++) {
      if (pendingPositions.values[index] > horizon
          && getLong(versions[index] + JUMP_POSITION) > horizon) {
        versions[count++] = versions[index];
      }
    }
    while (count > 0) {
      long[] targets = jumpTargets.resize(count);
      for (int index = 0; index < count; index++) {
        targets[index] = getAddress(getInt(versions[index] + JUMP_REFERENCE));
      }
      jumpTargets.prefetchSlots();
      count = 0;
      for (int index = 0; index < jumpTargets.size; index++) {
        if (extendJump(versions[index], targets[index])) {
          versions[count++] = versions[index];
        }
      }
    }
    pendingVersions.size = 0;
    pendingPositions.size = 0;
  }

  /** Moves the jump of {@code version} past a lower {@code target}. Returns whether to go on. */
  private boolean extendJump(long version, long target) {
    if (hasJump(target) && getInt(target + HEIGHT) < getInt(version + HEIGHT)) {
      setJump(version, getLong(target + JUMP_POSITION), getInt(target + JUMP_REFERENCE));
    } else if (!hasJump(target) && hasPredecessor(target)) {
      setJump(version, Records.getVersion(target), Records.getUndoReference(target));
    } else {
      return false;
    }
    return getLong(version + JUMP_POSITION) > horizon;
  }

  private static void setJump(long version, long overwritePosition, int reference) {
    NativeMemory.setLong(version + JUMP_POSITION, overwritePosition);
    NativeMemory.setInt(version + JUMP_REFERENCE, reference);
  }

  private Segment addSegment(int newSegmentBytes) {
    checkInvariant(
        segmentCount < segments.length, "all segmentCount=%d segments are in use", segmentCount);
    newestIndex = (newestIndex + 1) % segments.length;
    segmentCount++;
    sizeBytes += newSegmentBytes;
    Segment segment = segments[newestIndex];
    segment.address = allocator.allocateBlock(newSegmentBytes);
    segment.sizeBytes = newSegmentBytes;
    segment.versionsEnd = 0;
    segment.locatorsStart = newSegmentBytes;
    return segment;
  }

  private void discardOldestSegment() {
    Segment segment = segments[oldestIndex];
    horizon = Math.max(horizon, segment.lastPosition);
    freedLocators.size = 0;
    for (int offset = segment.locatorsStart; offset < segment.sizeBytes; offset += Long.BYTES) {
      freedLocators.add(NativeMemory.getLong(segment.address + offset));
    }
    index.prefetchRecords(freedLocators);
    for (int locatorIndex = 0; locatorIndex < freedLocators.size; locatorIndex++) {
      index.freeTombstone(freedLocators.values[locatorIndex], horizon);
    }
    allocator.freeBlock(segment.address, segment.sizeBytes);
    sizeBytes -= segment.sizeBytes + segment.tombstoneBytes;
    tombstoneBytes -= segment.tombstoneBytes;
    segment.tombstoneBytes = 0;
    deletedBytes -= segment.deletedBytes;
    segment.deletedBytes = 0;
    segment.versionsEnd = 0;
    segmentCount--;
    oldestIndex = (oldestIndex + 1) % segments.length;
  }
}
