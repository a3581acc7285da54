package io.sealstore.transaction.gateway.feed;

import static java.util.Objects.requireNonNull;

import io.sealstore.Position;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.EntryFetcher.FetchedEntry;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.EntryAddress;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeReply;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.VerdictReply;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.EntryVerdicts;
import io.sealstore.protocol.transaction.VerdictRange;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.gateway.commit.PayloadUploader;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/**
 * Fetches one reply's worth of a range's entries from each stripe, or a split batch with all of its
 * parts, and turns them into a page in steps.
 */
final class ChangePageRead {
  private static final TagRange PAYLOAD_TAGS = new TagRange(0, BucketRange.BUCKET_COUNT);

  /** With the largest entry added, a page stays below the limits of a frame and of a list. */
  private static final long MAX_PAGE_BYTES = 2 << 20;

  /** Together these are as large as the largest entry that is not split. */
  private static final int CONCURRENT_PART_COUNT = 4;

  private final ChangeRequest request;
  private final VerdictRange range;
  private final long latestPosition;
  private final long latestLogTimeMillis;
  private final ChangeCollector changes;
  private final Consumer<ClientMessage> onReply;
  private final List<EntryFetcher.Fetch> fetches = new ArrayList<>();
  private final Long2ObjectHashMap<byte[]> entriesByOffset = new Long2ObjectHashMap<>();
  private final BitSet requestedPartIndexes = new BitSet();
  private int pendingFetchCount;
  private long nextOffset;
  private int verdictIndex;

  /** When the fetches started, or the last one ended. */
  private long progressNanos;

  private boolean isFinished;

  /** Passes one {@link ChangeReply} or {@link Refusal} to {@code onReply}. */
  ChangePageRead(
      ChangeRequest request,
      VerdictReply verdicts,
      BatchEntry batch,
      Consumer<ClientMessage> onReply) {
    this.request = request;
    this.range = verdicts.range();
    this.latestPosition = verdicts.snapshot();
    this.latestLogTimeMillis = verdicts.logTimeMillis();
    this.changes = new ChangeCollector(batch, request);
    this.nextOffset = range.isGap() ? range.toOffset() : range.fromOffset();
    this.onReply = onReply;
  }

  static Refusal createTrimmedRefusal(ChangeRequest request, long firstOffset) {
    String detail =
        "position=%d is below the oldest resumable position=%d"
            .formatted(request.afterPosition(), Position.getSnapshotAt(firstOffset - 1));
    return new Refusal(0, Refusal.Reason.POSITION_TRIMMED, detail);
  }

  VerdictRange getRange() {
    return range;
  }

  boolean isFinished() {
    return isFinished;
  }

  void startFetches(EntryFetcher fetcher, Environment environment) {
    progressNanos = environment.getNanoTime();
    int stride = range.stripeCount();
    for (long first = range.fromOffset(); first < range.fromOffset() + stride; first++) {
      var offsets = new LongArrayList();
      for (long offset = first; offset < range.toOffset(); offset += stride) {
        if (!range.isNoOp(offset)) {
          offsets.addLong(offset);
        }
      }
      if (!offsets.isEmpty()) {
        int stripeIndex = Layout.getStripeIndex(first, stride);
        var query =
            new EntryFetcher.Query(range.epoch(), stripeIndex, offsets.toLongArray(), PAYLOAD_TAGS);
        startFetch(fetcher, environment, query, () -> {});
      }
    }
    for (int index = 0; index < CONCURRENT_PART_COUNT; index++) {
      fetchPart(fetcher, environment, index);
    }
  }

  /** Returns whether the fetches have ended, and {@link #collectChanges} has work to do. */
  boolean isReady() {
    return !isFinished && pendingFetchCount == 0;
  }

  /**
   * Decodes entries until they reach {@code maxBytes}, and replies after the last one of the page.
   *
   * @return the size of these entries
   */
  long collectChanges(long maxBytes) {
    long stepBytes = 0;
    for (; nextOffset < range.toOffset() && changes.getSizeBytes() < MAX_PAGE_BYTES; nextOffset++) {
      if (stepBytes >= maxBytes) {
        return stepBytes;
      }
      byte[] entry = entriesByOffset.remove(nextOffset);
      if (entry != null) {
        stepBytes += collectEntry(entry);
      } else if (!range.isNoOp(nextOffset)) {
        break;
      }
    }
    long position = Position.getSnapshotAt(nextOffset - 1);
    finishRead(
        new ChangeReply(
            0,
            position,
            latestPosition,
            changes.getRows(),
            changes.getCommitTimesMillis(),
            position == latestPosition ? latestLogTimeMillis : 0));
    return stepBytes;
  }

  /** Ends this read if its fetches, which retry forever, have made no progress for too long. */
  void checkTimeout(long nowNanos) {
    if (!isFinished
        && pendingFetchCount > 0
        && nowNanos - progressNanos >= Timing.READ_TIMEOUT_NANOS) {
      String detail = "no storage node returned the entries from offset=" + range.fromOffset();
      finishRead(new Refusal(0, Refusal.Reason.UNAVAILABLE, detail));
    }
  }

  /** Another part is requested when this one has arrived, or sooner if the round trip is long. */
  private void fetchPart(EntryFetcher fetcher, Environment environment, int partIndex) {
    if (isFinished || requestedPartIndexes.get(partIndex) || partIndex >= range.parts().size()) {
      return;
    }
    requestedPartIndexes.set(partIndex);
    EntryAddress part = range.parts().get(partIndex);
    long[] offsets = {part.offset()};
    var query = new EntryFetcher.Query(part.epoch(), part.stripeIndex(), offsets, PAYLOAD_TAGS);
    startFetch(
        fetcher,
        environment,
        query,
        () -> fetchPart(fetcher, environment, partIndex + CONCURRENT_PART_COUNT));
    environment.schedule(
        PayloadUploader.MAX_PART_INTERVAL_NANOS,
        () -> fetchPart(fetcher, environment, partIndex + 1));
  }

  private void startFetch(
      EntryFetcher fetcher, Environment environment, EntryFetcher.Query query, Runnable onFetched) {
    var listener =
        new EntryFetcher.Listener() {
          @Override
          public void handleEntries(String sourceNodeId, List<FetchedEntry> entries) {
            entries.forEach(fetched -> entriesByOffset.put(fetched.offset(), fetched.entry()));
            pendingFetchCount--;
            progressNanos = environment.getNanoTime();
            onFetched.run();
          }

          @Override
          public void handleTrimmed(long trimOffset) {
            finishRead(createTrimmedRefusal(request, Math.max(trimOffset, range.fromOffset() + 1)));
          }
        };
    pendingFetchCount++;
    fetches.add(fetcher.startFetch(query, "", listener));
  }

  /** Returns the size of {@code entry} and its parts. */
  private long collectEntry(byte[] entry) {
    List<byte[]> parts =
        range.parts().stream()
            .map(part -> requireNonNull(entriesByOffset.get(part.offset())))
            .toList();
    if (EntryKind.of(entry).isBatch()) {
      boolean isListed =
          verdictIndex < range.entries().size()
              && range.entries().get(verdictIndex).offset() == nextOffset;
      changes.addBatch(
          entry,
          isListed ? range.entries().get(verdictIndex++) : EntryVerdicts.ofPlainCommits(nextOffset),
          parts);
    }
    return entry.length + parts.stream().mapToLong(part -> part.length).sum();
  }

  void finishRead(ClientMessage reply) {
    isFinished = true;
    fetches.forEach(EntryFetcher.Fetch::cancel);
    entriesByOffset.clear();
    onReply.accept(reply);
  }
}
