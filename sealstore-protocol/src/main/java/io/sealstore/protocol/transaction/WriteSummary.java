package io.sealstore.protocol.transaction;

/** The totals of a record's mutations, so that a gateway need not decode them. */
final class WriteSummary {
  int count;
  int deleteCount;
  int expireCount;
  long minTimeToLiveMillis = Long.MAX_VALUE;
  long keyBytes;
  long valueBytes;

  void addWrite(Mutation.Kind kind, long millis, int keySize, int valueSize) {
    count++;
    deleteCount += kind == Mutation.Kind.DELETE ? 1 : 0;
    expireCount += kind == Mutation.Kind.EXPIRE ? 1 : 0;
    if (kind == Mutation.Kind.PUT_WITH_TIME_TO_LIVE) {
      minTimeToLiveMillis = Math.min(minTimeToLiveMillis, millis);
    }
    keyBytes += keySize;
    valueBytes += valueSize;
  }

  boolean hasTimeToLive() {
    return minTimeToLiveMillis != Long.MAX_VALUE;
  }

  /** Returns the {@linkplain RecordFormat flags} that the mutations require. */
  int getFlags() {
    return (count > 0 && expireCount == count ? RecordFormat.IS_PURGE : 0)
        | (hasTimeToLive() ? RecordFormat.HAS_VALIDITY : 0);
  }
}
