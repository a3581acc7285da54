package io.sealstore.log.client;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.log.client.EntryFetcher.FetchedEntry;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LogMessage.PushEntry;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.FlushStage;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.TraceStage;
import io.sealstore.protocol.runtime.Tracer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongHashSet;

/**
 * Delivers the released log in order. Near the head, replicas push entries ahead of their release;
 * whatever was not pushed is fetched. Delivery happens in a flush handler, in bounded steps, so
 * that catching up does not starve the node's other work.
 */
public final class LogTailer {
  /** How long a released entry may still be on its way as a push. */
  private static final long PUSH_GRACE_NANOS = MILLISECONDS.toNanos(3);

  /** With a larger lag in offsets, pushes would only fill the buffer. */
  private static final int MAX_PUSH_LAG = 2048;

  private static final int MAX_FETCH_OFFSETS = 1024;

  /** The fetches of each stripe that are in flight. New entries queue behind their replies. */
  private static final int DEFAULT_MAX_FETCH_COUNT = 6;

  /**
   * The replies of each stripe that are requested or buffered ahead of the next offset. The window
   * slides with delivery, so that the link and the listener work at the same time. It is larger
   * than what is in flight, because it waits for one more round trip after a truncated reply.
   */
  private static final int WINDOW_FACTOR = 2;

  private static final int MAX_STEP_BYTES = 256 << 10;
  private static final int STEP_BYTES_PER_OFFSET = 64;

  /** Receives the log. It may stop or restart the tailer from within any method. */
  public interface Listener {
    void handleEntry(long epoch, long offset, byte[] entry);

    void handleNoOp(long offset);

    /** Every offset from the next one through {@code lastOffset} is a no-op. */
    default void handleGap(long lastOffset) {
      handleNoOp(lastOffset);
    }

    /** The next offset is below {@code trimOffset}. The tailer has stopped. */
    void handleTrimmed(long trimOffset);
  }

  private final Environment environment;
  private final ReleaseTracker releases;
  private final EntryFetcher fetcher;
  private final TagRange tags;
  private final Listener listener;
  private final PushSubscriptions subscriptions;
  private final EntryBuffer buffer = new EntryBuffer();
  private final List<ActiveFetch> fetches = new ArrayList<>();
  private final LongHashSet requestedOffsets = new LongHashSet();
  private final OnDemandTimer nextStepTimer;
  private final OnDemandTimer graceTimer;
  private int maxFetchCount = DEFAULT_MAX_FETCH_COUNT;
  private boolean isRunning;
  private long nextOffset;
  private long tracedEndOffset;

  /** Offsets below this one were released at least one grace period ago, or before the start. */
  private long overdueEndOffset;

  private long endOffsetAtGraceStart;

  /** Follows what one reply can hold, so that parallel fetches cover adjacent offsets. */
  private int fetchOffsetCount = MAX_FETCH_OFFSETS;

  /**
   * While entries are waiting, the window is searched for missing ones only from this offset on.
   */
  private long nextSearchOffset;

  /** Creates a stopped tailer. {@code releases} should be continuous. */
  public LogTailer(
      NodeContext context,
      ReleaseTracker releases,
      EntryFetcher fetcher,
      TagRange tags,
      Listener listener) {
    this.environment = context.environment();
    this.releases = releases;
    this.fetcher = fetcher;
    this.tags = tags;
    this.listener = listener;
    this.subscriptions = new PushSubscriptions(context, tags);
    this.nextStepTimer = new OnDemandTimer(environment, () -> {});
    this.graceTimer =
        new OnDemandTimer(environment, () -> overdueEndOffset = endOffsetAtGraceStart);
    environment.addMessageHandler(PushEntry.class, this::handlePushEntry);
    environment.addFlushHandler(FlushStage.LOG_DELIVERY, this::runStep);
  }

  /** Sets the fetches of each stripe in flight, which must cover a round trip. */
  public void setMaxFetchCount(int fetchCount) {
    maxFetchCount = fetchCount;
  }

