package io.sealstore.http.api;

import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.zip.CRC32C;

/**
 * The text of state that a client returns unchanged. Its checksum detects a damaged token, and one
 * of another kind. Anybody can compute it, so no token grants what a request could not ask for.
 */
final class OpaqueTokens {
  private OpaqueTokens() {}

  /** Encodes all of {@code fields}. {@code format} identifies their layout. */
  static String encodeToken(int format, ByteBuffer fields) {
    ByteBuffer token = ByteBuffer.allocate(Integer.BYTES + fields.capacity());
    token.putInt(computeChecksum(format, fields.rewind())).put(fields);
    return Base64.getUrlEncoder().withoutPadding().encodeToString(token.array());
  }

  /** Returns the fields of {@code text}, which is the request's field {@code name}. */
  static ByteBuffer decodeToken(String name, int format, int minSizeBytes, String text) {
    ByteBuffer token;
    try {
      token = ByteBuffer.wrap(Base64.getUrlDecoder().decode(text));
    } catch (IllegalArgumentException _) {
      throw createFailure(name);
    }
    if (token.remaining() < Integer.BYTES + minSizeBytes
        || token.getInt() != computeChecksum(format, token)) {
      throw createFailure(name);
    }
    return token;
  }

  private static int computeChecksum(int format, ByteBuffer fields) {
    var checksum = new CRC32C();
    checksum.update(format);
    checksum.update(fields.duplicate());
    return (int) checksum.getValue();
  }

  private static IllegalArgumentException createFailure(String name) {
    return new IllegalArgumentException(
        name + " has a wrong syntax or checksum; send that of the last response unchanged");
  }
}
