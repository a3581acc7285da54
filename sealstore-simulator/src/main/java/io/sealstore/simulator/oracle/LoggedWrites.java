package io.sealstore.simulator.oracle;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.transaction.format.MutationSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What only the log knows of each commit: expiry times, purges and writes to system tables. */
final class LoggedWrites implements MutationSink {
  private record Write(long position, Key key) {}

  private final Map<Write, Long> expiryTimes = new HashMap<>();
  private final Map<Long, List<Mutation>> internalWritesByPosition = new HashMap<>();
  private final Map<Long, Integer> otherWriteCounts = new HashMap<>();

  @Override
  public void applyMutation(
      long position,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    Key key = MutationSink.copyKey(bytes, prefixOffset, sortKeyOffset, sortKeySize);
    if (key.isCounter()) {
      return;
    }
    expiryTimes.put(new Write(position, key), expiryMillis);
    if (valueSize != EXPIRE && !Key.isInSystemTable(bytes, prefixOffset)) {
      otherWriteCounts.merge(position, 1, Integer::sum);
      return;
    }
    internalWritesByPosition
        .computeIfAbsent(position, _ -> new ArrayList<>())
        .add(
            switch (valueSize) {
              case EXPIRE -> Mutation.ofExpiry(key);
              case DELETE -> Mutation.ofDelete(key);
              default ->
                  Mutation.ofPut(
                      key, Arrays.copyOfRange(bytes, valueOffset, valueOffset + valueSize));
            });
  }

  long getExpiryMillis(long position, Key key) {
    return expiryTimes.getOrDefault(new Write(position, key), Mutation.NO_EXPIRY);
  }

  /** Returns the purges and the writes to system tables, which a gateway may add by itself. */
  List<Mutation> listInternalWrites(long position) {
    return internalWritesByPosition.getOrDefault(position, List.of());
  }

  boolean hasOnlyInternalWrites(long position) {
    return !otherWriteCounts.containsKey(position);
  }
}
