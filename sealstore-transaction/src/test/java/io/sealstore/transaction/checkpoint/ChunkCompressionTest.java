package io.sealstore.transaction.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import java.nio.ByteBuffer;
import java.util.Random;
import org.junit.jupiter.api.Test;

class ChunkCompressionTest {
  private static final int FRAGMENT_BYTES = 10_000;

  private final byte[] chunk = createChunk();

  @Test
  void restoresFragmentsThatStorageHasSelected() {
    byte[] compressed = ChunkWriter.compressChunk(chunk);

    assertThat(compressed.length).isBetween(FRAGMENT_BYTES, FRAGMENT_BYTES + 100);
    assertThat(ChunkCompression.decompressChunk(compressed)).isEqualTo(chunk);
    var tags = new TagRange(2, 3);
    assertThat(ChunkCompression.decompressChunk(Entries.selectFragments(compressed, tags)))
        .isEqualTo(Entries.selectFragments(chunk, tags));
  }

  @Test
  void rejectsFragmentThatIsNoFrame() {
    assertThatThrownBy(() -> ChunkCompression.decompressChunk(chunk))
        .isInstanceOf(MalformedDataException.class);
  }

  /** Returns a fragment of zeros with tag 1, and one of random bytes with tag 2. */
  private static byte[] createChunk() {
    ByteBuffer fragments =
        Entries.wrap(new byte[2 * (Entries.FRAGMENT_PREFIX_BYTES + FRAGMENT_BYTES)]);
    byte[] contents = new byte[FRAGMENT_BYTES];
    for (int tag = 1; tag <= 2; tag++) {
      Entries.beginFragment(fragments, tag, FRAGMENT_BYTES);
      fragments.put(contents);
      new Random(tag).nextBytes(contents);
    }
    return ChunkWriter.encodeRecordChunk(new ChunkHeader(BucketRange.ALL, 1), fragments.flip());
  }
}
