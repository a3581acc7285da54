package io.sealstore.bench;

/** One of the {@code count} processes that share the clients of a run. */
public record Generator(int index, int count) {
  public static final Generator ONLY = new Generator(0, 1);

  public Generator {
    if (index < 0 || index >= count) {
      throw new IllegalArgumentException(
          "generator=" + index + " is negative or not below generators=" + count);
    }
  }

  /** Returns whether this generator completes the data and audits all of it. */
  boolean isLeader() {
    return index == 0;
  }

  /** Returns this generator's part of {@code totalCount}. */
  int getShare(int totalCount) {
    return totalCount / count + (index < totalCount % count ? 1 : 0);
  }
}
