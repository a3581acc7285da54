package io.sealstore.client.inspect;

import io.sealstore.protocol.transaction.ReplayedOffset;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Reads pages of entries from all storage nodes concurrently, and compares them in order. */
final class CopyPipeline {
  /**
   * Lets a node read one reply from its disk while it sends another. A third could be dropped,
   * because two replies with the largest entries fill the node's send queue.
   */
  static final int MAX_PAGE_COUNT = 2;

  private record Page(
      List<ReplayedOffset> offsets,
      Map<String, CompletableFuture<Map<Long, byte[]>>> readsByNodeId) {}

  private final CopyReader reader;
  private final List<String> storageIds;
  private final LogComparison comparison;
  private final Queue<Page> pages = new ArrayDeque<>();

  CopyPipeline(CopyReader reader, List<String> storageIds, LogComparison comparison) {
    this.reader = reader;
    this.storageIds = storageIds;
    this.comparison = comparison;
  }

  /** Starts reading {@code offsets}. Blocks while {@link #MAX_PAGE_COUNT} pages are in flight. */
  void addPage(List<ReplayedOffset> offsets) {
    if (pages.size() == MAX_PAGE_COUNT) {
      compareOldestPage();
    }
    Map<String, CompletableFuture<Map<Long, byte[]>>> reads = new LinkedHashMap<>();
    for (String nodeId : storageIds) {
      if (!comparison.hasError(nodeId)) {
        reads.put(nodeId, reader.readCopies(nodeId, offsets));
      }
    }
    pages.add(new Page(offsets, reads));
  }

  void compareRemainingPages() {
    while (!pages.isEmpty()) {
      compareOldestPage();
    }
  }

  private void compareOldestPage() {
    Map<Long, Map<String, byte[]>> copiesByOffset = new TreeMap<>();
    Page page = pages.remove();
    page.readsByNodeId()
        .forEach((nodeId, read) -> {
          try {
            Map<Long, byte[]> copies = NodeQueries.waitForResult(read);
            for (ReplayedOffset replayed : page.offsets()) {
              byte[] copy = copies.get(replayed.offset());
              if (copy != null) {
                copiesByOffset
                    .computeIfAbsent(replayed.offset(), unused -> new TreeMap<>())
                    .put(nodeId, copy);
              } else if (!replayed.isNoOp()) {
                comparison.recordTrimmedOffset(replayed.offset());
              }
            }
          } catch (IOException e) {
            comparison.recordError(nodeId, String.valueOf(e.getMessage()));
          }
        });
    copiesByOffset.forEach(comparison::compareCopies);
  }
}
