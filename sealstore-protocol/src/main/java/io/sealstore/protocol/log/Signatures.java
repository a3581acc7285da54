package io.sealstore.protocol.log;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Signs the statements that clients carry from one node to another. */
final class Signatures {
  private Signatures() {}

  /** Each key signs a fixed number of {@code fields}, so the hash cannot be extended. */
  static long computeSignature(long key, long... fields) {
    ByteBuffer input = ByteBuffer.allocate((1 + fields.length) * Long.BYTES).putLong(key);
    input.asLongBuffer().put(fields);
    try {
      return ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(input.array())).getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every Java platform has SHA-256", e);
    }
  }
}
