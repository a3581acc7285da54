package io.sealstore.log.storage.file;

/** Where the entry of the position {@code (epoch, offset)} is stored. */
public record EntryLocation(long epoch, long offset, LogFile file, long extent) {
  public int getEntrySize() {
    return Extents.getEntrySize(extent);
  }

  /** Returns the position of the record in its file. */
  public long getPosition() {
    return Extents.getPosition(extent);
  }

  long getEndPosition() {
    return Extents.getEndPosition(extent);
  }
}
