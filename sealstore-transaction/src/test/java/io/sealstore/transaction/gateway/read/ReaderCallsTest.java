package io.sealstore.transaction.gateway.read;

import static io.sealstore.protocol.transaction.Priority.NORMAL;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.CompareQuery;
import io.sealstore.protocol.message.ClientMessage.CompareReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.PollReader;
import io.sealstore.protocol.message.ReaderMessage.ReaderProgress;
import io.sealstore.protocol.message.ReaderMessage.ShardCompare;
import io.sealstore.protocol.message.ReaderMessage.ShardRead;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.Mismatch;
import io.sealstore.protocol.transaction.SnapshotSelector;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.TestNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One fresh read per millisecond from a shard with two mock readers, while the reader of another
 * shard is current. A position is the time of its release in milliseconds.
 */
class ReaderCallsTest {
  private static final long FAILOVER_MILLIS = 100;
  private static final List<Mismatch> DISCARDED_HISTORY =
      List.of(new Mismatch(0, VersionedValue.OMITTED, false));

  @AutoClose private final TestNetwork network = new TestNetwork();
  private final Environment gateway = network.startNode("gateway");
  private final MockReader first = new MockReader("0a", 0);
  private final MockReader second = new MockReader("0b", 0);
  private final MockReader otherShard = new MockReader("1a", 1);
  private final ReaderCalls calls = createCalls();
  private final List<ClientMessage> replies = new ArrayList<>();
  private int requestCount;
  private long maxLatencyMillis;

  @BeforeEach
  void waitForReports() {
    network.runFor(MILLISECONDS.toNanos(10_000));
  }

  @Test
  void movesNoReadsBetweenEquallyBusyReplicas() {
    var random = new SplittableRandom(1);
    for (int round = 0; round < 100; round++) {
      first.lagMillis = random.nextInt(15, 45);
      second.lagMillis = random.nextInt(15, 45);
      sendReads(50);
    }

    assertAllReadsSucceed();
    assertThat(network.getMetric("gateway", "gateway_read_moves_total")).isZero();
  }

  @Test
  void movesReadsFromReaderThatAnswersPollsButStopsReplaying() {
    second.lagMillis = 15;
    sendReads(100);

    first.maxSnapshot = first.getSnapshot();
    sendReads(300);

    assertAllReadsSucceed();
    assertThat(maxLatencyMillis).isBetween(40L, FAILOVER_MILLIS);
  }

  @Test
  void movesReadsFromSilentReaderToLaggingOne() {
    sendReads(100);

    second.lagMillis = 60;
    network.setIsolated(first.nodeId, true);
    sendReads(300);

    assertAllReadsSucceed();
    assertThat(maxLatencyMillis).isLessThanOrEqualTo(FAILOVER_MILLIS + second.lagMillis);
  }

  @Test
  void sendsNoReadsToReturningReaderUntilItHasCaughtUp() {
    second.lagMillis = 70;
    network.setIsolated(first.nodeId, true);
    sendReads(1000);

    // A resumed reader reports that it serves until it learns of the end of the log.
    first.lagMillis = 1000;
    network.setIsolated(first.nodeId, false);
    sendReads(300);
    assertThat(first.readCount).isZero();

    first.lagMillis = 0;
    sendReads(300);
    assertThat(first.readCount).isPositive();
    assertAllReadsSucceed();
  }

