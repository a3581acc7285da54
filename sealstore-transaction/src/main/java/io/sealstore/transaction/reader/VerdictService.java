package io.sealstore.transaction.reader;

import io.sealstore.Position;
import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.log.EntryAddress;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.VerdictReply;
import io.sealstore.protocol.message.ReaderMessage.VerdictRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.transaction.EntryVerdicts;
import io.sealstore.protocol.transaction.VerdictRange;
import io.sealstore.transaction.file.VerdictPage.Archive;
import io.sealstore.transaction.reader.RequestQueue.Waiter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Serves pages of the {@link VerdictHistory}. A request at the head waits for the next entry. */
final class VerdictService {
  private static final long MAX_QUEUED_BYTES = 4 << 20;
  private static final long MAX_PAGE_BYTES = 256 << 10;
  private static final int MAX_PAGE_OFFSETS = 1024;

  private final String readerId;
  private final ReleaseTracker releases;
  private final Supplier<ShardState> currentState;
  private final RequestQueue<VerdictRequest> queue;
  private final ArchiveCache archives;

  VerdictService(
      Environment environment,
      ReleaseTracker releases,
      EntryFetcher fetcher,
      Supplier<ShardState> currentState) {
    this.readerId = environment.getSelf().nodeId();
    this.releases = releases;
    this.currentState = currentState;
    this.queue = new RequestQueue<>(environment, MAX_QUEUED_BYTES, this::answerRequest);
    this.archives = new ArchiveCache(environment, fetcher);
    environment.addMessageHandler(VerdictRequest.class, this::handleRequest);
    environment
        .getMetrics()
        .setGauge(
            "reader_verdict_history_bytes",
            "Size of the verdicts that are kept for the change feed",
            () -> currentState.get().getHistory().getSizeBytes());
  }

  /** Answers the requests whose offset has been applied. */
  void answerRequests() {
    ShardState state = currentState.get();
    // Until replay starts, a worker thread may be importing the history.
    if (state.getAppliedOffset() > 0
        && state.getHistory().getFirstClusterOffset() < releases.getTrimOffset()) {
      state.getHistory().discardBelow(releases.getTrimOffset());
    }
    List<Waiter<VerdictRequest>> waiters = queue.removeReady(state.getAppliedSnapshot());
    for (int index = 0; index < waiters.size(); index++) {
      answerRequest(waiters.get(index));
    }
  }

  private void handleRequest(Peer peer, VerdictRequest request) {
    long snapshot = Position.getSnapshotAt(request.fromOffset());
    if (!queue.tryAddWaiter(new Waiter<>(peer, request, snapshot, 0, 0))) {
      String detail = "the waiting verdict requests reached maxQueuedBytes=" + MAX_QUEUED_BYTES;
      peer.send(new Refusal(request.requestId(), Refusal.Reason.OVERLOADED, detail));
    }
  }

  private void answerRequest(Waiter<VerdictRequest> waiter) {
    ShardState state = currentState.get();
    long requestId = waiter.request.requestId();
    if (state.getAppliedOffset() == 0) {
      long trimOffset = releases.getTrimOffset();
      var range = VerdictRange.ofEmpty(waiter.request.fromOffset());
      waiter.peer.send(
          new VerdictReply(
              requestId,
              readerId,
              state.getAppliedSnapshot(),
              /* logTimeMillis= */ 0,
              trimOffset,
              trimOffset,
              range));
      return; // A worker thread may be importing the tables and the history.
    }
    if (state.getReplayer().isFenced()) {
      waiter.peer.send(
          new Refusal(requestId, Refusal.Reason.INVALID_REQUEST, Refusal.RESTORE_DETAIL));
      return;
    }
    VerdictHistory history = state.getHistory();
    long fromOffset = waiter.request.fromOffset();
    long firstClusterOffset = Math.max(history.getFirstClusterOffset(), releases.getTrimOffset());
    // A restored checkpoint can be ahead of the releases that this node has received.
    long endOffset = Math.min(state.getAppliedOffset() + 1, releases.getEndOffset());
    endOffset = Math.min(endOffset - 1, waiter.request.lastOffset()) + 1;
    VerdictRange range = VerdictRange.ofEmpty(fromOffset);
    if (Math.max(firstClusterOffset, history.getFirstOffset()) <= fromOffset
        && fromOffset < endOffset) {
      Archive archive = history.findArchive(fromOffset);
      VerdictHistory source = archive == null ? history : findPage(archive, waiter);
      if (source == null) {
        return;
      }
      if (hasTrimmedPart(source.findVerdicts(fromOffset))) {
        firstClusterOffset = fromOffset + 1;
      } else {
        range =
            collectRange(
                source, fromOffset, Math.min(endOffset, history.findSourceEnd(fromOffset)));
      }
    }
    long firstOffset = Math.max(firstClusterOffset, history.getFirstOffset());
    waiter.peer.send(
        new VerdictReply(
            waiter.request.requestId(),
            readerId,
            state.getAppliedSnapshot(),
            state.getReplayer().getLogTime().millis(),
            firstOffset,
            firstClusterOffset,
            range));
  }

