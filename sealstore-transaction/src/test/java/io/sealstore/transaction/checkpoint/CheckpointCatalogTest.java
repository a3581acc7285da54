package io.sealstore.transaction.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Checkpoint;
import io.sealstore.transaction.checkpoint.CheckpointCatalog.Round;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkList;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import io.sealstore.transaction.file.CheckpointFile;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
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
  void rejectsAnchorWhoseSlicePrecedesAllTables() {
    var header = new ManifestHeader(BucketRange.ALL, /* startOffset= */ -1, 0, 0);
    var manifest = new FileManifest(header, /* generation= */ 1, /* isFull= */ true, List.of());
    var slice = new CheckpointCatalog.Checkpoint(manifest, /* epoch= */ 1, /* offset= */ 5);
    byte[] anchor =
        RecordCodec.encode(new CheckpointCatalog.AnchorContents(3, List.of(), List.of(slice)));

    assertThatThrownBy(() -> catalog.addAnchor(anchor)).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void decodesAnchorVersionTwo() {
    addManifest(BucketRange.NONE, 10);
    addManifest(LOW, 20);
    var decoded = new CheckpointCatalog();

    decoded.addAnchor(
        HexFormat.of()
            .parseHex(
                "02000000"
                    + "01"
                    + "00000000000000000a00000000000000010000000000000002000000000000000300000000000000"
                    + "0b00000000000000"
                    + "01"
                    + "00000000000800001400000000000000010000000000000002000000000000000300000000000000"
                    + "1500000000000000"));

    assertThat(decoded.listCheckpoints()).isEqualTo(catalog.listCheckpoints());
  }

  /** The files of a later manifest may already be deleted, even if it has a higher start. */
  @Test
  void keepsFirstManifestOfEachGenerationInAnyOrder() {
    var random = new Random(1);
    List<Checkpoint> checkpoints =
        new ArrayList<>(
            List.of(
                createCheckpoint(1, BucketRange.NONE, 10, 12),
                createCheckpoint(1, BucketRange.NONE, 11, 13),
                createCheckpoint(1, LOW, 14, 20),
                createCheckpoint(1, BucketRange.ALL, 19, 21),
                createCheckpoint(1, HIGH, 20, 22)));
    for (int round = 0; round < 20; round++) {
      var shuffled = new CheckpointCatalog();
      Collections.shuffle(checkpoints, random);

      checkpoints.forEach(checkpoint -> addCheckpoint(shuffled, checkpoint));

      assertThat(shuffled.listCheckpoints()).map(Checkpoint::offset).containsExactly(12L, 20L, 21L);
    }
  }

  @Test
  void protectsUploadsUntilGenerationIsComplete() {
    addCheckpoint(catalog, createCheckpoint(1, BucketRange.NONE, 10, 12));
    addCheckpoint(catalog, createCheckpoint(1, LOW, 14, 20));
    assertThat(catalog.getLiveFiles().minUploadOffset()).isEqualTo(10);

    addCheckpoint(catalog, createCheckpoint(1, HIGH, 13, 21));
    assertThat(catalog.getLiveFiles().minUploadOffset()).isEqualTo(21);

    addCheckpoint(catalog, createCheckpoint(2, BucketRange.NONE, 30, 32));
    addCheckpoint(catalog, createCheckpoint(2, LOW, 33, 34));
    assertThat(catalog.getLiveFiles().files())
        .map(StoredFile::uploadOffset)
        .containsExactlyInAnyOrder(10L, 13L, 30L, 33L);
  }

  @Test
  void countsRevisionsOnlyUntilGenerationIsComplete() {
    addCheckpoint(catalog, createCheckpoint(1, BucketRange.NONE, 10, 12));
    addCheckpoint(catalog, createCheckpoint(1, LOW, 14, 20));
    addCheckpoint(catalog, createCheckpoint(new Round(1, 1), LOW, 21, 23));
    addCheckpoint(catalog, createCheckpoint(new Round(1, 1), LOW, 22, 24));
    addCheckpoint(catalog, createCheckpoint(1, HIGH, 13, 30));
    Checkpoint late = createCheckpoint(new Round(1, 2), LOW, 25, 31);
    assertThat(catalog.supersedes(late.manifest())).isTrue();
    addCheckpoint(catalog, late);

    var decoded = new CheckpointCatalog();
    decoded.addAnchor(catalog.encodeAnchor());

    assertThat(catalog.listCheckpoints()).map(Checkpoint::offset).containsExactly(12L, 23L, 30L);
    assertThat(decoded.listCheckpoints()).isEqualTo(catalog.listCheckpoints());
  }

  /** After a change of the shard count, the slices of one shard can have distant revisions. */
  @Test
  void revisesOnlySlicesOfLowestRevision() {
    BucketRange first = LOW.getPart(0, 2);
    addCheckpoint(catalog, createCheckpoint(1, BucketRange.NONE, 10, 12));
    assertThat(catalog.selectRound(LOW, _ -> true)).isEqualTo(new Round(1, 0));
    addCheckpoint(catalog, createCheckpoint(1, LOW, 14, 20));
    assertThat(catalog.selectRound(LOW, _ -> false)).isEqualTo(new Round(1, 0));
    addCheckpoint(catalog, createCheckpoint(new Round(1, 1), first, 21, 22));
    addCheckpoint(catalog, createCheckpoint(new Round(1, 2), first, 23, 24));

    assertThat(catalog.selectRound(LOW, _ -> false)).isEqualTo(new Round(1, 1));
    assertThat(catalog.listDueSources(LOW, new Round(1, 1)))
        .map(CheckpointCatalog.Source::buckets)
        .containsExactly(LOW.getPart(1, 2));
  }

  private static Checkpoint createCheckpoint(
      long generation, BucketRange buckets, long startOffset, long offset) {
    return createCheckpoint(new Round(generation, 0), buckets, startOffset, offset);
  }

  private static Checkpoint createCheckpoint(
      Round round, BucketRange buckets, long startOffset, long offset) {
    var stored = new StoredFile(startOffset, 0, 1, new FileHash(0, 0));
    var header = new ManifestHeader(buckets, startOffset, 1, 1);
    List<CheckpointFile> files = List.of(new CheckpointFile(stored, buckets, 1, 0));
    var manifest = new FileManifest(header, round.generation(), false, files, round.revision());
    return new Checkpoint(manifest, 1, offset);
  }

  private static void addCheckpoint(CheckpointCatalog target, Checkpoint checkpoint) {
    target.addManifest(
        1, checkpoint.offset(), CheckpointEntries.encodeManifest(checkpoint.manifest()));
  }

  private void addManifest(BucketRange buckets, long startOffset) {
    int tableChunkCount = buckets.equals(BucketRange.NONE) ? 1 : 0;
    catalog.addManifest(
        /* epoch= */ 3,
        startOffset + 1,
        ChunkWriter.encodeManifest(
            new ManifestHeader(buckets, startOffset, /* startLogBytes= */ 1, /* sizeBytes= */ 2),
            new ChunkList(tableChunkCount, new long[1], new long[1])));
  }
}
