package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.SortKeyRange;
import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The last write of each key in one attempt. It is the only state that the caller's threads access
 * directly: a write must be visible to the next read, and report its error, when its call returns.
 *
 * <p>A method that reads one field takes no lock. It sees every write that happens before its call,
 * and a concurrent write may as well be the later call.
 */
final class WriteBuffer implements WriteOperations {
  /** Up to this size, comparing hashes in a list is faster than building an index. */
  private static final int MAX_UNINDEXED_COUNT = 24;

  private final List<Mutation> mutations = new ArrayList<>();
  private @Nullable Map<Key, Integer> indexesByKey;
  private @Nullable Map<Key, CounterUpdate> counterUpdates;
  private @Nullable ExpiryEstimates estimates;
  private volatile byte @Nullable [] storedResult;

  /** A Bloom filter of the keys of {@link #mutations}, with one bit for each. */
  private long keyFilter;

  private int writeCount;
  private int sizeBytes;
  private boolean isSealed;

  @Override
  public void put(Key key, byte[] value) {
    addMutation(Mutation.ofPut(key, value.clone()));
  }

  @Override
  public void put(Key key, byte[] value, Duration timeToLive) {
    addMutation(Mutation.ofPut(key, value.clone(), timeToLive));
  }

  @Override
  public void put(Key key, byte[] value, Instant expiryTime) {
    addMutation(createExpiringPut(key, value, expiryTime));
  }

  @Override
  public void delete(Key key) {
    addMutation(Mutation.ofDelete(key));
  }

  @Override
  public synchronized void addToCounter(Key key, long delta, long minimum, long maximum) {
    checkUnsealed();
    if (minimum > maximum) {
      throw new IllegalArgumentException("minimum=" + minimum + " exceeds maximum=" + maximum);
    }
    var update = new CounterUpdate(key.toCounterKey(), delta, minimum, maximum);
    if (counterUpdates == null) {
      counterUpdates = new LinkedHashMap<>();
    }
    CounterUpdate previous = counterUpdates.get(update.key());
    if (previous == null) {
      reserveCapacity(1, update.getSizeBytes());
    }
    counterUpdates.put(update.key(), previous == null ? update : mergeUpdates(previous, update));
  }

  @Override
  public synchronized void setStoredResult(byte[] result) {
    checkUnsealed();
    Limits.checkLimit("resultBytes", result.length, Limits.MAX_STORED_RESULT_BYTES);
    storedResult = result.clone();
  }

  byte @Nullable [] getStoredResult() {
    return storedResult;
  }

  /** For a transaction without an idempotency key. */
  void rejectStoredResult() {
    if (storedResult != null) {
      throw new IllegalArgumentException("setStoredResult needs options with an idempotency key");
    }
  }

  /** Adds the record of an idempotency key, which does not count toward the caller's limits. */
  synchronized void putInternalRecord(Mutation mutation) {
    checkUnsealed();
    writeCount++;
    sizeBytes += mutation.getSizeBytes();
    appendMutation(mutation);
  }

  /** Deletes all of the distinct {@code keys}, or none if that would exceed a limit. */
  synchronized void deleteAll(List<Key> keys) {
    checkUnsealed();
    List<Key> addedKeys = keys.stream().filter(key -> findIndex(key) < 0).toList();
    checkCapacity(
        addedKeys.size(), addedKeys.stream().mapToLong(key -> key.getEncoded().length).sum());
    keys.forEach(this::delete);
  }

  /** Rejects all later writes. */
  synchronized void seal() {
    isSealed = true;
  }

