package io.sealstore.transaction.format;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.StoredValues;
import java.nio.ByteBuffer;
import java.util.Iterator;
import java.util.List;

/**
 * Encodes the mutations of one record as the fragments of parts, one part at a time (rule 14). A
 * mutation is cut into pieces at the ends of the parts, and each piece is tagged with its bucket.
 *
 * <pre>
 * fragment = u8 isLastPiece, piece
 * mutation = u16 keySize, key, i32 sizeField, body
 * </pre>
 *
 * The size field and the body are those of a {@link Payload}. An upload can take any time, so a
 * time to live is stored negated, and counts from the split batch's {@code expiryBaseMillis}.
 */
public final class SplitPayloadWriter {
  private static final int PIECE_PREFIX_BYTES = Entries.FRAGMENT_PREFIX_BYTES + 1;

  private final Iterator<Mutation> mutations;
  private ByteBuffer mutationBytes = ByteBuffer.allocate(0);
  private int bucket;

  public SplitPayloadWriter(List<Mutation> mutations) {
    this.mutations = mutations.iterator();
  }

  public boolean hasNextPart() {
    return mutationBytes.hasRemaining() || mutations.hasNext();
  }

  /** Returns a buffer whose remaining bytes are fragments of about {@code partBytes}. */
  public ByteBuffer encodeNextPart(int partBytes) {
    ByteBuffer output = Entries.wrap(new byte[PIECE_PREFIX_BYTES + partBytes]);
    while (output.remaining() > PIECE_PREFIX_BYTES && hasNextPart()) {
      if (!mutationBytes.hasRemaining()) {
        encodeMutation(mutations.next());
      }
      int pieceBytes = Math.min(mutationBytes.remaining(), output.remaining() - PIECE_PREFIX_BYTES);
      boolean isLastPiece = pieceBytes == mutationBytes.remaining();
      Entries.beginFragment(output, bucket, 1 + pieceBytes);
      output
          .put(isLastPiece ? SplitPayload.IS_LAST_PIECE : SplitPayload.IS_CONTINUED)
          .put(mutationBytes.array(), mutationBytes.position(), pieceBytes);
      mutationBytes.position(mutationBytes.position() + pieceBytes);
    }
    return output.flip();
  }

  private void encodeMutation(Mutation mutation) {
    byte[] key = mutation.key().getEncoded();
    int sizeBytes = Short.BYTES + key.length + StoredValues.computeSizeBytes(mutation);
    if (mutationBytes.capacity() < sizeBytes) {
      mutationBytes = Entries.wrap(new byte[sizeBytes]);
    }
    mutationBytes.clear().putShort((short) key.length).put(key);
    StoredValues.writeValue(mutationBytes.array(), mutationBytes.position(), mutation);
    mutationBytes.position(0).limit(sizeBytes);
    bucket = BucketRange.getBucket(mutation.key().getPartitionHash());
  }
}
