package io.sealstore.transaction.reader;

import io.sealstore.Position;
import io.sealstore.StoredFeed;
import io.sealstore.log.NodeContext;
import io.sealstore.log.client.DiskPressureTracker;
import io.sealstore.protocol.log.SharedHistory;
import io.sealstore.protocol.message.AdminMessage.FeedsReply;
import io.sealstore.protocol.message.LayoutMessage.DiskBudget;
import io.sealstore.protocol.transaction.FeedKeys;
import io.sealstore.protocol.transaction.FeedUsage;
import io.sealstore.transaction.checkpoint.VerdictArchive;
import io.sealstore.transaction.checkpoint.VerdictArchive.FeedHold;
import io.sealstore.transaction.file.VerdictPage;
import io.sealstore.transaction.file.VerdictPage.LogMark;
import io.sealstore.transaction.replay.Replayer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides how much log and how many verdicts the named feeds of one {@link ShardState} keep (rule
 * 18). The log is cut only at a mark, so no trim separates a split commit from its parts.
 */
final class FeedRetention implements VerdictArchive {
  /**
   * Checkpoints plan with less than this share, so the log stays below it with or without feeds.
   */
  private static final double MAX_CAPACITY_SHARE = 0.5;

  /** A storage node indexes this much log in at most 384 MiB of heap. */
  private static final long MAX_STRIPE_BYTES = 128L << 30;

  private static final long RATE_WINDOW_MILLIS = Duration.ofMinutes(5).toMillis();

  private final NodeContext context;
  private final DiskPressureTracker diskPressure;
  private final ShardState state;
  private final StandbyHold standby;
  private final FeedWarnings warnings;
  private final LogMarks marks = new LogMarks();

  /** The first mark after the next offset of each overtaken feed, which {@link #marks} lacks. */
  private final Map<Long, LogMark> trimmedMarksByOffset = new HashMap<>();

  FeedRetention(
      NodeContext context,
      DiskPressureTracker diskPressure,
      ShardState state,
      StandbyHold standby,
      FeedWarnings warnings) {
    this.context = context;
    this.diskPressure = diskPressure;
    this.state = state;
    this.standby = standby;
    this.warnings = warnings;
  }

  @Override
  public List<VerdictPage> exportPages(long fromOffset) {
    List<StoredFeed> feeds = state.getReplayer().listFeeds();
    long startOffset =
        feeds.stream().mapToLong(FeedRetention::getNextOffset).reduce(fromOffset, Math::min);
    return state
        .getHistory()
        .exportPages(
            standby.isActive() ? Math.min(startOffset, standby.getNextOffset()) : startOffset,
            standby.isActive() || mayWriteFeedFormats() ? marks.listMarks() : List.of());
  }

  @Override
  public void importPage(VerdictPage page) {
    state.getHistory().importPage(page);
    page.marks().forEach(marks::addMark);
  }

  @Override
  public FeedHold updateHold(long safeOffset) {
    LogMark now = createMark();
    List<StoredFeed> feeds = state.getReplayer().listFeeds();
    keepMarksOfOvertakenFeeds(feeds);
    marks.discardBelow(state.getHistory().getFirstClusterOffset());
    if (!state.getReplayer().hasParts()) {
      marks.addMark(now);
    }
    long holdOffset = Long.MAX_VALUE;
    List<String> feedNames = new ArrayList<>();
    long nowMillis = warnings.extendLogTime(now.timeMillis());
    warnings.updateWarnings(
        feeds.stream()
            .filter(feed -> isLagging(feed, nowMillis))
            .map(StoredFeed::definition)
            .collect(Collectors.toSet()));
    for (StoredFeed feed : feeds) {
      long retentionMillis =
          warnings.hasCompleteWarning(feed.definition())
              ? feed.definition().retentionMillis()
              : Long.MAX_VALUE;
      long offset =
          getNextOffset(feed) < safeOffset
              ? findHoldOffset(getNextOffset(feed), retentionMillis, now)
              : safeOffset;
      if (offset < safeOffset) {
        holdOffset = Math.min(holdOffset, offset);
        feedNames.add(feed.definition().name());
      }
    }
    if (standby.isActive() && standby.getNextOffset() < safeOffset) {
      long offset = findHoldOffset(standby.getNextOffset(), standby.getRetentionMillis(), now);
      holdOffset = Math.min(holdOffset, Math.max(offset, standby.getErasedEndOffset()));
    }
    return new FeedHold(holdOffset, feedNames);
  }

  /** A restore can bring feeds into a cluster whose version lacks their formats. */
  boolean mayWriteFeedFormats() {
    return context.layouts().getLayout().clusterVersion() >= FeedKeys.FIRST_VERSION
        && !state.getReplayer().listFeeds().isEmpty();
  }

