package io.sealstore.protocol;

import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.stream.IntStream;

/** Some buckets, in two bytes each. No bytes stand for all buckets, so no set is empty. */
public record BucketSet(byte[] encoded) {
  public static final BucketSet ALL = new BucketSet(new byte[0]);

  public BucketSet {
    if (encoded.length % Character.BYTES != 0
        || encoded.length > Character.BYTES * BucketRange.BUCKET_COUNT) {
      throw new IllegalArgumentException("sizeBytes=" + encoded.length + " is no bucket set");
    }
    for (ByteBuffer input = ByteBuffer.wrap(encoded); input.hasRemaining(); ) {
      int bucket = input.getChar();
      if (bucket >= BucketRange.BUCKET_COUNT) {
        throw new IllegalArgumentException("bucket=" + bucket + " does not exist");
      }
    }
  }

  public static BucketSet of(BitSet buckets) {
    ByteBuffer output = ByteBuffer.allocate(Character.BYTES * buckets.cardinality());
    for (int bucket = buckets.nextSetBit(0); bucket >= 0; bucket = buckets.nextSetBit(bucket + 1)) {
      output.putChar((char) bucket);
    }
    return new BucketSet(output.array());
  }

  public boolean isAll() {
    return encoded.length == 0;
  }

  public IntStream streamBuckets() {
    return isAll()
        ? IntStream.range(0, BucketRange.BUCKET_COUNT)
        : ByteBuffer.wrap(encoded).asCharBuffer().chars();
  }
}
