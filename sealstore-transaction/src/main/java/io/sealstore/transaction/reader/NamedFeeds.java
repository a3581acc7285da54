package io.sealstore.transaction.reader;

import io.sealstore.log.NodeContext;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.log.client.LogAppender;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.FeedsReply;
import io.sealstore.protocol.message.AdminMessage.FeedsRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.FeedUsage;
import io.sealstore.transaction.checkpoint.ArchiveEntries;
import io.sealstore.transaction.checkpoint.CheckpointSettings;
import io.sealstore.transaction.checkpoint.ConfirmingAppender;
import io.sealstore.transaction.checkpoint.VerdictArchive;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A reader's part in named feeds (rule 18). While one exists, a reader moves the oldest verdicts
 * into the log, so that they last as long as their entries and take neither heap nor space in
 * checkpoints.
 */
final class NamedFeeds {
  /** Subscribers at the head of the log find their verdicts in memory. */
  private static final int MEMORY_PAGE_COUNT = 32;

  private final NodeContext context;
  private final Environment environment;
  private final CheckpointSettings settings;
  private final Supplier<ShardState> currentState;
  private final DiskPressureTracker diskPressure;
  private final ConfirmingAppender appender;
  private final StandbyHold standby;
  private final FeedWarnings warnings;
  private final Metrics.Counter archiveCounter;
  private @Nullable FeedRetention retention;
  private boolean isAppending;

  /** Since when verdicts have been due without an entry of another reader. */
  private long dueNanos;

  NamedFeeds(NodeContext context, CheckpointSettings settings, Supplier<ShardState> currentState) {
    this.context = context;
    this.environment = context.environment();
    this.settings = settings;
    this.currentState = currentState;
    this.diskPressure = new DiskPressureTracker(environment);
    this.appender = new ConfirmingAppender(new LogAppender(context));
    this.standby = new StandbyHold(context);
    this.warnings = new FeedWarnings(environment);
    Metrics metrics = environment.getMetrics();
    this.archiveCounter =
        metrics.getCounter("feed_archives", "Entries of verdicts that this reader has appended");
    metrics.setGauge(
        "feed_retention_used_percent",
        "The highest share of its retention or disk space that a named feed has used",
        () -> listFeeds().mapToLong(FeedUsage::usedPercent).max().orElse(0));
    metrics.setGauge(
        "feed_overtaken",
        "Named feeds whose next changes are trimmed",
        () -> listFeeds().filter(FeedUsage::isOvertaken).count());
    environment.addMessageHandler(
        FeedsRequest.class, (sender, request) -> sender.send(createReply(request.requestId())));
    environment.scheduleRepeatedly(Timing.POLL_INTERVAL_NANOS, this::archiveVerdicts);
  }

  /** Must precede each restore. */
  VerdictArchive createRetention() {
    retention = new FeedRetention(context, diskPressure, currentState.get(), standby, warnings);
    return retention;
  }

  void handleCheckpointRequest(long offset) {
    standby.handleCheckpointRequest(offset);
  }

  /** Receives every replayed entry of the kind {@code VERDICT_ARCHIVE}. */
  void handleEntry(long epoch, long offset, byte[] entry) {
    currentState.get().getHistory().addArchive(ArchiveEntries.decodeHeader(entry), offset);
    if (appender.handleEntry(epoch, offset)) {
      environment.schedule(0, this::archiveVerdicts);
    } else {
      dueNanos = environment.getNanoTime();
    }
  }

  /** Each reader waits for those before it in the topology. */
  private void archiveVerdicts() {
    ShardState state = currentState.get();
    long nowNanos = environment.getNanoTime();
    appender.recordAppliedOffset(state.getAppliedOffset());
    if (!isServing()
        || state.getHistory().getSizeBytes() < (long) MEMORY_PAGE_COUNT * settings.stepBytes()
        || retention == null
        || !(retention.mayWriteFeedFormats() || standby.isGrowing())
        || diskPressure.isFull()
        || !context.isPrimary()) {
      dueNanos = nowNanos;
      return;
    }
    int rank =
        context.getTopology().getNodeIds(Role.READER).indexOf(environment.getSelf().nodeId());
    if (!isAppending && nowNanos - dueNanos >= rank * settings.takeoverDelayNanos()) {
      isAppending = true;
      archiveCounter.increment();
      appender.startAppend(
          state.getHistory().createArchiveEntry(settings.stepBytes()),
          (_, _) -> isAppending = false);
    }
  }

  private AdminMessage createReply(long requestId) {
    return isServing() && retention != null
        ? retention.createReply(requestId)
        : new AdminFailure(requestId, "the reader does not serve");
  }

  private Stream<FeedUsage> listFeeds() {
    return createReply(0) instanceof FeedsReply reply ? reply.feeds().stream() : Stream.empty();
  }

  /** The health still describes the previous state until the flush after a reload. */
  private boolean isServing() {
    return context.health().isReaderServing && currentState.get().hasServed();
  }
}
