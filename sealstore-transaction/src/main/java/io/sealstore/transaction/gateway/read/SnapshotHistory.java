package io.sealstore.transaction.gateway.read;

/**
 * The newest snapshot that any reader had reported at each recent poll, to measure lag in polls.
 */
final class SnapshotHistory {
  static final int MAX_LAG_POLLS = 10;

  /** Newest first. */
  private final long[] snapshots = new long[MAX_LAG_POLLS];

  void addSnapshot(long newestSnapshot) {
    System.arraycopy(snapshots, 0, snapshots, 1, MAX_LAG_POLLS - 1);
    snapshots[0] = newestSnapshot;
  }

  /** Returns the snapshot of {@code age} polls before the last. */
  long getSnapshot(int age) {
    return snapshots[age];
  }

  /** Returns at how many polls, up to {@link #MAX_LAG_POLLS}, a newer snapshot was known. */
  int countLagPolls(long snapshot) {
    int pollCount = 0;
    while (pollCount < MAX_LAG_POLLS && snapshots[pollCount] > snapshot) {
      pollCount++;
    }
    return pollCount;
  }
}
