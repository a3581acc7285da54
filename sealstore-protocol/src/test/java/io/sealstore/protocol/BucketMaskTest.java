package io.sealstore.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BucketMaskTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7, 64, 100})
  void overlapsShardOfItsBucketAndNoDistantOne(int shardCount) {
    for (int bucket = 0; bucket < BucketRange.BUCKET_COUNT; bucket++) {
      long mask = BucketMask.ofPartition(BucketRange.getFirstHash(bucket));
      var covered = new BucketRange(bucket / 64 * 64, bucket / 64 * 64 + 64);
      for (int shard = 0; shard < shardCount; shard++) {
        BucketRange buckets = BucketRange.ofShard(shard, shardCount);
        assertThat(BucketMask.overlaps(mask, buckets)).isEqualTo(covered.overlaps(buckets));
      }
    }
  }
}