  @Test
  void sendsNoReadsToLoadingReaderWhileLoadedOneIsFarBehind() {
    first.isLoading = true;
    second.lagMillis = 400;
    network.runFor(MILLISECONDS.toNanos(500));
    sendReads(300);

    assertAllReadsSucceed();
    assertThat(first.readCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesReadsBackFromLoadingReaderAfterPauseOfLoadedOne(boolean isOverloaded) {
    first.isLoading = true;
    first.isOverloaded = isOverloaded;
    network.runFor(MILLISECONDS.toNanos(500));
    second.isPaused = true;
    sendReads(150);
    second.isPaused = false;
    sendReads(100);

    assertAllReadsSucceed();
    assertThat(first.readCount).isPositive();
  }

  @Test
  void movesReadsThatReaderRefusesBeforeItsNextReport() {
    second.lagMillis = 15;
    sendReads(100);

    first.isServing = false;
    sendReads(100);

    assertAllReadsSucceed();
    assertThat(network.getMetric("gateway", "gateway_read_moves_total")).isBetween(1L, 25L);
  }

  @Test
  void comparesRangeAtReplicaThatHasItsHistory() {
    for (MockReader restarted : List.of(first, second)) {
      restarted.mismatches = DISCARDED_HISTORY;
      assertThat(compareRange().mismatches()).isEmpty();
      restarted.mismatches = List.of();
    }

    first.mismatches = DISCARDED_HISTORY;
    second.mismatches = DISCARDED_HISTORY;
    assertThat(compareRange().mismatches()).isEqualTo(DISCARDED_HISTORY);
  }

  private CompareReply compareRange() {
    long requestId = ++requestCount;
    var selector = new SnapshotSelector(SnapshotSelector.Mode.AT_LEAST, 0, 0);
    var compare = new ShardCompare(1, new CompareQuery(requestId, selector, List.of()));
    gateway.schedule(0, () -> calls.startCall(0, requestId, compare, replies::add));
    network.runUntil(() -> replies.size() == requestCount);
    return (CompareReply) replies.getLast();
  }

  private ReaderCalls createCalls() {
    List<Topology.Node> nodes =
        List.of(first, second, otherShard).stream()
            .map(reader -> new Topology.Node(reader.nodeId, List.of(Role.READER), "", reader.shard))
            .toList();
    var context = NodeContext.create(gateway, new Topology("test", 0, 1, 2, nodes));
    return new ReaderCalls(gateway, new ReaderPool(context));
  }

  private void sendReads(int readCount) {
    for (int index = 0; index < readCount; index++) {
      gateway.schedule(0, this::sendRead);
      network.runFor(MILLISECONDS.toNanos(1));
    }
  }

  private void sendRead() {
    long position = getNowMillis();
    long requestId = ++requestCount;
    var selector = new SnapshotSelector(SnapshotSelector.Mode.AT_LEAST, position, 0);
    var read = new ShardRead(1, new ReadRequest(requestId, NORMAL, selector, List.of()));
    calls.startCall(
        0,
        requestId,
        read,
        reply -> {
          replies.add(reply);
          maxLatencyMillis = Math.max(maxLatencyMillis, getNowMillis() - position);
        });
  }

  private void assertAllReadsSucceed() {
    network.runUntil(() -> replies.size() == requestCount);
    assertThat(replies).hasOnlyElementsOfType(ReadReply.class);
  }

  private long getNowMillis() {
    return NANOSECONDS.toMillis(gateway.getNanoTime());
  }

  private final class MockReader {
    final String nodeId;
    final int shard;
    private final Environment environment;
    long lagMillis;
    long maxSnapshot = Long.MAX_VALUE;
    boolean isServing = true;

    /** A loading reader answers no read. */
    boolean isLoading;

    boolean isOverloaded;
    boolean isPaused;
    int readCount;
    List<Mismatch> mismatches = List.of();

    MockReader(String nodeId, int shard) {
      this.nodeId = nodeId;
      this.shard = shard;
      this.environment = network.startNode(nodeId);
      var buckets = BucketRange.ofShard(shard, 2);
      environment.addMessageHandler(
          PollReader.class,
          (sender, _) -> {
            if (!isPaused) {
              sender.send(
                  new ReaderProgress(
                      getSnapshot(), isServing, false, buckets, 0, Long.MAX_VALUE, isLoading));
            }
          });
      environment.addMessageHandler(
          ShardCompare.class,
          (sender, compare) ->
              sender.send(
                  new CompareReply(compare.request().requestId(), getSnapshot(), mismatches)));
      environment.addMessageHandler(
          ShardRead.class,
          (sender, read) -> {
            readCount++;
            if (isOverloaded) {
              sender.send(new Refusal(read.request().requestId(), Refusal.Reason.OVERLOADED, ""));
            } else if (!isLoading) {
              answerRead(sender, read.request());
            }
          });
    }

    long getSnapshot() {
      return Math.min(maxSnapshot, getNowMillis() - lagMillis);
    }

    private void answerRead(Peer sender, ReadRequest read) {
      if (!isServing) {
        sender.send(new Refusal(read.requestId(), Refusal.Reason.UNAVAILABLE, ""));
      } else if (!isPaused && getSnapshot() >= read.selector().position()) {
        sender.send(new ReadReply(read.requestId(), getSnapshot(), List.of()));
      } else {
        environment.schedule(MILLISECONDS.toNanos(1), () -> answerRead(sender, read));
      }
    }
  }
}
