package io.sealstore.protocol.log;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/** The first 128 bits of the SHA-256 of a file's contents. */
public record FileHash(long highBits, long lowBits) {
  /** Returns an empty digest for {@link #finishDigest}. */
  public static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("this JVM lacks algorithm=SHA-256", e);
    }
  }

  public static FileHash finishDigest(MessageDigest digest) {
    ByteBuffer bytes = ByteBuffer.wrap(digest.digest());
    return new FileHash(bytes.getLong(), bytes.getLong());
  }

  public static FileHash computeHash(byte[] contents) {
    MessageDigest digest = createDigest();
    digest.update(contents);
    return finishDigest(digest);
  }

  @Override
  public String toString() {
    return HexFormat.of().toHexDigits(highBits) + HexFormat.of().toHexDigits(lowBits);
  }
}
