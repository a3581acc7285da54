package io.sealstore.protocol.log;

/**
 * The special values of a log id. Each bootstrap chooses a random positive one, because epochs,
 * offsets and the cluster id repeat when a cluster is created anew (rule 15).
 */
public final class LogIds {
  /** The id of a process or disk that holds nothing of any log. */
  public static final long NONE = 0;

  /**
   * Stands for any log that version 0.2.0 or an earlier one has bootstrapped, in files, backups and
   * transaction ids. No node runs with it: {@code upgrade adopt} gives each such log a lower id.
   */
  public static final long LEGACY = -1;

  private LogIds() {}

  /** Returns the id of an adopted log, which is below {@link #LEGACY}. */
  public static long createAdoptedId(long randomValue) {
    return Long.MIN_VALUE | randomValue >>> 2;
  }

  /**
   * Returns whether a transaction id or a position that an application has stored with {@code
   * storedLogId} is valid in the log {@code logId}. One from before an adoption stays valid.
   */
  public static boolean matchesStoredId(long storedLogId, long logId) {
    return storedLogId == logId || (storedLogId == LEGACY && logId < LEGACY);
  }

  /** Like {@link #areConflicting}, but allows for an adoption since {@code storedLogId}. */
  public static boolean conflictsWithStoredId(long storedLogId, long logId) {
    return areConflicting(storedLogId, logId) && !matchesStoredId(storedLogId, logId);
  }

  /** Returns whether both ids name a log, but not the same. */
  public static boolean areConflicting(long firstLogId, long secondLogId) {
    return firstLogId != secondLogId && firstLogId != NONE && secondLogId != NONE;
  }
}
