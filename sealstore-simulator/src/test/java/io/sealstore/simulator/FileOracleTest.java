package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.transaction.file.CheckpointFile;
import java.util.Set;
import org.junit.jupiter.api.Test;

class FileOracleTest {
  private static final StoredFile REPLACED_FILE = createFile(/* uploadOffset= */ 754);
  private static final CheckpointFile FIRST_LAYER = createLayer(REPLACED_FILE, /* shard= */ 0);

  @Test
  void acceptsReplacedFileThatAnotherShardHasAlsoWritten() {
    var allFiles = Set.of(FIRST_LAYER, createLayer(REPLACED_FILE, /* shard= */ 1));

    assertThat(FileOracle.hasNewWriter(REPLACED_FILE, Set.of(FIRST_LAYER), allFiles)).isTrue();
  }

  @Test
  void rejectsReturnOfReplacedLayer() {
    var otherLayer = createLayer(createFile(/* uploadOffset= */ 780), /* shard= */ 1);
    var allFiles = Set.of(FIRST_LAYER, otherLayer);

    assertThat(FileOracle.hasNewWriter(REPLACED_FILE, Set.of(FIRST_LAYER), allFiles)).isFalse();
  }

  @Test
  void rejectsReturnOfNonemptyLayerUnderOtherBuckets() {
    var otherLayer =
        new CheckpointFile(
            REPLACED_FILE, BucketRange.ofShard(1, 2), /* indexBytes= */ 20, /* plainBytes= */ 5);
    var allFiles = Set.of(FIRST_LAYER, otherLayer);

    assertThat(FileOracle.hasNewWriter(REPLACED_FILE, Set.of(FIRST_LAYER), allFiles)).isFalse();
  }

  private static StoredFile createFile(long uploadOffset) {
    return new StoredFile(
        uploadOffset, /* stripeIndex= */ 0, /* sizeBytes= */ 25, new FileHash(1, 2));
  }

  private static CheckpointFile createLayer(StoredFile file, int shard) {
    return new CheckpointFile(
        file, BucketRange.ofShard(shard, 2), /* indexBytes= */ 25, /* plainBytes= */ 0);
  }
}
