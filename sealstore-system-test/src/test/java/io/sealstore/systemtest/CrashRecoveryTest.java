package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.SealstoreClient;
import io.sealstore.tools.admin.Polling;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** SIGKILL of nodes of the default cluster. Each test leaves all nodes running. */
class CrashRecoveryTest {
  private static final int WRITER_COUNT = 8;

  @TempDir static Path directory;
  private static ProcessCluster cluster;

  private final AtomicLong commitCount = new AtomicLong();

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = ProcessCluster.startCluster(directory, /* tolerance= */ 1);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void commitsExactlyOnceWhileTheSequencerIsKilled() throws Throwable {
    cluster.waitUntilStatus(status -> status.get("fullyReplicated").asBoolean());
    JsonNode before = cluster.fetchStatus();
    String sequencer = before.get("sequencer").asString();
    long gatewayPid = cluster.findProcess("gateway-1").orElseThrow().pid();

    incrementDuring("failover", () -> cluster.killNode(sequencer));

    assertThat(readSum("failover")).isEqualTo(commitCount.get());
    JsonNode after = cluster.fetchStatus();
    assertThat(after.get("epoch").asLong()).isGreaterThan(before.get("epoch").asLong());
    assertThat(after.get("sequencer").asString()).isNotEqualTo(sequencer);
    assertThat(after.get("nodes").valueStream().filter(node -> !node.get("up").asBoolean()))
        .extracting(node -> node.get("id").asString())
        .containsExactly(sequencer);

    cluster.startNodes();
    cluster.waitUntilStatus(status -> status.get("fullyReplicated").asBoolean());
    assertThat(cluster.findProcess("gateway-1").orElseThrow().pid()).isEqualTo(gatewayPid);
  }

  @Test
  void keepsAcknowledgedCommitsAcrossFullRestart() throws Throwable {
    incrementDuring("restart", () -> {});

    cluster.killNodes();

    JsonNode status = cluster.fetchStatus();
    assertThat(status.get("available").asBoolean()).isFalse();
    assertThat(status.at("/problems/0/remedy").asString()).contains("layout-1");
    cluster.startNodes();
    assertThat(readSum("restart")).isEqualTo(commitCount.get());
  }

  /** Increments one record per writer before, during and after {@code fault}. */
  private void incrementDuring(String table, Executable fault) throws Throwable {
    var isRunning = new AtomicBoolean(true);
    try (var client = cluster.connectClient();
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<? extends Future<?>> writers =
          createKeys(table).stream()
              .map(key -> executor.submit(() -> incrementWhile(isRunning, client, key)))
              .toList();
      try {
        waitUntilMoreCommits();
        fault.execute();
        waitUntilMoreCommits();
      } finally {
        isRunning.set(false);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
    }
  }

  private void incrementWhile(AtomicBoolean isRunning, SealstoreClient client, Key key) {
    while (isRunning.get()) {
      client.runTransaction(transaction -> {
        long count = parseCount(transaction.get(key)) + 1;
        transaction.put(key, Long.toString(count).getBytes(UTF_8));
        return count;
      });
      commitCount.incrementAndGet();
    }
  }

  private void waitUntilMoreCommits() throws Exception {
    long expectedCount = commitCount.get() + 500;
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () ->
            commitCount.get() >= expectedCount
                ? Optional.empty()
                : Optional.of("commitCount=" + commitCount + ", expected " + expectedCount));
  }

  private static long readSum(String table) {
    try (var client = cluster.connectClient()) {
      return client
          .runTransaction(transaction ->
              createKeys(table).stream().mapToLong(key -> parseCount(transaction.get(key))).sum())
          .value();
    }
  }

  private static List<Key> createKeys(String table) {
    return IntStream.range(0, WRITER_COUNT).mapToObj(index -> Key.of(table, "" + index)).toList();
  }

  private static long parseCount(Optional<byte[]> value) {
    return value.map(bytes -> Long.parseLong(new String(bytes, UTF_8))).orElse(0L);
  }
}
