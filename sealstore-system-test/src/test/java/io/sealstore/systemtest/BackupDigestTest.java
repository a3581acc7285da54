package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.transaction.replay.RestoreFence;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A reader lacks its record digest while it is down, or while it defers a write. */
class BackupDigestTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backsUpCommitsWithoutRecordDigestOfOneShard(boolean isShardOfFence) throws Exception {
    Path backup = directory.resolve("backup");
    Key key = Key.of("seat", "section-1");
    try (var source = ProcessCluster.startShardedCluster(directory.resolve("source"));
        var client = source.connectClient()) {
      client.runTransaction(transaction -> {
        transaction.put(key, new byte[3]);
        return true;
      });
      Topology topology = ClusterConfig.load(source.getClusterFile()).toTopology();
      int fenceBucket = BucketRange.getBucket(RestoreFence.COUNTER_KEY.getPartitionHash());
      for (Topology.Node reader : topology.getNodes(Role.READER)) {
        if (BucketRange.ofShard(reader.shard(), topology.shardCount()).contains(fenceBucket)
            == isShardOfFence) {
          source.killNode(reader.id());
        }
      }

      source.runSubcommand("backup", "--to", backup).assertSuccess();
    }

    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0);
        var client = target.connectClient()) {
      target.runSubcommand("restore", "--from", backup).assertSuccess();
      assertThat(client.runReadOnly(view -> view.get(key)).value()).hasValue(new byte[3]);
    }
  }
}
