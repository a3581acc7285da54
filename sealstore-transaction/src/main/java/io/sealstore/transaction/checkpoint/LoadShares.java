package io.sealstore.transaction.checkpoint;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/**
 * Counts the memory that loads have reserved, until a measurement of the store includes their
 * records. Each use has its own share of that memory and of the running loads, so none starves
 * another. An empty share admits one load of any size.
 */
final class LoadShares {
  /** What a load is for. */
  enum Use {
    READ,
    TABLE_SCAN,
    WRITE,
    PURGE,
    /** A full copy of a slice, or a deferred write that a checkpoint waits for. */
    CHECKPOINT
  }

  /** The loads of one use. */
  static final class Share {
    int lookupCount;
    int scanCount;

    /** The bucket whose turn is next. */
    int nextBucket;

    private long reservedBytes;

    /** The part of {@link #reservedBytes} whose loads have ended. */
    private long endedBytes;

    private long measuringBytes;
  }

  /** A partition that reads or their lookup wait for. */
  private static final class Hold {
    final Runnable endLoad;
    int referenceCount;

    Hold(Runnable endLoad) {
      this.endLoad = endLoad;
    }
  }

  private final long shareBytes;
  private final Runnable onLoadEnd;
  private final Share[] shares = new Share[Use.values().length];
  private final Map<Long, Hold> holdsByHash = new HashMap<>();

  /** {@code onLoadEnd} must cause a measurement. */
  LoadShares(long shareBytes, Runnable onLoadEnd) {
    this.shareBytes = shareBytes;
    this.onLoadEnd = onLoadEnd;
    Arrays.setAll(shares, _ -> new Share());
  }

  @SuppressWarnings("EnumOrdinal") // Only this class indexes the array.
  Share getShare(Use use) {
    return shares[use.ordinal()];
  }

  long getReservedBytes(Use use) {
    return getShare(use).reservedBytes;
  }

  long getFreeBytes(Use use) {
    return shareBytes - getReservedBytes(use);
  }

  boolean hasRoom(Use use, long sizeBytes) {
    return getReservedBytes(use) == 0 || sizeBytes <= getFreeBytes(use);
  }

  /** Returns the action that ends the load. */
  Runnable reserveBytes(Use use, long sizeBytes) {
    Share share = getShare(use);
    share.reservedBytes += sizeBytes;
    return () -> {
      share.endedBytes += sizeBytes;
      onLoadEnd.run();
    };
  }

  /**
   * Keeps a partition from eviction until the result has run. All holds of one partition count
   * once.
   */
  Runnable holdPartition(long partitionHash, long sizeBytes) {
    Hold hold =
        holdsByHash.computeIfAbsent(
            partitionHash, _ -> new Hold(reserveBytes(Use.READ, sizeBytes)));
    hold.referenceCount++;
    return () -> {
      if (--hold.referenceCount == 0) {
        holdsByHash.remove(partitionHash);
        hold.endLoad.run();
      }
    };
  }

  boolean isHeld(long partitionHash) {
    return holdsByHash.containsKey(partitionHash);
  }

  void addPartitionsInUse(PartitionsInUse partitions) {
    holdsByHash.keySet().forEach(partitions::addPartition);
  }

  /** Returns whether a measurement would free a part of a share. */
  boolean hasEndedLoads() {
    for (Share share : shares) {
      if (share.endedBytes > 0) {
        return true;
      }
    }
    return false;
  }

  /** Precedes a measurement of the store. */
  void startMeasurement() {
    for (Share share : shares) {
      share.measuringBytes += share.endedBytes;
      share.endedBytes = 0;
    }
  }

  /** Frees what had ended at the last {@link #startMeasurement}, and returns its size. */
  long finishMeasurement() {
    long freedBytes = 0;
    for (Share share : shares) {
      freedBytes += share.measuringBytes;
      share.reservedBytes -= share.measuringBytes;
      share.measuringBytes = 0;
    }
    return freedBytes;
  }
}
