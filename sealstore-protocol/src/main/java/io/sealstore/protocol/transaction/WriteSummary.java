package io.sealstore.protocol.transaction;

/** The totals of a record's mutations, so that a gateway need not decode them. */
final class WriteSummary {
  int count;
  int expireCount;
  boolean hasTimeToLive;
  long keyBytes;
  long valueBytes;

  void addWrite(Mutation.Kind kind, int keySize, int valueSize) {
    count++;
    expireCount += kind == Mutation.Kind.EXPIRE ? 1 : 0;
    hasTimeToLive |= kind == Mutation.Kind.PUT_WITH_TIME_TO_LIVE;
    keyBytes += keySize;
    valueBytes += valueSize;
  }

  /** Returns the {@linkplain RecordFormat flags} that the mutations require. */
  int getFlags() {
    return (count > 0 && expireCount == count ? RecordFormat.IS_PURGE : 0)
        | (hasTimeToLive ? RecordFormat.HAS_VALIDITY : 0);
  }
}
