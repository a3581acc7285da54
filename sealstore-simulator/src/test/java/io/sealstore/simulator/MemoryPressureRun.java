package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.AdminMessage.DigestRequest;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * One seed: evictable data of several times the readers' memory limit, under writes, expiries, cold
 * reads, requests for digests and restarts. The limit stays, and the cluster must recover with it.
 */
final class MemoryPressureRun {
  private static final String TABLE = "seats";
  private static final String HOLD_SORT_KEY = "hold";
  private static final int RECORDS_PER_PARTITION = 3;
  private static final Duration STEP = Duration.ofMillis(20);
  private static final int STEP_COUNT = 400;
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(2));
  private static final TransactionOptions RECOVERY_OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(SimulatedCluster.RECOVERY_TIMEOUT);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final RandomGenerator random;
  private final AsyncSealstoreClient client;
  private final List<SimulatedNode> readers;
  private final long limitBytes;
  private final int valueBytes;
  private final List<SimulatedNode> stoppedNodes = new ArrayList<>();
  private final List<CompletableFuture<?>> calls = new ArrayList<>();
  private int partitionCount;

  private MemoryPressureRun(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.random = simulation.getRandom();
    this.client = cluster.connectClient().getApi();
    this.readers = cluster.getNodes(Role.READER);
    this.limitBytes = cluster.getSpec().settings().reader().memoryLimitBytes();
    this.valueBytes = (int) simulation.drawLogUniform(limitBytes / 600, limitBytes / 200);
  }

  /** Returns the finished simulation of {@code seed}. */
  static Simulation runSeed(long seed) {
    var simulation = new Simulation(seed);
    try (var cluster = new SimulatedCluster(simulation, drawSpec(simulation))) {
      cluster.startNodes();
      cluster.waitUntilServing();
      var run = new MemoryPressureRun(cluster);
      run.fillMemory();
      for (int step = 0; step < STEP_COUNT; step++) {
        run.runStep();
      }
      run.checkRecovery();
    }
    assertThat(simulation.getPathCounts().getOrDefault("reader_divergences_total", 0L)).isZero();
    return simulation;
  }

  private static ClusterSpec drawSpec(Simulation simulation) {
    ClusterSpec spec = ClusterSpec.of(1, 1, simulation.drawBoolean(0.5) ? 1 : 2, 0);
    var checkpoints =
        new CheckpointSettings(
            /* minLogBytes= */ simulation.drawLogUniform(100_000, 100_000_000),
            CheckpointSettings.DEFAULT.maxReplayBytes(),
            /* stepBytes= */ (int) simulation.drawLogUniform(512, 4096),
            /* minBytesPerSecond= */ simulation.drawLogUniform(100_000, 10_000_000),
            /* takeoverDelayNanos= */ Duration.ofMillis(200).toNanos(),
            /* minTrimDelayNanos= */ Duration.ofMillis(simulation.drawLogUniform(10, 5000))
                .toNanos());
    return spec.withSettings(
        spec.settings()
            .withCheckpoints(checkpoints)
            .withReaderMemoryLimit(simulation.drawLogUniform(100_000, 300_000)));
  }

  private void fillMemory() {
    long totalBytes = 2 * limitBytes * cluster.getSpec().topology().shardCount();
    while ((long) partitionCount * RECORDS_PER_PARTITION * valueBytes < totalBytes) {
      cluster.waitForResult(insertPartition(RECOVERY_OPTIONS));
      runFor(Duration.ofMillis(5));
    }
  }

  private void runStep() {
    switch (random.nextInt(10)) {
      case 0, 1 -> calls.add(insertPartition(OPTIONS));
      case 2, 3, 4 -> calls.add(writeRecords());
      case 5, 6 -> calls.add(client.runReadOnly(OPTIONS, view -> view.getAll(drawKeys(100))));
      case 7 -> calls.add(compareRecords());
      case 8 -> sendRareRequest();
      default -> injectRareFault();
    }
    runFor(STEP);
  }

  private CompletableFuture<?> insertPartition(TransactionOptions options) {
    int partition = partitionCount++;
    return client.commitConditionally(
        options,
        List.of(),
        writes ->
            IntStream.range(0, RECORDS_PER_PARTITION)
                .forEach(index -> writes.put(createKey(partition, "" + index), drawValue())));
  }

  private CompletableFuture<?> writeRecords() {
    return client.commitConditionally(
        OPTIONS,
        List.of(),
        writes -> {
          for (Key key : drawKeys(8)) {
            switch (random.nextInt(4)) {
              case 0 -> writes.delete(key);
              case 1 -> writes.put(key, new byte[random.nextInt(valueBytes / 4)]);
              default ->
                  writes.put(
                      createKey(random.nextInt(partitionCount), HOLD_SORT_KEY),
                      new byte[1],
                      Duration.ofMillis(random.nextInt(1000, 8000)));
            }
          }
        });
  }

  /** The oracles check the mismatches. */
  private CompletableFuture<?> compareRecords() {
    Map<Key, Long> versions = new LinkedHashMap<>();
    drawKeys(100).forEach(key -> versions.put(key, 0L));
    return client.commitConditionally(OPTIONS, versions, writes -> writes.delete(drawKey()));
  }

  private void sendRareRequest() {
    String readerId = simulation.drawElement(readers).getId();
    long offset = cluster.getLogOracle().getEndOffset() - 1;
    switch (random.nextInt(20)) {
      case 0 -> cluster.getOperator().sendRequest(readerId, CheckpointRequest::new);
      case 1, 2 -> calls.add(client.scanTable(OPTIONS, TABLE, CompletableFuture::completedFuture));
      default -> cluster.getOperator().sendRequest(readerId, id -> new DigestRequest(id, offset));
    }
  }

  private void injectRareFault() {
    if (random.nextInt(4) > 0) {
      return;
    }
    if (!stoppedNodes.isEmpty()) {
      restartNodes();
      return;
    }
    SimulatedNode reader = simulation.drawElement(readers);
    switch (random.nextInt(4)) {
      case 0 -> stoppedNodes.add(reader);
      case 1 -> stoppedNodes.add(simulation.drawElement(cluster.getNodes(Role.STORAGE)));
      case 2 ->
          readers.stream()
              .filter(node -> getBuckets(node).equals(getBuckets(reader)))
              .forEach(stoppedNodes::add);
      default -> stoppedNodes.addAll(readers);
    }
    stoppedNodes.forEach(SimulatedNode::kill);
    if (stoppedNodes.size() == readers.size()) {
      runFor(Duration.ofMillis(random.nextInt(8000))); // Holds expire meanwhile.
      restartNodes();
    }
  }

  private void restartNodes() {
    stoppedNodes.forEach(SimulatedNode::start);
    stoppedNodes.clear();
  }

  private void checkRecovery() {
    restartNodes();
    while (!calls.stream().allMatch(CompletableFuture::isDone)) {
      runFor(STEP);
    }
    assertThat(calls).noneMatch(call -> isRefused(call, NotAppliedException.Reason.MEMORY_FULL));
    for (int count = 0; count < 10; count++) {
      repeatUntilAdmitted(() -> insertPartition(RECOVERY_OPTIONS));
    }
    repeatUntilAdmitted(
        () -> client.runReadOnly(RECOVERY_OPTIONS, view -> view.getAll(drawKeys(100))));
    runFor(Duration.ofSeconds(8));
    int[] presentCount = {0};
    cluster.waitForResult(
        client.scanTable(
            RECOVERY_OPTIONS,
            TABLE,
            page -> CompletableFuture.completedFuture(presentCount[0] += page.size())));
    cluster.pollUntil("every hold is purged", () -> countStoredRecords() == presentCount[0]);
    cluster.pollUntil("every reader has the digest of its records", this::hasRecordDigests);
    cluster.pollUntil(
        "every reader is within its limit",
        () -> readers.stream().allMatch(node -> node.getMetric("reader_used_bytes") <= limitBytes));
    new ConvergenceCheck(cluster).waitUntilConverged();
  }

  /** A gateway refuses new transactions for a moment after an outage. */
  private void repeatUntilAdmitted(Supplier<CompletableFuture<?>> caller) {
    long endNanos = simulation.getNanoTime() + Duration.ofSeconds(5).toNanos();
    CompletableFuture<?> call;
    do {
      call = caller.get();
      while (!call.isDone()) {
        runFor(STEP);
      }
    } while (isRefused(call, NotAppliedException.Reason.OVERLOADED)
        && simulation.getNanoTime() < endNanos);
    cluster.waitForResult(call);
  }

  /** Meanwhile no reader reports a full memory, or exceeds its limit by over a quarter. */
  private void runFor(Duration duration) {
    for (Duration rest = duration; rest.isPositive(); rest = rest.minus(STEP)) {
      cluster.runFor(rest.compareTo(STEP) < 0 ? rest : STEP);
      for (SimulatedNode reader : readers) {
        if (!stoppedNodes.contains(reader)) {
          assertThat(reader.getHealth().reader().isMemoryFull()).isFalse();
          assertThat(100 * reader.getMetric("reader_used_bytes") / limitBytes)
              .as("usedPercent of %s at timeNanos=%d", reader.getId(), simulation.getNanoTime())
              .isLessThanOrEqualTo(125);
        }
      }
    }
  }

  /** Each shard has two readers. */
  private long countStoredRecords() {
    return readers.stream().mapToLong(node -> node.getMetric("reader_records")).sum() / 2;
  }

  private boolean hasRecordDigests() {
    long offset = cluster.getLogOracle().getEndOffset() - 1;
    return readers.stream()
        .allMatch(node ->
            cluster
                .getOperator()
                .fetchReply(node.getId(), id -> new DigestRequest(id, offset), DigestReply.class)
                .filter(reply -> reply.digests().buckets().equals(getBuckets(node)))
                .isPresent());
  }

  private static BucketRange getBuckets(SimulatedNode reader) {
    return reader.getHealth().reader().readerBuckets();
  }

  private static boolean isRefused(CompletableFuture<?> call, NotAppliedException.Reason reason) {
    return call.isCompletedExceptionally()
        && call.exceptionNow() instanceof NotAppliedException notApplied
        && notApplied.getReason() == reason;
  }

  private List<Key> drawKeys(int maxCount) {
    return IntStream.range(0, (int) simulation.drawLogUniform(1, maxCount))
        .mapToObj(_ -> drawKey())
        .distinct()
        .toList();
  }

  private Key drawKey() {
    return createKey(random.nextInt(partitionCount), "" + random.nextInt(RECORDS_PER_PARTITION));
  }

  private byte[] drawValue() {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    return value;
  }

  private static Key createKey(int partition, String sortKey) {
    return Key.of(TABLE, "section-" + partition, sortKey);
  }
}
