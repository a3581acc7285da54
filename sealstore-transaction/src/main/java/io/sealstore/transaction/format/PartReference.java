package io.sealstore.transaction.format;

import io.sealstore.protocol.Bytes;
import java.nio.ByteBuffer;

/**
 * Connects the entries of a split commit (rule 14).
 *
 * @param uploadId is random, and equal in the parts of one payload and in the record that uses them
 * @param index of a part, or in a split batch the number of its parts
 */
public record PartReference(long uploadId, int index) {
  static final int SIZE_BYTES = Long.BYTES + Integer.BYTES;

  static PartReference readReference(byte[] entry, int offset) {
    return new PartReference(
        Bytes.getLong(entry, offset), Bytes.getInt(entry, offset + Long.BYTES));
  }

  ByteBuffer writeReference(ByteBuffer output) {
    return output.putLong(uploadId).putInt(index);
  }
}
