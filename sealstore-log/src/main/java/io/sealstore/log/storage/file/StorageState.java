package io.sealstore.log.storage.file;

import io.sealstore.protocol.codec.Since;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Witness;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * What a storage node keeps outside its log files.
 *
 * @param sealedEpoch this epoch and all earlier ones are sealed, or -1
 * @param sealRecords of {@code sealedEpoch} and the epoch before it; older ones prove nothing that
 *     an undecided recovery needs
 * @param releasedEnd the lowest position that was not known to be released at a seal or a start
 * @param witness of the anchor or of a later released offset, or {@link Witness#NONE}. It
 *     identifies the disk's history after a rollback of other disks (rule 16).
 */
public record StorageState(
    long sealedEpoch,
    List<SealRecord> sealRecords,
    Position releasedEnd,
    long trimOffset,
    long anchorOffset,
    byte[] anchor,
    FileList files,
    @Since(value = StorageState.WITNESS_VERSION, isIgnorable = true) Witness witness) {
  /** The first cluster version in which a state has a {@code witness}. */
  static final int WITNESS_VERSION = 6;

  static final StorageState EMPTY =
      new StorageState(
          -1,
          List.of(),
          Position.NONE,
          Layout.FIRST_OFFSET,
          0,
          new byte[0],
          new FileList(List.of(), List.of()),
          Witness.NONE);

  /** {@code incarnation} sealed {@code epoch}: its start record of the next epoch (rule 4). */
  public record SealRecord(long epoch, long incarnation) {}

  /** The log files that must exist, and all that the finished ones must hold. */
  public record FileList(List<LogFile> unfinishedFiles, List<FileSummary> finishedFiles) {
    List<LogFile> listAllFiles() {
      return Stream.concat(finishedFiles.stream().map(FileSummary::file), unfinishedFiles.stream())
          .toList();
    }

    FileList withUnfinishedFile(LogFile file) {
      return new FileList(append(unfinishedFiles, file), finishedFiles);
    }

    FileList withFinishedFile(FileSummary summary) {
      return new FileList(
          unfinishedFiles.stream().filter(file -> !file.equals(summary.file())).toList(),
          append(finishedFiles, summary));
    }

    FileList withoutFinishedFiles(Collection<FileSummary> summaries) {
      Set<FileSummary> removedSummaries = Set.copyOf(summaries);
      return new FileList(
          unfinishedFiles,
          finishedFiles.stream().filter(summary -> !removedSummaries.contains(summary)).toList());
    }

    private static <T> List<T> append(List<T> list, T element) {
      return Stream.concat(list.stream(), Stream.of(element)).toList();
    }
  }

  /** The state file of format version 1. */
  public record Version1(
      long sealedEpoch,
      List<SealRecord> sealRecords,
      long trimOffset,
      long anchorOffset,
      byte[] anchor,
      List<LogFile> files) {
    StorageState upgradeState() {
      var fileList = new FileList(files, List.of());
      return new StorageState(
          sealedEpoch,
          sealRecords,
          Position.NONE,
          trimOffset,
          anchorOffset,
          anchor,
          fileList,
          Witness.NONE);
    }
  }

  /** Returns the incarnations that have a start record of {@code epoch}. */
  long[] getStartIncarnations(long epoch) {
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
    return new StorageState(
        seal.epoch(), records, releasedEnd, trimOffset, anchorOffset, anchor, files, witness);
  }

  /** Drops the start records of {@code highestEpoch} and all earlier epochs. */
  StorageState withoutStartRecords(long highestEpoch) {
    List<SealRecord> records =
        sealRecords.stream().filter(record -> record.epoch() >= highestEpoch).toList();
    return new StorageState(
        sealedEpoch, records, releasedEnd, trimOffset, anchorOffset, anchor, files, witness);
  }

  /** Keeps the higher position. Returns this state if that does not rise. */
  StorageState withReleasedEnd(Position position) {
    return releasedEnd.selectHigher(position).equals(releasedEnd)
        ? this
        : new StorageState(
            sealedEpoch, sealRecords, position, trimOffset, anchorOffset, anchor, files, witness);
  }

  /** Keeps the highest trim offset and the highest anchor. Returns this state if neither rises. */
  StorageState withTrim(long newTrimOffset, long newAnchorOffset, byte[] newAnchor) {
    if (newTrimOffset <= trimOffset && newAnchorOffset <= anchorOffset) {
      return this;
    }
    return new StorageState(
        sealedEpoch,
        sealRecords,
        releasedEnd,
        Math.max(trimOffset, newTrimOffset),
        Math.max(anchorOffset, newAnchorOffset),
        newAnchorOffset > anchorOffset ? newAnchor : anchor,
        files,
        witness);
  }

  /** Keeps the witness of the higher offset. Returns this state if that does not rise. */
  StorageState withWitness(Witness newWitness) {
    return newWitness.offset() <= witness.offset()
        ? this
        : new StorageState(
            sealedEpoch,
            sealRecords,
            releasedEnd,
            trimOffset,
            anchorOffset,
            anchor,
            files,
            newWitness);
  }

  StorageState withoutOffsets() {
    return new StorageState(
        sealedEpoch,
        sealRecords,
        EMPTY.releasedEnd,
        EMPTY.trimOffset,
        EMPTY.anchorOffset,
        EMPTY.anchor,
        files,
        EMPTY.witness);
  }

  StorageState withFiles(FileList newFiles) {
    return new StorageState(
        sealedEpoch, sealRecords, releasedEnd, trimOffset, anchorOffset, anchor, newFiles, witness);
  }
}
