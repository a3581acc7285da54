package io.sealstore.transaction.reader;

import io.sealstore.log.client.EntryFetcher;
import io.sealstore.log.client.EntryFetcher.FetchedEntry;
import io.sealstore.log.client.ReleaseTracker;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.AdminMessage.EntryHeaderReply;
import io.sealstore.protocol.message.AdminMessage.EntryHeaderReply.RecordId;
import io.sealstore.protocol.message.AdminMessage.EntryHeaderRequest;
import io.sealstore.protocol.message.AdminMessage.ReplayReply;
import io.sealstore.protocol.message.AdminMessage.ReplayRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.EntryVerdicts;
import io.sealstore.protocol.transaction.ReplayedOffset;
import io.sealstore.protocol.transaction.StateDigests;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.EntryKind;
import io.sealstore.transaction.format.RecordView;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/**
 * Shows operators what this reader derived from each offset. Transaction ids are read from storage
 * on demand, so replay keeps nothing for this purpose.
 */
final class LogInspectionService {
  private static final int MAX_OFFSET_COUNT = 1024;
  private static final int MAX_SKIPPED_RECORD_COUNT = 32_768;
  private static final int MAX_FETCH_COUNT = 64;

  private final Environment environment;
  private final ReleaseTracker releases;
  private final EntryFetcher fetcher;
  private final Supplier<ShardState> currentState;
  private int fetchCount;

  LogInspectionService(
      Environment environment,
      ReleaseTracker releases,
      EntryFetcher fetcher,
      Supplier<ShardState> currentState) {
    this.environment = environment;
    this.releases = releases;
    this.fetcher = fetcher;
    this.currentState = currentState;
    environment.addMessageHandler(ReplayRequest.class, this::handleReplayRequest);
    environment.addMessageHandler(EntryHeaderRequest.class, this::handleHeaderRequest);
  }

  private void handleReplayRequest(Peer peer, ReplayRequest request) {
    ShardState state = currentState.get();
    // A restored checkpoint can be ahead of the releases that this node has received.
    long endOffset = Math.min(state.getAppliedOffset() + 1, releases.getEndOffset());
    List<ReplayedOffset> offsets = new ArrayList<>();
    int skippedRecordCount = 0;
    for (long offset = Math.max(request.fromOffset(), releases.getTrimOffset());
        offset < endOffset
            && offsets.size() < Math.min(request.maxCount(), MAX_OFFSET_COUNT)
            && skippedRecordCount < MAX_SKIPPED_RECORD_COUNT;
        offset = releases.skipGap(offset + 1)) {
      offsets.add(describeOffset(state, offset));
      skippedRecordCount += offsets.getLast().skippedRecords().size();
    }
    peer.send(new ReplayReply(request.requestId(), releases.getTrimOffset(), endOffset, offsets));
  }

  private ReplayedOffset describeOffset(ShardState state, long offset) {
    EntryVerdicts verdicts = state.getHistory().findVerdicts(offset);
    StateDigests digests = state.findDigests(offset);
    return new ReplayedOffset(
        offset,
        releases.getEpoch(offset),
        releases.isNoOp(offset),
        offset >= state.getHistory().getFirstOffset()
            && state.getHistory().findArchive(offset) == null,
        verdicts == null ? List.of() : verdicts.skippedRecords(),
        digests == null || digests.buckets().equals(BucketRange.NONE)
            ? List.of()
            : List.of(digests));
  }

  private void handleHeaderRequest(Peer peer, EntryHeaderRequest request) {
    long offset = request.offset();
    if (offset < releases.getTrimOffset()
        || offset >= releases.getEndOffset()
        || releases.isNoOp(offset)) {
      peer.send(
          new AdminFailure(request.requestId(), "offset=" + offset + " is not an untrimmed entry"));
    } else if (fetchCount == MAX_FETCH_COUNT) {
      peer.send(
          new AdminFailure(
              request.requestId(), "the entry reads reached maxFetchCount=" + MAX_FETCH_COUNT));
    } else {
      new HeaderFetch(peer, request).startFetch();
    }
  }

  private final class HeaderFetch implements EntryFetcher.Listener {
    private final Peer peer;
    private final EntryHeaderRequest request;
    private boolean isAnswered;

    HeaderFetch(Peer peer, EntryHeaderRequest request) {
      this.peer = peer;
      this.request = request;
    }

    void startFetch() {
      long offset = request.offset();
      int stripeIndex = Layout.getStripeIndex(offset, releases.getStripeCount(offset));
      var query =
          new EntryFetcher.Query(
              releases.getEpoch(offset), stripeIndex, new long[] {offset}, TagRange.NONE);
      fetchCount++;
      EntryFetcher.Fetch fetch = fetcher.startFetch(query, "", this);
      environment.schedule(
          Timing.READ_TIMEOUT_NANOS,
          () -> {
            fetch.cancel();
            sendFailure("no storage node returned it");
          });
    }

    @Override
    public void handleEntries(String sourceNodeId, List<FetchedEntry> entries) {
      byte[] entry = entries.getFirst().entry();
      List<RecordId> recordIds = new ArrayList<>();
      long timeMillis = 0;
      if (EntryKind.of(entry).isBatch()) {
        var batch = new BatchEntry(BucketRange.NONE);
        batch.decodeEntry(entry);
        timeMillis = batch.getTimeMillis();
        for (int index = 0; index < batch.getSection().getRecordCount(); index++) {
          RecordView record = batch.getSection().getRecord(index);
          recordIds.add(new RecordId(record.getId(), record.getOriginPosition()));
        }
      }
      sendReply(
          new EntryHeaderReply(
              request.requestId(), EntryKind.of(entry).name(), timeMillis, recordIds));
    }

    @Override
    public void handleTrimmed(long trimOffset) {
      sendFailure("it is below trimOffset=" + trimOffset);
    }

    private void sendFailure(String reason) {
      String detail = "cannot read offset=" + request.offset() + ": " + reason;
      sendReply(new AdminFailure(request.requestId(), detail));
    }

    private void sendReply(AdminMessage reply) {
      if (!isAnswered) {
        isAnswered = true;
        fetchCount--;
        peer.send(reply);
      }
    }
  }
}
