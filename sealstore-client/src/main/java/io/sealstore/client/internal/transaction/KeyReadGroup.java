package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** One request for several {@link KeyRead}s of an attempt. Each continues by itself afterwards. */
final class KeyReadGroup extends AttemptRead<Void> {
  final List<Key> keys;
  private final List<KeyRead<?>> members;

  /** Those of all keys if the first is an unused idempotency key, which alone is then requested. */
  private @Nullable List<VersionedValue> localValues;

  private KeyReadGroup(List<KeyRead<?>> members, List<Key> keys) {
    super(members.get(0).attempt, members.stream().allMatch(member -> member.isTracked));
    this.members = members;
    this.keys = keys;
    var unused =
        result.exceptionally(failure -> {
          members.forEach(member -> member.result.completeExceptionally(failure));
          return null;
        });
  }

  /** Returns {@code reads}, with each {@link KeyRead} that fits merged into an earlier one. */
  static List<AttemptRead<?>> mergeReads(List<AttemptRead<?>> reads) {

    List<AttemptRead<?>> requests = new ArrayList<>();
    List<KeyRead<?>> members = new ArrayList<>();
    List<Key> keys = new ArrayList<>();
    int groupIndex = 0;
    for (AttemptRead<?> read : reads) {
      if (!(read instanceof KeyRead<?> keyRead)) {
        requests.add(read);
        continue;
      }
      List<Key> missingKeys = keyRead.collectMissingKeys();
      if (keys.size() + missingKeys.size() > KeyRead.MAX_KEYS_PER_REQUEST) {
        requests.add(groupIndex, createRequest(members, keys));
        members = new ArrayList<>();
        keys = new ArrayList<>();
      }
      groupIndex = members.isEmpty() ? requests.size() : groupIndex;
      members.add(keyRead);
      keys.addAll(missingKeys);
    }
    if (!members.isEmpty()) {
      requests.add(groupIndex, createRequest(members, keys));
    }
    return requests;
  }

  boolean startsWith(@Nullable AttemptRead<?> read) {
    return members.get(0).equals(read);
  }

  void useLocalValues(List<VersionedValue> values) {
    localValues = values;
  }

  @Override
  public void run() {
    attempt.startRead(this);
  }

  @Override
  protected ClientMessage createMessage(long requestId) {
    return new ReadRequest(
        requestId,
        priority,
        addRefusedTime(attempt.createSelector()),
        localValues == null ? keys : keys.subList(0, 1));
  }

  @Override
  void processReply(ClientMessage message) {
    var reply = (ReadReply) message;
    if (localValues == null) {
      distributeValues(
          reply.values(),
          (member, values) ->
              member.processReply(
                  new ReadReply(reply.requestId(), reply.snapshot(), values, reply.time())));
    } else if (!isUnused(reply.values().get(0))) {
      members.get(0).processReply(reply);
      members.subList(1, members.size()).forEach(attempt::startRead);
    } else {
      attempt.acceptUnusedKey();
      distributeValues(
          localValues,
          (member, values) -> {
            if (!attempt.rejectRead(member)) {
              member.acceptValues(values, attempt.getSnapshotTime());
            }
          });
    }
  }

  private static boolean isUnused(VersionedValue record) {
    return record.version() == VersionedValue.ABSENT.version()
        && record.expiryMillis() == Mutation.NO_EXPIRY;
  }

  private void distributeValues(
      List<VersionedValue> values, BiConsumer<KeyRead<?>, List<VersionedValue>> receiver) {
    int startIndex = 0;
    for (KeyRead<?> member : members) {
      int endIndex = startIndex + member.collectMissingKeys().size();
      receiver.accept(member, values.subList(startIndex, endIndex));
      startIndex = endIndex;
    }
  }

  private static AttemptRead<?> createRequest(List<KeyRead<?>> members, List<Key> keys) {
    return members.size() == 1 ? members.get(0) : new KeyReadGroup(members, keys);
  }
}
