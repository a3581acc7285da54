package io.sealstore.simulator.workload;

import static io.sealstore.simulator.runtime.Property.CHANGE_FEED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.ChangeFilter;
import io.sealstore.FeedDefinition;
import io.sealstore.Position;
import io.sealstore.StoredFeed;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.inspect.FeedChanges;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import io.sealstore.protocol.message.LayoutMessage.DiskPressure;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.SimulatedClient;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.oracle.LogOracle;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;

/**
 * Creates a named feed, and acknowledges it rarely. The log after the highest position that it has
 * sent must stay readable, unless the disks, the retention or a gap justify a refusal (rule 18).
 */
final class NamedFeedOwner {
  private static final FeedDefinition DEFINITION =
      new FeedDefinition(
          "workload",
          ChangeFilter.ofTables(List.of(KeySpace.TABLE)),
          Duration.ofDays(1).toMillis());

  private static final Set<EntryKind> SPLIT_KINDS =
      Set.of(EntryKind.PAYLOAD_PART, EntryKind.SPLIT_BATCH);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedClient client;
  private final LongSupplier readPosition;
  private final long startNanos;
  private boolean isCreated;
  private long sentPosition;
  private long confirmedPosition;
  private long minCapacityBytes = Long.MAX_VALUE;
  private int entryOverheadBytes;

  NamedFeedOwner(SimulatedCluster cluster, LongSupplier readPosition) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.client = cluster.connectClient();
    this.readPosition = readPosition;
    this.startNanos = simulation.getNanoTime();
    cluster.getNetwork().observeSends(sent -> observeMessage(sent.message()));
    scheduleRequest(/* maxDelayMillis= */ 500);
  }

  /** Returns a position from which the feed must be readable, or empty before its creation. */
  Optional<Long> findHeldPosition() {
    return isCreated ? Optional.of(sentPosition) : Optional.empty();
  }

  void checkRefusal(long position) {
    if (isCreated && position >= sentPosition) {
      CHANGE_FEED.check(
          mayBeOvertaken(position),
          "position=%s was refused although a named feed holds the log after position=%s",
          new Position(position),
          new Position(sentPosition));
      simulation.countPath("workload_named_feed_overtaken", 1);
    }
  }

  /** Returns whether a gap lies after {@code position}, or after a part of a later split batch. */
  static boolean isOvertakenByGap(List<LogOracle.Decision> decisions, long position) {
    long fromOffset = Position.getOffset(position + 1);
    Map<Long, Long> firstOffsetsByUploadId = new HashMap<>();
    var batch = new BatchEntry(BucketRange.ALL);
    long gapOffset = 0;
    for (LogOracle.Decision decision : decisions) {
      long offset = decision.offset();
      byte[] entry = decision.entry();
      if (decision.epoch() == Layout.NONE.epoch()) {
        gapOffset = offset;
      } else if (entry != null && SPLIT_KINDS.contains(EntryKind.of(entry))) {
        batch.decodeEntry(entry);
        long firstOffset =
            firstOffsetsByUploadId.merge(batch.getPartReference().uploadId(), offset, Math::min);
        if (batch.getKind() == EntryKind.SPLIT_BATCH
            && offset >= fromOffset
            && firstOffset < gapOffset) {
          return true;
        }
      }
    }
    return gapOffset > 0 && gapOffset >= fromOffset;
  }

  private boolean mayBeOvertaken(long position) {
    LogOracle log = cluster.getLogOracle();
    List<LogOracle.Decision> decisions =
        LongStream.range(Layout.FIRST_OFFSET, log.getHistoryEndOffset())
            .mapToObj(log::getDecision)
            .toList();
    long sizeBytes = 0;
    for (LogOracle.Decision decision : decisions) {
      byte[] entry = decision.entry();
      sizeBytes += entryOverheadBytes + (entry == null ? 0 : entry.length);
    }
    return isOvertakenByGap(decisions, position)
        || sizeBytes > minCapacityBytes / 2
        || simulation.getNanoTime() - startNanos
            > MILLISECONDS.toNanos(DEFINITION.retentionMillis()) / 2;
  }

  private void observeMessage(Message message) {
    if (message instanceof DiskBudget budget) {
      minCapacityBytes = Math.min(minCapacityBytes, budget.quorumCapacityBytes());
      entryOverheadBytes = Math.max(entryOverheadBytes, budget.entryOverheadBytes());
    } else if (message instanceof DiskPressure pressure && !pressure.fullNodeIds().isEmpty()) {
      minCapacityBytes = 0;
    }
  }

  private void scheduleRequest(long maxDelayMillis) {
    simulation.schedule(
        MILLISECONDS.toNanos(simulation.getRandom().nextLong(maxDelayMillis)), this::sendRequest);
  }

  private void sendRequest() {
    if (!client.getProcess().isRunning()) {
      return;
    }
    CompletableFuture<StoredFeed> reply;
    long position = isCreated ? simulation.getRandom().nextLong(readPosition.getAsLong() + 1) : 0;
    sentPosition = Math.max(sentPosition, position);
    if (isCreated) {
      reply =
          client
              .getApi()
              .acknowledgeFeed(TransactionOptions.DEFAULT, DEFINITION, new Position(position));
    } else {
      reply = FeedChanges.createFeed(client.getApi(), DEFINITION);
    }
    var _ =
        reply.handle((feed, failure) -> {
          if (failure == null) {
            simulation.runCheck(() -> checkPosition(feed.position().value(), position));
          }
          scheduleRequest(isCreated ? 4000 : 500);
          return true;
        });
  }

  private void checkPosition(long storedPosition, long acknowledgedPosition) {
    sentPosition = isCreated ? sentPosition : storedPosition;
    isCreated = true;
    CHANGE_FEED.check(
        storedPosition >= Math.max(confirmedPosition, acknowledgedPosition)
            && storedPosition <= sentPosition,
        "storedPosition=%s is not from confirmedPosition=%s to sentPosition=%s",
        storedPosition,
        confirmedPosition,
        sentPosition);
    confirmedPosition = storedPosition;
    simulation.countPath("workload_named_feed_positions", 1);
  }
}
