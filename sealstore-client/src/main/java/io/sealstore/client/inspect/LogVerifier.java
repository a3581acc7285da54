package io.sealstore.client.inspect;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.AdminMessage.ReplayReply;
import io.sealstore.protocol.message.AdminMessage.ReplayRequest;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.transaction.ReplayedOffset;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Reads the log from every reader and storage node, page by page, into a comparison. */
final class LogVerifier {
  /** Bounds the memory for the copies of one page, which are compared in full. */
  private static final int PAGE_OFFSET_COUNT = 128;

  private final NodeQueries queries;
  private final Layout layout;
  private final LogComparison comparison;
  private final CopyPipeline copies;

  LogVerifier(NodeQueries queries) throws IOException {
    this.queries = queries;
    List<String> storageIds = queries.topology.getNodeIds(Role.STORAGE);
    this.layout = queries.fetchLayout();
    this.comparison = new LogComparison(layout, storageIds.size());
    this.copies = new CopyPipeline(queries.copyReader, storageIds, comparison);
  }

  LogVerification verifyLog() throws IOException {
    ReplayReply range = queries.findLeadingReader().getValue();
    long fromOffset = Math.max(range.trimOffset(), fetchStorageTrimOffset());
    long offset = fromOffset;
    while (offset < range.endOffset()) {
      offset = verifyPage(offset, (int) Math.min(PAGE_OFFSET_COUNT, range.endOffset() - offset));
    }
    copies.compareRemainingPages();
    new FileVerifier(queries, comparison).verifyFiles();
    return comparison.createResult(fromOffset, Math.max(offset, range.endOffset()));
  }

  /** Storage nodes learn of a trim before the readers do. */
  private long fetchStorageTrimOffset() throws IOException {
    return queries
        .sendRequests(
            queries.topology.getNodeIds(Role.STORAGE),
            id -> new ReadEntries(id, /* epoch= */ 0, new long[0], TagRange.NONE),
            StoredEntries.class,
            comparison::recordError)
        .values()
        .stream()
        .mapToLong(StoredEntries::trimOffset)
        .max()
        .orElseThrow();
  }

  /** Returns the offset at which the next page starts. */
  private long verifyPage(long fromOffset, int count) throws IOException {
    Map<String, ReplayReply> replies =
        queries.sendRequests(
            listAnsweringReaders(),
            id -> new ReplayRequest(id, fromOffset, count),
            ReplayReply.class,
            comparison::recordError);
    long trimOffset =
        replies.values().stream().mapToLong(ReplayReply::trimOffset).max().orElseThrow();
    if (trimOffset > fromOffset) {
      comparison.recordTrimmedOffset(trimOffset - 1);
      return trimOffset;
    }
    NavigableMap<Long, Map<String, ReplayedOffset>> page = new TreeMap<>();
    replies.forEach((nodeId, reply) -> {
      for (ReplayedOffset replayed : reply.offsets()) {
        page.computeIfAbsent(replayed.offset(), unused -> new LinkedHashMap<>())
            .put(nodeId, replayed);
      }
    });
    long endOffset = findPageEnd(replies.values());
    page.tailMap(endOffset).clear();
    if (page.isEmpty()) {
      throw new IOException("no reader that answers has applied offset=" + fromOffset);
    }
    page.forEach(comparison::compareReaders);
    List<ReplayedOffset> offsets = new ArrayList<>();
    page.values().forEach(reports -> offsets.add(reports.values().iterator().next()));
    copies.addPage(offsets);
    // A reply omits all but the first offset of a gap, so the log can end beyond its last one.
    Segment segment = layout.findSegment(page.lastKey());
    return segment != null && segment.isGap() ? segment.endOffset() : page.lastKey() + 1;
  }

  /** A reply can be cut short by its size. The page ends there, so that no report is skipped. */
  private static long findPageEnd(Collection<ReplayReply> replies) {
    long endOffset = Long.MAX_VALUE;
    for (ReplayReply reply : replies) {
      if (!reply.offsets().isEmpty()) {
        long nextOffset = reply.offsets().get(reply.offsets().size() - 1).offset() + 1;
        endOffset = nextOffset < reply.endOffset() ? Math.min(endOffset, nextOffset) : endOffset;
      }
    }
    return endOffset;
  }

  private List<String> listAnsweringReaders() {
    return queries.topology.getNodeIds(Role.READER).stream()
        .filter(id -> !comparison.hasError(id))
        .toList();
  }
}
