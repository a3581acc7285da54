package io.sealstore.log.storage.file;

import io.sealstore.protocol.log.Layout;
import java.util.ArrayList;
import java.util.List;

/**
 * What a storage node keeps outside its log files.
 *
 * @param sealedEpoch this epoch and all earlier ones are sealed, or -1
 * @param sealRecords of {@code sealedEpoch} and the epoch before it; older ones prove nothing that
 *     an undecided recovery needs
 * @param files the log files that must exist, so that a deleted one is detected
 */
public record StorageState(
    long sealedEpoch,
    List<SealRecord> sealRecords,
    long trimOffset,
    long anchorOffset,
    byte[] anchor,
    List<LogFile> files) {
  static final StorageState EMPTY =
      new StorageState(-1, List.of(), Layout.FIRST_OFFSET, 0, new byte[0], List.of());

  /** {@code incarnation} sealed {@code epoch}: its start record of the next epoch (rule 4). */
  public record SealRecord(long epoch, long incarnation) {}

  /** Returns the incarnations that have a start record of {@code epoch}. */
  public long[] getStartIncarnations(long epoch) {
    return sealRecords.stream()
        .filter(record -> record.epoch() == epoch - 1)
        .mapToLong(SealRecord::incarnation)
        .toArray();
  }

  /** Returns this state if the seal changes nothing. */
  StorageState withSeal(SealRecord seal) {
    if (seal.epoch() < sealedEpoch || sealRecords.contains(seal)) {
      return this;
    }
    List<SealRecord> records = new ArrayList<>(sealRecords);
    records.removeIf(record -> record.epoch() < seal.epoch() - 1);
    records.add(seal);
    return new StorageState(seal.epoch(), records, trimOffset, anchorOffset, anchor, files);
  }

  /** Drops the start records of {@code highestEpoch} and all earlier epochs. */
  StorageState withoutStartRecords(long highestEpoch) {
    List<SealRecord> records =
        sealRecords.stream().filter(record -> record.epoch() >= highestEpoch).toList();
    return new StorageState(sealedEpoch, records, trimOffset, anchorOffset, anchor, files);
  }

  /** Keeps the highest trim offset and the highest anchor. Returns this state if neither rises. */
  StorageState withTrim(long newTrimOffset, long newAnchorOffset, byte[] newAnchor) {
    if (newTrimOffset <= trimOffset && newAnchorOffset <= anchorOffset) {
      return this;
    }
    return new StorageState(
        sealedEpoch,
        sealRecords,
        Math.max(trimOffset, newTrimOffset),
        Math.max(anchorOffset, newAnchorOffset),
        newAnchorOffset > anchorOffset ? newAnchor : anchor,
        files);
  }

  StorageState withFiles(List<LogFile> newFiles) {
    return new StorageState(sealedEpoch, sealRecords, trimOffset, anchorOffset, anchor, newFiles);
  }
}
