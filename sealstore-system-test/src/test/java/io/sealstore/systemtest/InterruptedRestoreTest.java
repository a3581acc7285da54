package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.Transaction;
import io.sealstore.transaction.replay.RestoreFence;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Like every operations command, a restore can be interrupted and repeated. */
class InterruptedRestoreTest {
  private static final Key SEAT = Key.of("seat", "1");
  private static final long FENCE_VALUE = -7;

  @Test
  @ExpectedToFail("a restore cannot take over the fence of an earlier one")
  void repeatsRestoreThatEndedAfterItsFirstCommit(@TempDir Path directory) throws Exception {
    Path backup = directory.resolve("backup");
    try (var source = ProcessCluster.startCluster(directory.resolve("source"), 0);
        var client = source.connectClient()) {
      client.commitConditionally(Map.of(), writes -> writes.put(SEAT, new byte[1]));
      source.runSubcommand("backup", "--to", backup).assertSuccess();
    }
    try (var target = ProcessCluster.startCluster(directory.resolve("target"), 0);
        var client = target.connectClient()) {
      // The first commit of a restore. A killed process could have got further, or have finished.
      Transaction fence = client.beginTransaction();
      fence.getCounter(RestoreFence.COUNTER_NAME);
      fence.addToCounter(RestoreFence.COUNTER_NAME, FENCE_VALUE, FENCE_VALUE, FENCE_VALUE);
      fence.commit();

      target.runSubcommand("restore", "--from", backup).assertSuccess();

      assertThat(client.runReadOnly(transaction -> transaction.get(SEAT)).value()).isPresent();
    }
  }
}
