package io.sealstore.simulator.workload;

import static io.sealstore.simulator.runtime.Property.CHANGE_FEED;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.Change;
import io.sealstore.client.ChangePage;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.FeedKeys;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.simulator.SimulatedClient;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.runtime.Property;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.checkpoint.CheckpointEntries;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Follows the change feed with pauses and rewinds. Each page must hold exactly the commits of its
 * range, and a position may be refused only below a checkpoint or a gap.
 */
final class FeedSubscriber {
  private static final double REWIND_RATE = 0.1;
  private static final long MAX_RANGE_OFFSETS = 10_000;
  private static final long MAX_PAUSE_MILLIS = 400;

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final SimulatedClient client;
  private final NavigableMap<Long, List<String>> changesByPosition = new TreeMap<>();
  private @Nullable NamedFeedOwner namedFeed;
  private long position;
  private boolean isFinishing;
  private boolean mustReadHeldLog;

  FeedSubscriber(SimulatedCluster cluster) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.client = cluster.connectClient();
    cluster.getVerdictOracle().addCommitListener(this::addCommit);
    requestPage();
  }

  void addNamedFeed() {
    namedFeed = new NamedFeedOwner(cluster, () -> position);
  }

  /** Waits until every commit so far has been delivered or trimmed. */
  void finishFeed() {
    isFinishing = true;
    mustReadHeldLog = namedFeed != null;
    long lastPosition = changesByPosition.isEmpty() ? 0 : changesByPosition.lastKey();
    cluster.pollUntil(
        "the change feed reaches the last commit",
        () -> !mustReadHeldLog && position >= lastPosition);
  }

  /** The model has not applied {@code transaction} yet. */
  private void addCommit(TransactionRecord transaction, long commitPosition) {
    List<String> changes = new ArrayList<>();
    for (Mutation mutation : transaction.mutations()) {
      if (mutation.key().getTable().equals(KeySpace.TABLE)) {
        Change.Kind kind = mutation.isDelete() ? Change.Kind.DELETE : Change.Kind.PUT;
        changes.add(
            formatChange(
                new Change(
                    kind,
                    mutation.key(),
                    mutation.value(),
                    0,
                    Mutation.toExpiryTime(
                        cluster
                            .getVerdictOracle()
                            .getExpiryOracle()
                            .getExpiryMillis(commitPosition, mutation.key())),
                    mutation.kind() == Mutation.Kind.EXPIRE)));
      }
    }
    for (CounterUpdate update : transaction.counterUpdates()) {
      if (FeedKeys.isFeedKey(update.key().getEncoded(), 0)) {
        continue;
      }
      long value = cluster.getVerdictOracle().getModel().getCounter(update.key(), commitPosition);
      Key name = update.key().toCounterName();
      changes.add(
          formatChange(new Change(Change.Kind.COUNTER, name, new byte[0], value + update.delta())));
    }
    if (!changes.isEmpty()) {
      changesByPosition.put(commitPosition, changes);
    }
  }

  private void requestPage() {
    if (!client.getProcess().isRunning()) {
      return;
    }
    long lastOffset =
        Position.getOffset(position) + simulation.drawLogUniform(1, MAX_RANGE_OFFSETS);
    var through = new Position(Position.getSnapshotAt(lastOffset));
    var _ =
        client
            .getApi()
            .readChanges(
                TransactionOptions.DEFAULT, new Position(position), through, Set.of(KeySpace.TABLE))
            .handle((page, failure) -> {
              if (client.getProcess().isRunning()) {
                simulation.runCheck(() -> handleResult(through, page, failure));
              }
              return true;
            });
  }

  private void handleResult(Position through, ChangePage page, @Nullable Throwable failure) {
    switch (failure) {
      case null -> checkPage(through, page);
      case NotAppliedException e
          when e.getReason() == NotAppliedException.Reason.POSITION_TRIMMED ->
          skipTrimmedRange();
      case NotAppliedException e when e.getReason() != NotAppliedException.Reason.INVALID_REQUEST ->
          simulation.countPath("workload_feed_failed", 1);
      default -> throw Property.NO_EXCEPTION.createViolation("the change feed", failure);
    }
    if (!isFinishing && simulation.drawBoolean(REWIND_RATE)) {
      Long earlier = changesByPosition.floorKey(simulation.getRandom().nextLong(position + 1));
      position = earlier == null ? 0 : earlier;
    }
    if (namedFeed != null
        && (mustReadHeldLog || (!isFinishing && simulation.drawBoolean(REWIND_RATE)))) {
      mustReadHeldLog = false;
      position = namedFeed.findHeldPosition().orElse(position);
    }
    long pauseMillis = isFinishing ? 1 : simulation.drawLogUniform(1, MAX_PAUSE_MILLIS);
    simulation.schedule(MILLISECONDS.toNanos(pauseMillis), this::requestPage);
  }

  private void checkPage(Position through, ChangePage page) {
    long endPosition = page.resumePosition().value();
    CHANGE_FEED.check(
        endPosition >= position
            && Position.getOffset(endPosition) < cluster.getLogOracle().getHistoryEndOffset(),
        "resumePosition=%s is undecided or below position=%s",
        page.resumePosition(),
        new Position(position));
    CHANGE_FEED.check(
        endPosition <= through.value(),
        "resumePosition=%s exceeds through=%s",
        page.resumePosition(),
        through);
    List<Map.Entry<Long, List<String>>> actual = new ArrayList<>();
    for (CommittedTransaction transaction : page.transactions()) {
      List<String> changes =
          transaction.changes().stream().map(FeedSubscriber::formatChange).toList();
      actual.add(Map.entry(transaction.position().value(), changes));
      checkCommitTime(transaction);
    }
    var expected =
        List.copyOf(changesByPosition.subMap(position, false, endPosition, true).entrySet());
    CHANGE_FEED.check(
        actual.equals(expected), "page=%s differs from %s", actual.toString(), expected.toString());
    page.logTime().ifPresent(logTime -> checkLogTime(logTime, page.resumePosition()));
    simulation.countPath("workload_feed_transactions", actual.size());
    position = endPosition;
  }

  private void checkLogTime(Instant logTime, Position resumePosition) {
    long expectedMillis =
        cluster.getVerdictOracle().getModel().getTime().getMillis(resumePosition.value());
    CHANGE_FEED.check(
        logTime.toEpochMilli() == expectedMillis,
        "logTimeMillis=%s differs from expectedMillis=%s at resumePosition=%s",
        logTime.toEpochMilli(),
        expectedMillis,
        resumePosition);
    simulation.countPath("workload_feed_log_times", 1);
  }

  private void checkCommitTime(CommittedTransaction transaction) {
    byte[] entry = cluster.getLogOracle().getDecision(transaction.position().getOffset()).entry();
    long timeMillis = transaction.commitTime().map(Instant::toEpochMilli).orElse(0L);
    CHANGE_FEED.check(
        entry != null && timeMillis == BatchEntry.readTimeMillis(entry),
        "commitTimeMillis=%s is not that of the entry of position=%s",
        timeMillis,
        transaction.position());
  }

  private void skipTrimmedRange() {
    if (namedFeed != null) {
      namedFeed.checkRefusal(position);
    }
    long startOffset = 0;
    for (long offset = 1; offset < cluster.getLogOracle().getHistoryEndOffset(); offset++) {
      byte[] entry = cluster.getLogOracle().getDecision(offset).entry();
      if (cluster.getLogOracle().getDecision(offset).epoch() == Layout.NONE.epoch()) {
        startOffset = offset;
      }
      if (entry != null && holdsTables(entry)) {
        startOffset =
            Math.max(startOffset, CheckpointEntries.decodeManifestHeader(entry).startOffset());
      }
    }
    CHANGE_FEED.check(
        startOffset > 0 && position < Position.getSnapshotAt(startOffset),
        "position=%s was refused although no checkpoint or gap lies above it",
        new Position(position));
    position = Position.getSnapshotAt(startOffset);
  }

  private static boolean holdsTables(byte[] entry) {
    EntryKind kind = EntryKind.of(entry);
    return kind == EntryKind.CHECKPOINT_MANIFEST
        || (kind == EntryKind.FILE_MANIFEST
            && CheckpointEntries.decodeManifestHeader(entry).buckets().equals(BucketRange.NONE));
  }

  private static String formatChange(Change change) {
    return "%s %s %s %d %s %b"
        .formatted(
            change.kind(),
            change.key(),
            Arrays.toString(change.value()),
            change.counterValue(),
            change.expiryTime(),
            change.isExpired());
  }
}
