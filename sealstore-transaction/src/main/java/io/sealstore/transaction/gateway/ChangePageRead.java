package io.sealstore.transaction.gateway;

import io.sealstore.Position;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.EntryFetcher.FetchedEntry;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeReply;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.VerdictReply;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.EntryVerdicts;
import io.sealstore.protocol.transaction.VerdictRange;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongArrayList;

/** Fetches one reply's worth of a range's entries from each stripe and turns them into a page. */
final class ChangePageRead implements EntryFetcher.Listener {
  private static final TagRange PAYLOAD_TAGS = new TagRange(0, BucketRange.BUCKET_COUNT);

  /** With the largest entry added, a page stays below the limits of a frame and of a list. */
  private static final long MAX_PAGE_BYTES = 2 << 20;

  private final ChangeRequest request;
  private final VerdictRange range;
  private final long latestPosition;
  private final BatchEntry batch;
  private final Consumer<ClientMessage> onReply;
  private final List<EntryFetcher.Fetch> fetches = new ArrayList<>();
  private final Long2ObjectHashMap<byte[]> entriesByOffset = new Long2ObjectHashMap<>();
  private int replyCount;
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
    this.batch = batch;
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

  void startFetches(EntryFetcher fetcher) {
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
        fetches.add(fetcher.startFetch(query, "", this));
      }
    }
    if (fetches.isEmpty()) {
      finishRead(createPage());
    }
  }

  /** Ends this read if its fetches, which retry forever, have run for too long. */
  void checkTimeout(long elapsedNanos) {
    if (!isFinished && elapsedNanos >= Timing.READ_TIMEOUT_NANOS) {
      String detail = "no storage node returned the entries from offset=" + range.fromOffset();
      finishRead(new Refusal(0, Refusal.Reason.UNAVAILABLE, detail));
    }
  }

  @Override
  public void handleEntries(String sourceNodeId, List<FetchedEntry> entries) {
    entries.forEach(fetched -> entriesByOffset.put(fetched.offset(), fetched.entry()));
    if (++replyCount == fetches.size()) {
      finishRead(createPage());
    }
  }

  @Override
  public void handleTrimmed(long trimOffset) {
    finishRead(createTrimmedRefusal(request, trimOffset));
  }

  private ChangeReply createPage() {
    var changes = new ChangeCollector(batch, request);
    int verdictIndex = 0;
    long offset = range.fromOffset();
    for (; offset < range.toOffset() && changes.getSizeBytes() < MAX_PAGE_BYTES; offset++) {
      byte[] entry = entriesByOffset.get(offset);
      if (entry == null && !range.isNoOp(offset)) {
        break;
      }
      if (entry != null && EntryKind.of(entry) == EntryKind.BATCH) {
        boolean isListed =
            verdictIndex < range.entries().size()
                && range.entries().get(verdictIndex).offset() == offset;
        changes.addBatch(
            entry,
            isListed ? range.entries().get(verdictIndex++) : EntryVerdicts.ofPlainCommits(offset));
      }
    }
    return new ChangeReply(
        0,
        Position.getSnapshotAt(offset - 1),
        latestPosition,
        changes.getRows(),
        changes.getCommitTimesMillis());
  }

  private void finishRead(ClientMessage reply) {
    isFinished = true;
    fetches.forEach(EntryFetcher.Fetch::cancel);
    entriesByOffset.clear();
    onReply.accept(reply);
  }
}