  boolean isEmpty() {
    return writeCount == 0;
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** Returns the internal list, which no longer changes after {@link #seal}. */
  List<Mutation> getMutations() {
    return mutations;
  }

  long getKeyFilter() {
    return keyFilter;
  }

  List<CounterUpdate> getCounterUpdates() {
    Map<Key, CounterUpdate> updates = counterUpdates;
    if (updates == null) {
      return List.of();
    }
    synchronized (this) {
      return List.copyOf(updates.values());
    }
  }

  synchronized long getCounterDelta(Key counterKey) {
    CounterUpdate update = counterUpdates == null ? null : counterUpdates.get(counterKey);
    return update == null ? 0 : update.delta();
  }

  /** Returns the write of each of {@code keys} or null, or just null if there are no writes. */
  @Nullable Mutation @Nullable [] findMutations(List<Key> keys) {
    if (isEmpty()) {
      return null;
    }
    @Nullable Mutation[] result = new Mutation[keys.size()];
    synchronized (this) {
      for (int keyIndex = 0; keyIndex < result.length; keyIndex++) {
        int index = findIndex(keys.get(keyIndex));
        result[keyIndex] = index < 0 ? null : mutations.get(index);
      }
    }
    return result;
  }

  /** Returns whether each of {@code keys} is written. The buffer must be sealed. */
  boolean containsAll(List<Key> keys) {
    for (int index = 0; index < keys.size(); index++) {
      if (findIndex(keys.get(index)) < 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the writes in {@code range} of {@code partition}, sorted by {@code order}. */
  synchronized List<Mutation> collectMutations(
      Key partition, SortKeyRange range, Comparator<Key> order) {
    List<Mutation> result = new ArrayList<>();
    int offset = partition.getSortKeyOffset();
    for (Mutation mutation : mutations) {
      Key key = mutation.key();
      if (key.getSortKeyOffset() == offset
          && Arrays.equals(key.getEncoded(), 0, offset, partition.getEncoded(), 0, offset)
          && range.contains(key.getEncoded(), offset, key.getSortKeySize())) {
        result.add(mutation);
      }
    }
    result.sort(Comparator.comparing(Mutation::key, order));
    return result;
  }

  /**
   * Returns the expiry time that a read of {@code write} reports. A time to live starts only at the
   * commit, so the result is then an estimate, and a put of its key with it gets that time to live
   * again. {@link ExpiryEstimates#toExpiryTime} converts it.
   */
  synchronized long getExpiryMillis(Mutation write, Environment environment) {
    if (write.kind() != Mutation.Kind.PUT_WITH_TIME_TO_LIVE) {
      return write.hasExpiry() ? write.millis() : Mutation.NO_EXPIRY;
    }
    if (estimates == null) {
      estimates = new ExpiryEstimates(environment.getWallClockMillis());
    }
    return estimates.addEstimate(write.key(), write.millis());
  }

  synchronized Mutation createExpiringPut(Key key, byte[] value, Instant expiryTime) {
    Duration timeToLive = estimates == null ? null : estimates.findTimeToLive(key, expiryTime);
    return timeToLive == null
        ? Mutation.ofPut(key, value.clone(), expiryTime)
        : Mutation.ofPut(key, value.clone(), timeToLive);
  }

  synchronized void addMutation(Mutation mutation) {
    checkUnsealed();
    int index = findIndex(mutation.key());
    if (index >= 0) {
      reserveCapacity(0, mutation.getSizeBytes() - mutations.get(index).getSizeBytes());
      mutations.set(index, mutation);
      return;
    }
    reserveCapacity(1, mutation.getSizeBytes());
    appendMutation(mutation);
  }

  private void appendMutation(Mutation mutation) {
    mutations.add(mutation);
    keyFilter |= 1L << mutation.key().getHash();
    if (mutations.size() > MAX_UNINDEXED_COUNT) {
      if (indexesByKey == null) {
        indexesByKey = new HashMap<>();
      }
      for (int nextIndex = indexesByKey.size(); nextIndex < mutations.size(); nextIndex++) {
        indexesByKey.put(mutations.get(nextIndex).key(), nextIndex);
      }
    }
  }

  /**
   * Returns the index of {@code key} in {@link #getMutations}, or -1. Needs the lock or the seal.
   */
  int findIndex(Key key) {
    if ((keyFilter & 1L << key.getHash()) == 0) {
      return -1;
    }
    if (indexesByKey != null) {
      return indexesByKey.getOrDefault(key, -1);
    }
    for (int index = 0; index < mutations.size(); index++) {
      if (mutations.get(index).key().equals(key)) {
        return index;
      }
    }
    return -1;
  }

  private void checkUnsealed() {
    if (isSealed) {
      throw new IllegalStateException(Attempt.ENDED_DETAIL);
    }
  }

  private void reserveCapacity(int addedCount, long addedBytes) {
    checkCapacity(addedCount, addedBytes);
    writeCount += addedCount;
    sizeBytes += (int) addedBytes;
  }

  private void checkCapacity(int addedCount, long addedBytes) {
    Limits.checkLimit("writeCount", (long) writeCount + addedCount, Limits.MAX_TRANSACTION_KEYS);
    Limits.checkLimit("transactionBytes", sizeBytes + addedBytes, Limits.MAX_TRANSACTION_BYTES);
  }

  /** Returns one update that respects the bounds after {@code first} and those after both. */
  private static CounterUpdate mergeUpdates(CounterUpdate first, CounterUpdate second) {
    BigInteger secondDelta = BigInteger.valueOf(second.delta());
    BigInteger delta = secondDelta.add(BigInteger.valueOf(first.delta()));
    BigInteger minimum =
        secondDelta
            .add(BigInteger.valueOf(first.minimum()))
            .max(BigInteger.valueOf(second.minimum()));
    BigInteger maximum = BigInteger.valueOf(second.maximum());
    if (first.maximum() != Long.MAX_VALUE) {
      maximum = maximum.min(secondDelta.add(BigInteger.valueOf(first.maximum())));
    }
    if (Stream.of(delta, minimum, maximum).anyMatch(number -> number.bitLength() >= Long.SIZE)) {
      throw new IllegalArgumentException(
          "the combined delta=%s, minimum=%s or maximum=%s of key=%s overflows"
              .formatted(delta, minimum, maximum, first.key()));
    }
    return new CounterUpdate(
        first.key(), delta.longValue(), minimum.longValue(), maximum.longValue());
  }

  Stream<Key> streamKeys() {
    return Stream.concat(
        getMutations().stream().map(Mutation::key),
        getCounterUpdates().stream().map(CounterUpdate::key));
  }
}
