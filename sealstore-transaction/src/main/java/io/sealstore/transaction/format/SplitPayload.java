package io.sealstore.transaction.format;

import io.sealstore.Key;
import io.sealstore.Limits;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.FragmentCursor;
import io.sealstore.protocol.transaction.StoredValues;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** One shard's mutations in the parts that a {@link SplitPayloadWriter} has encoded. */
final class SplitPayload {
  static final byte IS_CONTINUED = 0;
  static final byte IS_LAST_PIECE = 1;

  private record EncodedMutation(byte[] bytes, int keyOffset, int prefixSize, int valueOffset) {}

  private final List<EncodedMutation> mutations = new ArrayList<>();

  /**
   * Decodes and validates the entries {@code parts}, which may lack the fragments of other shards.
   *
   * @throws MalformedDataException if they are invalid
   */
  SplitPayload(List<byte[]> parts, BucketRange buckets) {
    try {
      decodeParts(parts, buckets);
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedDataException("invalid payload part: " + e.getMessage(), e);
    }
  }

  /** Throws if a mutation that lies wholly within {@code part} is invalid. */
  static void checkPart(byte[] part, boolean isFirstPart) {
    var payload = new SplitPayload(List.of(), BucketRange.ALL);
    boolean isFirstPiece = isFirstPart;
    for (var cursor = new FragmentCursor(part); cursor.advance(); ) {
      ByteBuffer piece = wrapPiece(part, cursor);
      boolean isLastPiece = part[cursor.getOffset()] == IS_LAST_PIECE;
      if (isFirstPiece && isLastPiece) {
        payload.addMutation(piece);
      }
      isFirstPiece = isLastPiece;
    }
  }

  void emitMutations(long position, long expiryBaseMillis, MutationSink sink) {
    for (EncodedMutation mutation : mutations) {
      byte[] bytes = mutation.bytes();
      int sizeFieldOffset = mutation.valueOffset() - Integer.BYTES;
      int sizeField = Bytes.getInt(bytes, sizeFieldOffset);
      int sortKeyOffset = mutation.keyOffset() + mutation.prefixSize();
      long expiryField = StoredValues.readExpiryMillis(bytes, mutation.valueOffset(), sizeField);
      sink.applyMutation(
          position,
          bytes,
          mutation.keyOffset(),
          sortKeyOffset,
          sizeFieldOffset - sortKeyOffset,
          mutation.valueOffset(),
          StoredValues.getValueSize(sizeField),
          expiryField < 0 ? expiryBaseMillis - expiryField : expiryField);
    }
  }

  private void decodeParts(List<byte[]> parts, BucketRange buckets) {
    List<ByteBuffer> pieces = new ArrayList<>();
    for (byte[] part : parts) {
      for (var cursor = new FragmentCursor(part); cursor.advance(); ) {
        if (buckets.contains(cursor.getTag())) {
          pieces.add(wrapPiece(part, cursor));
          if (part[cursor.getOffset()] == IS_LAST_PIECE) {
            addMutation(pieces.size() == 1 ? pieces.getFirst() : joinPieces(pieces));
            pieces.clear();
          }
        }
      }
    }
    if (!pieces.isEmpty()) {
      throw new MalformedDataException("the last part ends within a mutation");
    }
  }

  private static ByteBuffer wrapPiece(byte[] part, FragmentCursor cursor) {
    return ByteBuffer.wrap(part, cursor.getOffset() + 1, cursor.getSize() - 1);
  }

  private static ByteBuffer joinPieces(List<ByteBuffer> pieces) {
    ByteBuffer joined = ByteBuffer.allocate(pieces.stream().mapToInt(ByteBuffer::remaining).sum());
    pieces.forEach(joined::put);
    return joined.flip();
  }

  private void addMutation(ByteBuffer input) {
    byte[] bytes = input.array();
    int keySize = Bytes.getUnsignedShort(bytes, input.position());
    int keyOffset = input.position() + Short.BYTES;
    int prefixSize = Key.readPrefixSize(bytes, keyOffset);
    Key.checkPrefixSize(prefixSize);
    int sizeField = Bytes.getInt(bytes, keyOffset + keySize);
    int valueSize = StoredValues.getValueSize(sizeField);
    int valueOffset = keyOffset + keySize + Integer.BYTES;
    if (keySize < prefixSize
        || keySize - prefixSize > Limits.MAX_SORT_KEY_BYTES
        || valueSize < MutationSink.EXPIRE
        || valueSize > Limits.MAX_VALUE_BYTES
        || valueOffset + StoredValues.getBodySize(sizeField) != input.limit()) {
      throw new MalformedDataException(
          "keySize=%d or valueSize=%d is invalid for mutationBytes=%d"
              .formatted(keySize, valueSize, input.remaining()));
    }
    mutations.add(new EncodedMutation(bytes, keyOffset, prefixSize, valueOffset));
  }
}
