package io.sealstore.client.inspect;

import io.sealstore.client.inspect.LogVerification.NodeResult;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Segment;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.transaction.ReplayedOffset;
import io.sealstore.protocol.transaction.StateDigests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Compares what several nodes report for each offset, and accumulates the result. */
final class LogComparison {
  private static final int MAX_DIFFERENCE_COUNT = 20;

  private final Layout layout;
  private final int storageNodeCount;
  private final Map<String, Long> entryCounts = new HashMap<>();
  private final Map<String, Long> missingEntryCounts = new HashMap<>();
  private final Map<String, Long> digestCounts = new HashMap<>();
  private final Map<String, String> errors = new HashMap<>();
  private final Map<String, StateDigests> lastDigests = new HashMap<>();
  private final List<String> differences = new ArrayList<>();
  private long differenceCount;
  private long noOpCount;
  private long fileCopyCount;
  private long missingFileCopyCount;
  private long trimOffset;

  LogComparison(Layout layout, int storageNodeCount) {
    this.layout = layout;
    this.storageNodeCount = storageNodeCount;
  }

  void recordError(String nodeId, String error) {
    errors.put(nodeId, error);
  }

  /** Records that a node had trimmed {@code offset} when it was asked for it. */
  void recordTrimmedOffset(long offset) {
    trimOffset = Math.max(trimOffset, offset + 1);
  }

  boolean hasError(String nodeId) {
    return errors.containsKey(nodeId);
  }

  /** Compares the readers with each other and, for a sealed offset, with the layout. */
  void compareReaders(long offset, Map<String, ReplayedOffset> offsetsByNodeId) {
    Map<String, Map<String, Object>> valuesByProperty = new LinkedHashMap<>();
    Segment segment = layout.findSegment(offset);
    if (segment != null) {
      addValue(valuesByProperty, "epoch", "(layout)", segment.epoch());
      addValue(valuesByProperty, "isNoOp", "(layout)", segment.isNoOp(offset));
    }
    offsetsByNodeId.forEach((nodeId, replayed) -> {
      addValue(valuesByProperty, "epoch", nodeId, replayed.epoch());
      addValue(valuesByProperty, "isNoOp", nodeId, replayed.isNoOp());
      if (replayed.hasVerdicts()) {
        addValue(valuesByProperty, "verdicts", nodeId, replayed.skippedRecords());
      }
      for (StateDigests digests : replayed.digests()) {
        digestCounts.merge(nodeId, 1L, Long::sum);
        checkNoOp(nodeId, replayed.isNoOp(), digests);
        addValue(valuesByProperty, "verdictDigest", nodeId, digests.verdictDigest());
        String property = "recordDigest of " + digests.buckets();
        addValue(valuesByProperty, property, nodeId, digests.recordDigest());
      }
    });
    valuesByProperty.forEach((property, values) -> {
      if (values.values().stream().distinct().count() > 1) {
        addDifference("offset=" + offset + " has different values of " + property + ": " + values);
      }
    });
    noOpCount += offsetsByNodeId.values().stream().anyMatch(ReplayedOffset::isNoOp) ? 1 : 0;
  }

  /**
   * Compares the copies of an entry.
   *
   * @param copiesByNodeId an empty array for a node that lacks it, and no key for a node that has
   *     trimmed it or did not answer
   */
  void compareCopies(long offset, Map<String, byte[]> copiesByNodeId) {
    Segment segment = layout.findSegment(offset);
    int stripeCount = segment == null ? layout.stripes().size() : segment.stripeCount();
    int stripeIndex = Layout.getStripeIndex(offset, stripeCount);
    Map<String, byte[]> copies = new TreeMap<>();
    copiesByNodeId.forEach((nodeId, copy) -> {
      if (copy.length > 0) {
        copies.put(nodeId, copy);
        entryCounts.merge(nodeId, 1L, Long::sum);
      } else if (layout.getOwners(stripeIndex).hasNode(nodeId)) {
        missingEntryCounts.merge(nodeId, 1L, Long::sum);
      }
    });
    byte[] firstCopy = copies.values().stream().findFirst().orElse(null);
    if (firstCopy == null && copiesByNodeId.size() == storageNodeCount) {
      addDifference("offset=" + offset + " is a released entry that no storage node has");
    } else if (!copies.values().stream().allMatch(copy -> Arrays.equals(copy, firstCopy))) {
      Map<String, String> digests = new TreeMap<>();
      copies.forEach((nodeId, copy) -> digests.put(nodeId, Entries.computeDigest(copy)));
      addDifference("offset=" + offset + " holds different entries: " + digests);
    }
  }

  boolean hasAllCopies(StoredFile file, Set<String> holderIds) {
    return holderIds.containsAll(listAnsweringMembers(file));
  }

  /** {@code hashesByNodeId} has no key for a node that lacks the file or did not answer. */
  void compareFile(StoredFile file, Map<String, FileHash> hashesByNodeId) {
    fileCopyCount += hashesByNodeId.size();
    missingFileCopyCount +=
        listAnsweringMembers(file).stream().filter(id -> !hashesByNodeId.containsKey(id)).count();
    if (hashesByNodeId.isEmpty() && errors.isEmpty()) {
      addDifference(file + " is a live file that no storage node has intact");
    } else if (!hashesByNodeId.values().stream().allMatch(file.hash()::equals)) {
      addDifference(file + " has copies with other contents: " + hashesByNodeId);
    }
  }

  private List<String> listAnsweringMembers(StoredFile file) {
    return layout.getOwners(file.stripeIndex()).selectNodeIds(member -> !hasError(member.nodeId()));
  }

  LogVerification createResult(long fromOffset, long toOffset) {
    var nodeIds = new TreeSet<String>();
    for (Map<String, ?> values : List.of(entryCounts, missingEntryCounts, digestCounts, errors)) {
      nodeIds.addAll(values.keySet());
    }
    List<NodeResult> nodes = new ArrayList<>();
    for (String nodeId : nodeIds) {
      nodes.add(
          new NodeResult(
              nodeId,
              entryCounts.getOrDefault(nodeId, 0L),
              missingEntryCounts.getOrDefault(nodeId, 0L),
              digestCounts.getOrDefault(nodeId, 0L),
              errors.get(nodeId)));
    }
    return new LogVerification(
        differenceCount == 0,
        errors.isEmpty() && trimOffset <= fromOffset,
        fromOffset,
        toOffset,
        Math.max(fromOffset, trimOffset),
        noOpCount,
        fileCopyCount,
        missingFileCopyCount,
        differenceCount,
        List.copyOf(differences),
        nodes);
  }

  /**
   * A reader reports no-ops as its current layout has them. Only its digests show that it applied
   * an entry there before that layout was decided.
   */
  private void checkNoOp(String nodeId, boolean isNoOp, StateDigests digests) {
    StateDigests previous = lastDigests.put(nodeId, digests);
    if (isNoOp
        && previous != null
        && previous.offset() + 1 == digests.offset()
        && previous.verdictDigest() != digests.verdictDigest()) {
      addDifference(
          "offset=" + digests.offset() + " is a no-op, but " + nodeId + " applied a batch");
    }
  }

  private static void addValue(
      Map<String, Map<String, Object>> valuesByProperty,
      String property,
      String nodeId,
      Object value) {
    valuesByProperty.computeIfAbsent(property, unused -> new TreeMap<>()).put(nodeId, value);
  }

  private void addDifference(String difference) {
    if (differenceCount++ < MAX_DIFFERENCE_COUNT) {
      differences.add(difference);
    }
  }
}
