package io.sealstore.transaction.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkList;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;

class CheckpointCatalogTest {
  private static final BucketRange LOW = BucketRange.ofShard(0, 2);
  private static final BucketRange HIGH = BucketRange.ofShard(1, 2);

  /** All buckets with their tables, from offset 5, with the manifest at offset 8. */
  private static final String ANCHOR_VERSION_1 =
      "0100000001000000000010000005000000000000004802000000000000e80300000000000002000000000000000800000000000000";

  private final CheckpointCatalog catalog = new CheckpointCatalog();

  @Test
  void replaysFromNewestTablesThatNoSlicePrecedes() {
    addManifest(BucketRange.NONE, 10);
    addManifest(LOW, 20);
    addManifest(BucketRange.NONE, 30);
    assertThat(catalog.getReplayOffset(BucketRange.ALL)).isEqualTo(1);

    addManifest(HIGH, 40);

    assertThat(catalog.getReplayOffset(BucketRange.ALL)).isEqualTo(11);
    assertThat(catalog.getReplayOffset(HIGH)).isEqualTo(31);
  }

  @Test
  void combinesVersionOneCheckpointWithSlices() {
    catalog.addAnchor(HexFormat.of().parseHex(ANCHOR_VERSION_1));
    addManifest(BucketRange.NONE, 10);
    addManifest(LOW, 20);

    var decoded = new CheckpointCatalog();
    decoded.addAnchor(catalog.encodeAnchor());

    assertThat(decoded.getBase(HIGH).offset()).isEqualTo(8);
    assertThat(decoded.getReplayOffset(HIGH)).isEqualTo(6);
    assertThat(decoded.getReplayOffset(LOW)).isEqualTo(11);
  }

  @Test
  void encodesAnchorVersionTwo() {
    addManifest(BucketRange.NONE, 10);
    addManifest(LOW, 20);

    assertThat(HexFormat.of().formatHex(catalog.encodeAnchor()))
        .isEqualTo(
            "02000000"
                + "01"
                + "00000000000000000a00000000000000010000000000000002000000000000000300000000000000"
                + "0b00000000000000"
                + "01"
                + "00000000000800001400000000000000010000000000000002000000000000000300000000000000"
                + "1500000000000000");
  }

  private void addManifest(BucketRange buckets, long startOffset) {
    int tableChunkCount = buckets.equals(BucketRange.NONE) ? 1 : 0;
    catalog.addManifest(
        /* epoch= */ 3,
        startOffset + 1,
        CheckpointEntries.encodeManifest(
            new ManifestHeader(buckets, startOffset, /* startLogBytes= */ 1, /* sizeBytes= */ 2),
            new ChunkList(tableChunkCount, new long[1], new long[1])));
  }
}
