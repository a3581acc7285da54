package io.sealstore.client.internal.transaction;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Condition;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The first 64 bits of a request's SHA-256. They are stored, so they belong to the format. */
public final class Fingerprints {
  private Fingerprints() {}

  public static long hashRequest(byte[] request) {
    return ByteBuffer.wrap(createDigest().digest(request)).getLong();
  }

  /** Returns a hash that does not depend on the order of the writes. */
  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the format.
  static long hashWrites(WriteBuffer writes) {
    MessageDigest digest = createDigest();
    List<Mutation> mutations = new ArrayList<>(writes.getMutations());
    mutations.sort(Comparator.comparing(Mutation::key));
    for (Mutation mutation : mutations) {
      addWrite(
          digest,
          mutation.key(),
          mutation.kind().ordinal(),
          mutation.millis(),
          mutation.value().length);
      digest.update(mutation.value());
    }
    List<CounterUpdate> updates = new ArrayList<>(writes.getCounterUpdates());
    updates.sort(Comparator.comparing(CounterUpdate::key));
    for (CounterUpdate update : updates) {
      addWrite(digest, update.key(), update.delta(), update.minimum(), update.maximum());
    }
    return ByteBuffer.wrap(digest.digest()).getLong();
  }

  /** Returns a hash of all that a conditional commit compares and writes. */
  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the format.
  static long hashCommit(List<Condition> conditions, WriteBuffer writes) {
    MessageDigest digest = createDigest();
    for (Condition condition : conditions) {
      byte[] from = condition.range().from();
      byte[] to = condition.range().to();
      addWrite(
          digest,
          condition.key(),
          condition.kind().ordinal(),
          condition.version(),
          condition.value().length,
          from.length,
          to.length);
      digest.update(condition.value());
      digest.update(from);
      digest.update(to);
    }
    return ByteBuffer.wrap(digest.digest()).getLong() + hashWrites(writes);
  }

  private static void addWrite(MessageDigest digest, Key key, long... fields) {
    ByteBuffer header = ByteBuffer.allocate((1 + fields.length) * Long.BYTES);
    header.asLongBuffer().put(key.getEncoded().length).put(fields);
    digest.update(header);
    digest.update(key.getEncoded());
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError("every Java platform has SHA-256", e);
    }
  }
}
