package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.log.StagingSettings;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.LogMessage.WatermarkRequest;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.MessageRule;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A fresh read runs beside its barrier, at readers that have stopped replaying (rule 7). */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class EarlyReadScenarioTest {
  private static final Key SEAT = findKey("seat", /* shardIndex= */ 0);
  private static final Key OTHER_SEAT = SEAT.withSortKey(new byte[1]);
  private static final Key TICKET = findKey("ticket", /* shardIndex= */ 1);
  private static final Key STOCK =
      findKey(index -> Key.of("stock", "p" + index).toCounterKey(), /* shardIndex= */ 0)
          .toCounterName();

  @AutoClose private final SimulatedCluster cluster;
  private final AsyncSealstoreClient writer;
  private final AsyncSealstoreClient reader;
  private final boolean isStaged;

  EarlyReadScenarioTest(boolean isStaged) {
    this.isStaged = isStaged;
    StagingSettings staging =
        isStaged ? StagingSettings.ofInterval(Duration.ofMillis(1).toNanos()) : StagingSettings.OFF;
    this.cluster =
        SimulatedCluster.startCluster(
            1, ClusterSpec.of(1, 1, 2, 0).withSettings(NodeSettings.DEFAULT.withStaging(staging)));
    this.writer = cluster.connectClient().getApi();
    this.reader = cluster.connectClient().getApi();
  }

  /** The sequencer does not know the stamp of an entry with a grant. */
  @Test
  void answersReadOfRecordThatNoKnownStampHasExpired() {
    commitWrites(writes -> writes.put(SEAT, new byte[] {1}, Duration.ofSeconds(10)));
    MessageRule entries = stopReplay();
    commitWrites(writes -> writes.put(TICKET, new byte[] {2}));

    var read = reader.runReadOnly(view -> view.get(SEAT));
    cluster.runFor(Duration.ofMillis(100));

    assertThat(read.isDone()).isEqualTo(isStaged);
    entries.releaseMessages();
    assertThat(cluster.waitForResult(read).value()).contains(new byte[] {1});
  }

  @Test
  void answersReadOfUnwrittenKeyAtBarrierSnapshot() {
    commitWrites(writes -> writes.put(SEAT, new byte[] {1}));
    stopReplay();
    Position position = commitWrites(writes -> writes.put(OTHER_SEAT, new byte[] {2}));

    var read = reader.runReadOnly(view -> view.get(SEAT));
    cluster.runFor(Duration.ofMillis(100));

    assertThat(read).isCompleted();
    assertThat(read.join().value()).contains(new byte[] {1});
    assertThat(read.join().position().value()).isGreaterThanOrEqualTo(position.value());
  }

  @Test
  void repeatsReadIfAnyKeyWasWritten() {
    MessageRule entries = stopReplay();
    commitWrites(writes -> writes.put(SEAT, new byte[] {1}));

    var values =
        readAcrossStop(
            entries, view -> view.getAll(List.of(OTHER_SEAT, SEAT, SEAT.withSortKey(new byte[2]))));

    assertThat(values.get(1)).contains(new byte[] {1});
  }

  @Test
  void repeatsReadOfUpdatedCounter() {
    MessageRule entries = stopReplay();
    commitWrites(writes -> writes.addToCounter(STOCK, 5, 0));

    long value = readAcrossStop(entries, view -> view.getCounter(STOCK));

    assertThat(value).isEqualTo(5);
  }

  @Test
  void repeatsReadOfRecordThatHasExpired() {
    commitWrites(writes -> writes.put(SEAT, new byte[] {1}, Duration.ofMillis(500)));
    MessageRule entries = stopReplay();
    cluster.runFor(Duration.ofMillis(600));
    commitWrites(writes -> writes.put(TICKET, new byte[] {2}));

    Optional<byte[]> value = readAcrossStop(entries, view -> view.get(SEAT));

    assertThat(value).isEmpty();
  }

  /**
   * The round of the second read finishes first, and its answer has no bound for the first read.
   */
  @Test
  void repeatsReadThatLaterRoundAnswers() {
    cluster.waitForResult(reader.runReadOnly(view -> view.get(TICKET)));
    MessageRule entries = stopReplay();
    commitWrites(writes -> writes.put(SEAT, new byte[] {1}));
    cluster
        .getNetwork()
        .holdMessages(sent ->
            sent.message() instanceof WatermarkRequest request
                && !Arrays.equals(request.keyHashes(), new long[] {OTHER_SEAT.getHash()}));

    var firstRead = reader.runReadOnly(view -> view.get(SEAT));
    cluster.runFor(Duration.ofMillis(5));
    var secondRead = reader.runReadOnly(view -> view.get(OTHER_SEAT));
    cluster.runFor(Duration.ofMillis(20));
    entries.releaseMessages();

    assertThat(secondRead).isCompleted();
    assertThat(cluster.waitForResult(firstRead).value()).contains(new byte[] {1});
  }

  private <T> T readAcrossStop(
      MessageRule entries, Function<AsyncReadTransaction, CompletableFuture<T>> function) {
    var read = reader.runReadOnly(function::apply);
    cluster.runFor(Duration.ofMillis(100));
    entries.releaseMessages();
    return cluster.waitForResult(read).value();
  }

  /**
   * The readers of shard 0 go on answering the gateways, and those of shard 1 decide the commits.
   */
  private MessageRule stopReplay() {
    cluster.runFor(Duration.ofMillis(50));
    List<String> readerIds =
        cluster.getNodes(Role.READER).stream()
            .filter(node -> node.getHealth().reader().readerBuckets().from() == 0)
            .map(SimulatedNode::getId)
            .toList();
    return cluster
        .getNetwork()
        .holdMessages(sent ->
            readerIds.contains(sent.receiverId()) && !sent.senderId().startsWith("gateway"));
  }

  private Position commitWrites(Consumer<WriteOperations> operations) {
    return cluster
        .waitForResult(writer.commitConditionally(TransactionOptions.DEFAULT, Map.of(), operations))
        .position();
  }

  private static Key findKey(String table, int shardIndex) {
    return findKey(index -> Key.of(table, "p" + index), shardIndex);
  }

  private static Key findKey(IntFunction<Key> keyFactory, int shardIndex) {
    BucketRange buckets = BucketRange.ofShard(shardIndex, 2);
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(keyFactory)
        .filter(key -> buckets.contains(BucketRange.getBucket(key.getPartitionHash())))
        .findFirst()
        .orElseThrow();
  }
}