  FeedsReply createReply(long requestId) {
    LogMark now = createMark();
    LogMark rateStart =
        marks
            .findLastOfPrefix(mark -> now.timeMillis() - mark.timeMillis() >= RATE_WINDOW_MILLIS)
            .filter(mark -> mark.timeMillis() > 0)
            .or(() -> marks.findFirst(mark -> mark.timeMillis() > 0))
            .orElse(now);
    double seconds = Math.max(1, (now.timeMillis() - rateStart.timeMillis()) / 1000.0);
    return new FeedsReply(
        requestId,
        state.getAppliedSnapshot(),
        computeLimitBytes(),
        (long) (countDiskBytes(rateStart, now) / seconds),
        state.getReplayer().listFeeds().stream()
            .map(feed -> measureUsage(feed, now))
            .sorted(Comparator.comparing(usage -> usage.definition().name()))
            .toList());
  }

  /** An overtaken feed keeps its retention too, so that a new scan can continue with the feed. */
  private long findHoldOffset(long nextOffset, long retentionMillis, LogMark now) {
    long expiredMillis = now.timeMillis() - retentionMillis;
    long offset =
        marks
            .findLastOfPrefix(
                mark -> mark.offset() < nextOffset || mark.timeMillis() <= expiredMillis)
            .map(mark -> mark.offset() + 1)
            .orElse(0L);
    return Math.max(
        Math.max(offset, findSpaceOffset(now)), state.getHistory().getFirstClusterOffset());
  }

  /** Returns the lowest offset from which the log fits the feeds' share of the disks. */
  private long findSpaceOffset(LogMark now) {
    if (diskPressure.isFull()) {
      return Long.MAX_VALUE;
    }
    long limitBytes = computeLimitBytes();
    Predicate<LogMark> fitsLimit = mark -> countDiskBytes(mark, now) <= limitBytes;
    return marks.findLastOfPrefix(fitsLimit.negate()).isEmpty()
        ? 0
        : marks.findFirst(fitsLimit).map(mark -> mark.offset() + 1).orElse(Long.MAX_VALUE);
  }

  private FeedUsage measureUsage(StoredFeed feed, LogMark now) {
    long nextOffset = getNextOffset(feed);
    LogMark before =
        marks
            .findLastOfPrefix(mark -> mark.offset() < nextOffset)
            .or(() -> marks.findFirst(_ -> true))
            .orElse(now);
    long lagMillis = measureLagMillis(feed, warnings.extendLogTime(now.timeMillis()));
    double heldBytes = countDiskBytes(before, now);
    double usedShare =
        Math.max(
            (double) lagMillis / feed.definition().retentionMillis(),
            heldBytes / Math.max(1, computeLimitBytes()));
    boolean isOvertaken = isOvertaken(feed);
    return new FeedUsage(
        feed.definition(),
        feed.position().value(),
        isOvertaken,
        lagMillis,
        (long) heldBytes,
        isOvertaken ? 100 : (int) (100 * Math.min(1, usedShare)));
  }

  private long measureLagMillis(StoredFeed feed, long nowMillis) {
    return findUnreadMark(getNextOffset(feed))
        .map(mark -> Math.max(0, nowMillis - mark.timeMillis()))
        .orElse(0L);
  }

  private Optional<LogMark> findUnreadMark(long nextOffset) {
    return Optional.ofNullable(trimmedMarksByOffset.get(nextOffset))
        .or(() -> marks.findFirst(mark -> mark.offset() >= nextOffset && mark.timeMillis() > 0));
  }

  private void keepMarksOfOvertakenFeeds(List<StoredFeed> feeds) {
    List<Long> offsets =
        feeds.stream().filter(this::isOvertaken).map(FeedRetention::getNextOffset).toList();
    trimmedMarksByOffset.keySet().retainAll(offsets);
    for (long offset : offsets) {
      findUnreadMark(offset).ifPresent(mark -> trimmedMarksByOffset.put(offset, mark));
    }
  }

  private boolean isLagging(StoredFeed feed, long nowMillis) {
    return isOvertaken(feed)
        || 100 * measureLagMillis(feed, nowMillis)
            >= FeedUsage.WARNING_PERCENT * feed.definition().retentionMillis();
  }

  /** Only a gateway knows where an unstarted feed starts. */
  private boolean isOvertaken(StoredFeed feed) {
    return feed.position().value() != FeedKeys.UNSTARTED_POSITION
        && getNextOffset(feed) < state.getHistory().getFirstOffset();
  }

  private long computeLimitBytes() {
    DiskBudget budget = diskPressure.getBudget();
    long capacityBytes = Math.max(budget.capacityBytes(), budget.quorumCapacityBytes());
    return Math.min(
        (long) (MAX_CAPACITY_SHARE * capacityBytes),
        MAX_STRIPE_BYTES * context.getTopology().stripeCount());
  }

  private double countDiskBytes(LogMark from, LogMark to) {
    SharedHistory history = context.layouts().getLayout().getReplication().history();
    return (to.logBytes() - from.logBytes())
        + (double) history.countEntries(from.offset(), to.offset())
            * diskPressure.getBudget().entryOverheadBytes();
  }

  private LogMark createMark() {
    Replayer replayer = state.getReplayer();
    return new LogMark(
        state.getAppliedOffset(), replayer.getLogBytes(), replayer.getLogTime().millis());
  }

  private static long getNextOffset(StoredFeed feed) {
    return Position.getOffset(feed.position().value() + 1);
  }
}
