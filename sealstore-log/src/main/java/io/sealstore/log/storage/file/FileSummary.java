package io.sealstore.log.storage.file;

/**
 * What a log file durably holds up to {@code endPosition}. A summary is stored only after those
 * records were synced, so a scan that finds fewer has found damage and not a torn write.
 *
 * @param highestEpoch 0 without records
 * @param highestOffset 0 without records
 */
public record FileSummary(
    LogFile file,
    long endPosition,
    int entryCount,
    int markerCount,
    long highestEpoch,
    long highestOffset) {
  static FileSummary createEmpty(LogFile file) {
    return new FileSummary(file, LogFile.HEADER_BYTES, 0, 0, 0, 0);
  }

  FileSummary withRecord(long epoch, long offset, long extent) {
    boolean isMarker = Extents.getEntrySize(extent) == 0;
    return new FileSummary(
        file,
        Math.max(endPosition, Extents.getEndPosition(extent)),
        entryCount + (isMarker ? 0 : 1),
        markerCount + (isMarker ? 1 : 0),
        Math.max(highestEpoch, epoch),
        Math.max(highestOffset, offset));
  }

  /** Returns an upper bound of the positions of the records. */
  Position getHighestPosition() {
    return new Position(highestEpoch, highestOffset);
  }
}
