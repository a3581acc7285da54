package io.sealstore.transaction.replay;

import io.sealstore.Key;
import java.nio.ByteBuffer;
import java.util.function.ToLongFunction;

/**
 * The ranges of positions whose commits restores have not brought back: from after each restored
 * position to the end of its gap, and the gaps of forced failovers before it. Counters hold them,
 * so every shard knows them, and a later restore copies them. The counters 2n and 2n+1 are the
 * first and last position of range n.
 */
public final class OmittedPositions {
  private static final byte[] PARTITION_KEY = {'o'};
  private static final long PARTITION_HASH = createCounterName(0).toCounterKey().getPartitionHash();

  private OmittedPositions() {}

  public static Key createCounterName(int index) {
    return Key.ofSystemTable(
        "restore", PARTITION_KEY, ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
  }

  public static boolean isCounterKey(Key key) {
    return key.getPartitionHash() == PARTITION_HASH;
  }

  /** Returns the first position of the range that contains {@code position}, or 0. */
  public static long findRangeStart(ToLongFunction<Key> counters, long position) {
    for (int index = 0; ; index += 2) {
      long first = counters.applyAsLong(createCounterName(index).toCounterKey());
      if (first == 0
          || (position >= first
              && position <= counters.applyAsLong(createCounterName(index + 1).toCounterKey()))) {
        return first;
      }
    }
  }
}
