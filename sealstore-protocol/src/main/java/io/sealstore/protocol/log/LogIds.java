package io.sealstore.protocol.log;

/**
 * The special values of a log id. Each bootstrap chooses a random positive one, because epochs,
 * offsets and the cluster id repeat when a cluster is created anew (rule 15).
 */
public final class LogIds {
  /** The id of a process or disk that holds nothing of any log. */
  public static final long NONE = 0;

  /** The id of every log that was bootstrapped by version 0.2.0 or an earlier one. */
  public static final long LEGACY = -1;

  private LogIds() {}

  /** Returns whether both ids name a log, but not the same. */
  public static boolean areConflicting(long firstLogId, long secondLogId) {
    return firstLogId != secondLogId && firstLogId != NONE && secondLogId != NONE;
  }
}
