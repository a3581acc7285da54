package io.sealstore.protocol.transaction;

import io.sealstore.Key;
import io.sealstore.Limits;

/** A put of {@code value}, or a delete, whose {@code value} is empty. */
public record Mutation(Key key, boolean isDelete, byte[] value) {
  private static final byte[] NO_VALUE = {};

  public Mutation {
    Limits.checkLimit("valueBytes", value.length, isDelete ? 0 : Limits.MAX_VALUE_BYTES);
    if (key.isCounter()) {
      throw new IllegalArgumentException("key=" + key + " is a counter, which only updates change");
    }
  }

  public static Mutation ofPut(Key key, byte[] value) {
    return new Mutation(key, false, value);
  }

  public static Mutation ofDelete(Key key) {
    return new Mutation(key, true, NO_VALUE);
  }

  /** Returns what this mutation counts towards {@link Limits#MAX_TRANSACTION_BYTES}. */
  public int getSizeBytes() {
    return key.getEncoded().length + value.length;
  }
}