  /** Delivers the log from {@code offset} on. */
  public void start(long offset) {
    stop();
    isRunning = true;
    nextOffset = offset;
    nextSearchOffset = offset;
    overdueEndOffset = releases.getEndOffset();
    endOffsetAtGraceStart = overdueEndOffset;
    nextStepTimer.arm(0);
  }

  public void stop() {
    isRunning = false;
    subscriptions.setActive(false);
    fetches.forEach(active -> active.fetch.cancel());
    fetches.clear();
    requestedOffsets.clear();
    buffer.clear();
  }

  public boolean isRunning() {
    return isRunning;
  }

  /** Returns the offset that is delivered next. */
  public long getNextOffset() {
    return nextOffset;
  }

  /** Returns the number of released offsets that have not been delivered. */
  public long getLag() {
    return Math.max(0, releases.getEndOffset() - nextOffset);
  }

  private void handlePushEntry(Peer unusedSender, PushEntry push) {
    if (isRunning
        && push.subscriptionId() == subscriptions.getSubscriptionId()
        && push.offset() >= nextOffset
        && !buffer.isFull()) {
      buffer.addEntry(push.epoch(), push.offset(), push.entry());
    }
  }

  private void runStep() {
    traceReleases();
    long stepBytes = 0;
    boolean hasNextStep = false;
    while (isRunning && nextOffset < releases.getEndOffset()) {
      if (nextOffset < releases.getTrimOffset()) {
        reportTrimmed(releases.getTrimOffset());
        return;
      }
      if (stepBytes >= MAX_STEP_BYTES) {
        nextStepTimer.arm(0);
        hasNextStep = true;
        break;
      }
      long offset = nextOffset;
      long epoch = releases.getEpoch(offset);
      byte[] entry = buffer.removeEntry(epoch, offset);
      stepBytes += STEP_BYTES_PER_OFFSET;
      if (releases.skipGap(offset) > offset) {
        nextOffset = releases.skipGap(offset);
        buffer.removeEntriesBelow(nextOffset);
        listener.handleGap(nextOffset - 1);
      } else if (releases.isNoOp(offset)) {
        nextOffset++;
        listener.handleNoOp(offset);
      } else if (entry != null) {
        nextOffset++;
        stepBytes += entry.length;
        deliverEntry(epoch, offset, entry);
      } else {
        break;
      }
    }
    if (isRunning) {
      subscriptions.setActive(getLag() < (subscriptions.isActive() ? 2L : 1L) * MAX_PUSH_LAG);
      if (getLag() > 0 && (!hasNextStep || nextOffset >= nextSearchOffset)) {
        fetchOverdueEntries();
      }
    }
  }

  private void traceReleases() {
    if (isRunning && getLag() < MAX_PUSH_LAG) {
      for (long offset = Math.max(nextOffset, tracedEndOffset);
          offset < releases.getEndOffset();
          offset++) {
        environment.getTracer().startStage(TraceStage.REPLAY_QUEUE, offset);
      }
    }
    tracedEndOffset = releases.getEndOffset();
  }

  private void deliverEntry(long epoch, long offset, byte[] entry) {
    Tracer tracer = environment.getTracer();
    tracer.finishStage(TraceStage.REPLAY_QUEUE, offset);
    tracer.startStage(TraceStage.REPLAY, offset);
    listener.handleEntry(epoch, offset, entry);
    tracer.finishStage(TraceStage.REPLAY, offset);
  }

