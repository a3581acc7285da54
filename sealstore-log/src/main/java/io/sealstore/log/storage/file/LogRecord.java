package io.sealstore.log.storage.file;

/**
 * An entry or a marker that is about to be written.
 *
 * @param entry empty for a marker
 * @param isCopy whether it comes from recovery or repair, and so is never acknowledged (rule 5)
 */
public record LogRecord(long epoch, long offset, byte[] entry, boolean isCopy) {
  private static final byte[] NO_ENTRY = new byte[0];

  public static LogRecord createMarker(long epoch, long offset) {
    return new LogRecord(epoch, offset, NO_ENTRY, false);
  }

  public boolean isMarker() {
    return entry.length == 0;
  }
}
