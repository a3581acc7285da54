package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.Transaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.tools.bulk.BulkRecord;
import io.sealstore.tools.bulk.BulkWriter;
import io.sealstore.transaction.replay.RestoreFence;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** A restore that does not hold the cluster's fence changes nothing. */
@Execution(ExecutionMode.CONCURRENT)
class RestoreFenceTest {
  @TempDir Path directory;

  @Test
  void refusesRecordsOfFormerRestore() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, 0)) {
      cluster.runSubcommand("put", "seat", "a", "--value", "sold").assertSuccess();

      try (var writer = new BulkWriter(ClientConfig.load(cluster.getClusterFile()), (_, _) -> {})) {
        writer.requireFence(-100);
        writer.addRecord(
            new BulkRecord(Key.of("seat", "a"), "free".getBytes(UTF_8), Mutation.NO_EXPIRY));
        assertThatThrownBy(writer::finishWrites).hasRootCauseInstanceOf(NotAppliedException.class);
      }

      assertThat(cluster.runSubcommand("get", "seat", "a").output()).contains("sold");
    }
  }

  /** A deletion through such a position would omit the records that are restored after it. */
  @Test
  void returnsNoPositionOverHttpWithinRestore() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, 0);
        var client = cluster.connectClient()) {
      HttpEndpoint gateway = HttpEndpoint.ofNode(cluster, "gateway-1");
      Transaction fence = client.beginTransaction();
      var _ = fence.getCounter(RestoreFence.COUNTER_NAME);
      fence.addToCounter(RestoreFence.COUNTER_NAME, -2, -2);
      var _ = fence.commit();

      gateway.postJson("/v1/position", Map.of()).parseJson(400);

      Position end =
          client
              .commitConditionally(
                  Map.of(), writes -> writes.addToCounter(RestoreFence.COUNTER_NAME, 2, 0))
              .position();
      assertThat(gateway.postJson("/v1/position", Map.of()).parseJson(200).get("position").asLong())
          .isGreaterThanOrEqualTo(end.value());
    }
  }

  @Test
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void leavesNoGapIfClientCommitsFirst() throws Exception {
    assertRestoreFailsAfter("put", "seat", "a", "--value", "sold");
  }

  @Test
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void leavesNoGapIfClientDeletesAbsentRecordFirst() throws Exception {
    assertRestoreFailsAfter("delete", "seat", "a");
  }

  @Test
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void beginsWhileRefusedCallsFenceTheirIdempotencyKeys() throws Exception {
    var isStopped = new AtomicBoolean();
    try (var cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 0);
        var client = cluster.connectClient()) {
      Callable<?> startCalls =
          () -> {
            for (int index = 0; index < 16; index++) {
              repeatRefusedCall(client.getAsyncClient(), isStopped).join();
            }
            return true;
          };

      try {
        runRestoreAround(cluster, startCalls).assertSuccess();
      } finally {
        isStopped.set(true);
      }
    }
  }

  @Test
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void beginsAlthoughTrimFollowsFenceOfIdempotencyKey() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 0);
        var client = cluster.connectClient()) {
      Callable<?> fenceAndTrim =
          () -> {
            var _ =
                client.runTransaction(
                    TransactionOptions.DEFAULT.withIdempotencyKey("payment"), _ -> false);
            return cluster.runSubcommand("checkpoint").assertSuccess();
          };

      runRestoreAround(cluster, fenceAndTrim).assertSuccess();
    }
  }

  @Test
  @Timeout(value = 600, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void failsIfTrimFollowsDeleteOfAbsentRecord() throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 0)) {
      Callable<?> deleteAndTrim =
          () -> {
            cluster.runSubcommand("delete", "seat", "a").assertSuccess();
            return cluster.runSubcommand("checkpoint").assertSuccess();
          };

      runRestoreAround(cluster, deleteAndTrim).assertFailure("a client has written");
    }
  }

  /** Returns the first of a series of calls, each with a new key. */
  private static CompletableFuture<?> repeatRefusedCall(
      AsyncSealstoreClient client, AtomicBoolean isStopped) {
    return client
        .runTransaction(
            TransactionOptions.DEFAULT.withIdempotencyKey(UUID.randomUUID().toString()),
            _ -> CompletableFuture.completedFuture(false))
        .handleAsync((_, _) -> {
          if (!isStopped.get()) {
            var _ = repeatRefusedCall(client, isStopped);
          }
          return true;
        });
  }

  private void assertRestoreFailsAfter(String command, Object... arguments) throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory.resolve("cluster"), 0)) {
      runRestoreAround(cluster, () -> cluster.runSubcommand(command, arguments).assertSuccess())
          .assertFailure("nothing was restored");

      try (var client = cluster.connectClient()) {
        assertThat(client.fetchLatestPosition().getOffset()).isLessThan(1000);
      }
    }
  }

  /** Two empty files of the backup become FIFOs, at which the first pass awaits {@code action}. */
  private CommandResult runRestoreAround(ProcessCluster cluster, Callable<?> action)
      throws Exception {
    Path backup = directory.resolve("backup");
    cluster.runSubcommand("backup", "--to", backup).assertSuccess();
    cluster.runSubcommand("backup", "--to", backup).assertSuccess();
    List<Path> files = List.of(backup.resolve("checkpoint"), backup.resolve("log-000001"));
    for (Path file : files) {
      assertThat(file).isEmptyFile();
      Files.delete(file);
      CommandResult.runProcess(new ProcessBuilder("mkfifo", file.toString())).assertSuccess();
    }
    try (var executor = Executors.newSingleThreadExecutor()) {
      Future<CommandResult> restore =
          executor.submit(() -> cluster.runSubcommand("restore", "--from", backup));
      Files.newOutputStream(files.getFirst()).close();
      action.call();
      Files.newOutputStream(files.getLast()).close();
      return restore.get();
    }
  }
}
