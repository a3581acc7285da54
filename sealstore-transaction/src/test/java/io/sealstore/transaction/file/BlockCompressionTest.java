package io.sealstore.transaction.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

class BlockCompressionTest {
  private static final int MAX_PLAIN_BYTES = 64 << 20;

  @Test
  void compressesOnlyWhatItCanDecompress() {
    byte[] bytes = new byte[MAX_PLAIN_BYTES + 1];
    var frame = new ByteArray();
    var block = new ByteArray();

    BlockCompression.compressBlock(bytes, 0, MAX_PLAIN_BYTES, frame);
    BlockCompression.decompressFrame(frame.bytes, 0, frame.size, block);

    assertThat(block.size).isEqualTo(MAX_PLAIN_BYTES);
    assertThatThrownBy(() -> BlockCompression.compressBlock(bytes, 0, bytes.length, frame))
        .hasMessageContaining("sizeBytes=" + bytes.length);
  }
}
