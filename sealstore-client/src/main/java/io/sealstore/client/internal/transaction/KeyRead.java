package io.sealstore.client.internal.transaction;

import static io.sealstore.client.VersionedRecord.UNCOMMITTED_VERSION;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadTime;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Reads single keys, in as many round trips as the sizes of keys and values require. */
final class KeyRead<T> extends AttemptRead<T> {
  /** Converts the values of all keys to the caller's type. */
  interface Converter<T> {
    T convertValues(List<Key> keys, VersionedValue[] values);
  }

  /** Keeps a request with keys of the maximum size below {@link Limits#MAX_TRANSACTION_BYTES}. */
  static final int MAX_KEYS_PER_REQUEST = 2048;

  private final List<Key> keys;
  private final Converter<T> converter;
  private final long maxBytes;

  /** An element is null until the value of its key is known. */
  private final VersionedValue[] values;

  private int missingCount;
  private int firstMissingIndex;
  private long receivedBytes;

  /** {@code keys} must be immutable. */
  KeyRead(
      Attempt attempt, boolean isTracked, List<Key> keys, long maxBytes, Converter<T> converter) {
    super(attempt, isTracked);
    this.keys = keys;
    this.maxBytes = maxBytes;
    this.converter = converter;
    this.values = new VersionedValue[keys.size()];
    this.missingCount = values.length;
    @Nullable Mutation[] ownWrites = attempt.writes.findMutations(keys);
    for (int index = 0; ownWrites != null && index < values.length; index++) {
      Mutation write = ownWrites[index];
      if (write != null) {
        values[index] =
            write.isDelete()
                ? VersionedValue.ABSENT
                : new VersionedValue(
                    UNCOMMITTED_VERSION, write.value().clone(), attempt.getExpiryMillis(write));
        missingCount--;
      }
    }
  }

  @Override
  public void run() {
    if (missingCount == 0) {
      result.complete(converter.convertValues(keys, values));
      return;
    }
    List<VersionedValue> localValues = attempt.findLocalValues(this, collectMissingKeys());
    if (localValues == null) {
      attempt.startRead(this);
    } else {
      acceptValues(localValues, attempt.getSnapshotTime());
    }
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    return new ReadRequest(
        requestId, priority, addRefusedTime(attempt.createSelector()), collectMissingKeys());
  }

  @Override
  protected long prefetchState() {
    return super.prefetchState()
        + values.length
        + keys.get(0).getEncoded().length
        + keys.get(keys.size() - 1).getHash();
  }

  @Override
  void processReply(ClientMessage message) {
    var reply = (ReadReply) message;
    if (attempt.acceptReply(this, reply.snapshot(), reply.time())) {
      acceptValues(reply.values(), reply.time());
    }
  }

  /** {@code replyValues} belong to the keys of {@link #collectMissingKeys}. */
  void acceptValues(List<VersionedValue> replyValues, ReadTime time) {
    List<Key> requestedKeys = collectMissingKeys();
    int index = firstMissingIndex;
    for (int replyIndex = 0; replyIndex < replyValues.size(); replyIndex++, index++) {
      while (values[index] != null) {
        index++;
      }
      VersionedValue value = replyValues.get(replyIndex);
      if (!value.isOmitted()) {
        values[index] = value;
        receivedBytes += value.value().length;
        missingCount--;
        if (value.isPresent()) {
          attempt.reads.addExpiry(keys.get(index), value.expiryMillis(), time, isTracked);
        }
      }
    }
    if (isTracked) {
      attempt.reads.addKeys(
          missingCount == 0 ? requestedKeys : listReceivedKeys(requestedKeys, replyValues));
    }
    if (receivedBytes > maxBytes) {
      result.completeExceptionally(
          new IllegalArgumentException(
              "the values of keyCount=" + keys.size() + " keys exceed maxReadBytes=" + maxBytes));
    } else {
      run();
    }
  }

  private static List<Key> listReceivedKeys(
      List<Key> requestedKeys, List<VersionedValue> replyValues) {
    return IntStream.range(0, replyValues.size())
        .filter(index -> !replyValues.get(index).isOmitted())
        .mapToObj(requestedKeys::get)
        .toList();
  }

  /** Returns the keys of this read's next request. */
  List<Key> collectMissingKeys() {
    if (missingCount == values.length && missingCount <= MAX_KEYS_PER_REQUEST) {
      return keys;
    }
    while (values[firstMissingIndex] != null) {
      firstMissingIndex++;
    }
    int keyCount = Math.min(missingCount, MAX_KEYS_PER_REQUEST);
    List<Key> missingKeys = new ArrayList<>(keyCount);
    for (int index = firstMissingIndex; missingKeys.size() < keyCount; index++) {
      if (values[index] == null) {
        missingKeys.add(keys.get(index));
      }
    }
    return missingKeys;
  }
}