  /** Returns null if it has taken over the answer to {@code waiter}. */
  private @Nullable VerdictHistory findPage(Archive archive, Waiter<VerdictRequest> waiter) {
    VerdictHistory page = archives.findPage(archive.entryOffset());
    if (page != null) {
      return page;
    }
    Consumer<Boolean> onEnd =
        isLoaded -> {
          if (isLoaded) {
            answerRequest(waiter);
          } else {
            String detail = "cannot read the verdicts at offset=" + archive.entryOffset() + " now";
            waiter.peer.send(
                new Refusal(waiter.request.requestId(), Refusal.Reason.OVERLOADED, detail));
          }
        };
    if (archive.entryOffset() < releases.getEndOffset()) {
      archives.loadPage(locateEntry(archive.entryOffset()), onEnd);
    } else {
      onEnd.accept(false);
    }
    return null;
  }

  private boolean hasTrimmedPart(@Nullable EntryVerdicts verdicts) {
    return verdicts != null
        && Arrays.stream(verdicts.partOffsets()).anyMatch(part -> part < releases.getTrimOffset());
  }

  private VerdictRange collectRange(VerdictHistory history, long fromOffset, long endOffset) {
    long gapEndOffset = releases.skipGap(fromOffset);
    if (gapEndOffset > fromOffset) {
      // No feed can resume inside a gap, so this page may end beyond the requested offsets.
      return VerdictRange.ofGap(fromOffset, gapEndOffset);
    }
    long limit = Math.min(endOffset, fromOffset + MAX_PAGE_OFFSETS);
    limit = Math.min(limit, releases.getEpochEndOffset(fromOffset));
    var noOpOffsets = new LongArrayList();
    List<EntryVerdicts> entries = new ArrayList<>();
    List<EntryAddress> parts = List.of();
    long offset = fromOffset;
    for (long sizeBytes = 0; offset < limit && sizeBytes < MAX_PAGE_BYTES; offset++) {
      EntryVerdicts verdicts = history.findVerdicts(offset);
      if (verdicts != null && verdicts.partOffsets().length > 0) {
        if (offset > fromOffset) {
          break;
        }
        parts = Arrays.stream(verdicts.partOffsets()).mapToObj(this::locateEntry).toList();
        limit = offset + 1;
      }
      if (verdicts != null) {
        entries.add(verdicts);
        sizeBytes += verdicts.getHeapBytes();
      } else if (releases.isNoOp(offset) || history.isBulkOffset(offset)) {
        noOpOffsets.addLong(offset);
      }
    }
    return new VerdictRange(
        releases.getEpoch(fromOffset),
        releases.getStripeCount(fromOffset),
        fromOffset,
        offset,
        noOpOffsets.toLongArray(),
        entries,
        parts);
  }

  private EntryAddress locateEntry(long offset) {
    int stripeIndex = Layout.getStripeIndex(offset, releases.getStripeCount(offset));
    return new EntryAddress(releases.getEpoch(offset), stripeIndex, offset);
  }
}
