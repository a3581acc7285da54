package io.sealstore.log.storage.file;

/** Packs a record's position in its file and the size of its entry into one positive long. */
final class Extents {
  private static final int SIZE_BITS = 25;

  private Extents() {}

  static long pack(long position, int entrySize) {
    return position << SIZE_BITS | entrySize;
  }

  static long getPosition(long extent) {
    return extent >>> SIZE_BITS;
  }

  /** Returns 0 for a marker. */
  static int getEntrySize(long extent) {
    return (int) (extent & ((1 << SIZE_BITS) - 1));
  }

  static long getEndPosition(long extent) {
    return getPosition(extent) + RecordFormat.getRecordSize(getEntrySize(extent));
  }
}
