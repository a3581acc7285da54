package io.sealstore.tools.backup;

import static io.sealstore.tools.backup.ClusterDigests.combineDigests;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.StateDigests;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClusterDigestsTest {
  @Test
  void combinesRangesOfDifferentShardCounts() {
    List<StateDigests> replies =
        List.of(
            createDigests(3, 4, 100),
            createDigests(1, 3, 5000),
            createDigests(0, 2, 1),
            createDigests(2, 4, 10),
            createDigests(0, 2, 1));

    assertThat(combineDigests(replies)).contains(new ClusterDigests(7, 8, 111));
  }

  @Test
  void needsEachBucketExactlyOnce() {
    assertThat(combineDigests(List.of())).isEmpty();
    assertThat(combineDigests(List.of(createDigests(0, 2, 1), createDigests(3, 4, 1)))).isEmpty();
    assertThat(
            combineDigests(
                List.of(createDigests(0, 2, 1), createDigests(1, 3, 1), createDigests(2, 3, 1))))
        .isEmpty();
  }

  private static StateDigests createDigests(int shard, int shardCount, long recordDigest) {
    return new StateDigests(7, BucketRange.ofShard(shard, shardCount), 8, recordDigest);
  }
}