  private void fetchOverdueEntries() {
    if (endOffsetAtGraceStart == overdueEndOffset && overdueEndOffset < releases.getEndOffset()) {
      endOffsetAtGraceStart = releases.getEndOffset();
      graceTimer.arm(PUSH_GRACE_NANOS);
    }
    long epoch = releases.getEpoch(nextOffset);
    int stripeCount = releases.getStripeCount(nextOffset);
    long endOffset = Math.min(overdueEndOffset, releases.getEpochEndOffset(nextOffset));
    long fetchSpan = (long) fetchOffsetCount * stripeCount;
    long windowEndOffset =
        Math.min(endOffset, nextOffset + fetchSpan * WINDOW_FACTOR * maxFetchCount);
    nextSearchOffset = nextOffset + fetchSpan / 2;
    for (long offset = nextOffset;
        offset < Math.min(endOffset, nextOffset + stripeCount);
        offset++) {
      int stripeIndex = Layout.getStripeIndex(offset, stripeCount);
      long firstOffset = offset;
      while (countFetches(stripeIndex) < maxFetchCount) {
        while (firstOffset < windowEndOffset && !isMissing(epoch, firstOffset)) {
          firstOffset += stripeCount;
        }
        // The buffer may hold everything but the next entry, so that one is fetched regardless.
        if (firstOffset >= windowEndOffset || (buffer.isFull() && firstOffset != nextOffset)) {
          break;
        }
        long[] offsets = listMissingOffsets(epoch, firstOffset, endOffset, stripeCount);
        fetches.add(new ActiveFetch(new EntryFetcher.Query(epoch, stripeIndex, offsets, tags)));
      }
    }
  }

  private int countFetches(int stripeIndex) {
    int fetchCount = 0;
    for (int index = 0; index < fetches.size(); index++) {
      fetchCount += fetches.get(index).query.stripeIndex() == stripeIndex ? 1 : 0;
    }
    return fetchCount;
  }

  private boolean isMissing(long epoch, long offset) {
    return !buffer.hasEntry(epoch, offset)
        && !requestedOffsets.contains(offset)
        && !releases.isNoOp(offset);
  }

  private long[] listMissingOffsets(long epoch, long firstOffset, long endOffset, int stride) {
    var offsets = new LongArrayList();
    long limit = Math.min(endOffset, firstOffset + 2L * MAX_FETCH_OFFSETS * stride);
    for (long offset = firstOffset;
        offset < limit && offsets.size() < fetchOffsetCount;
        offset += stride) {
      if (isMissing(epoch, offset)) {
        offsets.addLong(offset);
      }
    }
    return offsets.toLongArray();
  }

  private void reportTrimmed(long trimOffset) {
    stop();
    listener.handleTrimmed(trimOffset);
  }

  private final class ActiveFetch implements EntryFetcher.Listener {
    private final EntryFetcher.Query query;
    private final EntryFetcher.Fetch fetch;

    ActiveFetch(EntryFetcher.Query query) {
      this.query = query;
      for (long offset : query.offsets()) {
        requestedOffsets.add(offset);
      }
      this.fetch =
          fetcher.startFetch(query, subscriptions.getSourceNodeId(query.stripeIndex()), this);
    }

    @Override
    public void handleEntries(String sourceNodeId, List<FetchedEntry> entries) {
      finishFetch();
      if (entries.size() < query.offsets().length) {
        fetchOffsetCount = entries.size();
      } else if (entries.size() >= fetchOffsetCount) {
        fetchOffsetCount = Math.min(MAX_FETCH_OFFSETS, fetchOffsetCount + fetchOffsetCount / 4 + 1);
      }
      for (FetchedEntry fetched : entries) {
        if (fetched.offset() >= nextOffset && !buffer.hasEntry(query.epoch(), fetched.offset())) {
          buffer.addEntry(query.epoch(), fetched.offset(), fetched.entry());
          subscriptions.switchSource(query.stripeIndex(), sourceNodeId);
        }
      }
    }

    @Override
    public void handleTrimmed(long trimOffset) {
      finishFetch();
      if (nextOffset < trimOffset) {
        reportTrimmed(trimOffset);
      }
    }

    private void finishFetch() {
      fetches.remove(this);
      for (long offset : query.offsets()) {
        requestedOffsets.remove(offset);
      }
    }
  }
}
