package io.sealstore.log.layout.reconfiguration;

import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.LayoutMessage.Copied;
import io.sealstore.protocol.message.LayoutMessage.CopyEntry;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Copies kept but unreleased entries to f+1 replicas (rule 5). It reads a batch from each source
 * while the previous batches are being written.
 */
final class EntryCopier {
  private static final int MAX_OFFSETS_PER_ROUND = 1024;
  private static final long MAX_BUFFERED_BYTES = 16 << 20;

  private static final class Transfer {
    final long offset;
    final List<String> holderIds;
    int sourceIndex;
    byte @Nullable [] entry;

    Transfer(SealMerge.Copy copy) {
      offset = copy.offset();
      holderIds = new ArrayList<>(copy.holderIds());
    }
  }

  private final Environment environment;
  private final Layout layout;
  private final BiConsumer<String, Message> sender;
  private final LongFunction<List<String>> listTargets;
  private final Predicate<String> isDeclaredLost;
  private final long copyRequestId;
  private final Map<Long, Transfer> unreadTransfers = new TreeMap<>();
  private final Map<Long, Transfer> unwrittenTransfers = new TreeMap<>();

  /** Requests of earlier rounds stay here, so that a slow source is not ignored forever. */
  private final Map<Long, long[]> offsetsByReadRequest = new HashMap<>();

  private final Set<Long> awaitedReadRequests = new HashSet<>();
  private long bufferedBytes;
  private int remainingCountAtLastRetry;

  /** {@code listTargets} maps an offset to the sealed nodes that may store its copy. */
  EntryCopier(
      Environment environment,
      Layout layout,
      List<SealMerge.Copy> copies,
      BiConsumer<String, Message> sender,
      LongFunction<List<String>> listTargets,
      Predicate<String> isDeclaredLost) {
    this.environment = environment;
    this.layout = layout;
    this.sender = sender;
    this.listTargets = listTargets;
    this.isDeclaredLost = isDeclaredLost;
    copyRequestId = environment.createRequestId();
    copies.stream()
        .map(Transfer::new)
        .filter(transfer -> !isComplete(transfer.offset, transfer.holderIds))
        .forEach(transfer -> unreadTransfers.put(transfer.offset, transfer));
    remainingCountAtLastRetry = unreadTransfers.size();
  }

  int getRemainingCount() {
    return unreadTransfers.size() + unwrittenTransfers.size();
  }

  /**
   * Returns whether each remaining transfer needs only the nodes that {@code listNodeIds} returns
   * for an offset of its stripe, as its source and as its targets.
   */
  boolean canCompleteWith(LongFunction<List<String>> listNodeIds) {
    Map<Integer, List<String>> nodeIdsByStripe = new HashMap<>();
    return Stream.concat(unwrittenTransfers.values().stream(), unreadTransfers.values().stream())
        .allMatch(transfer -> {
          List<String> nodeIds =
              nodeIdsByStripe.computeIfAbsent(
                  Layout.getStripeIndex(transfer.offset, layout.stripes().size()),
                  _ -> listNodeIds.apply(transfer.offset));
          Set<String> holderIds = new HashSet<>(transfer.holderIds);
          holderIds.addAll(nodeIds);
          return (transfer.entry != null || !Collections.disjoint(transfer.holderIds, nodeIds))
              && isComplete(transfer.offset, holderIds);
        });
  }

  /** Starts the transfers, or repeats their requests if none has finished since the last call. */
  void sendRequests() {
    if (getRemainingCount() == remainingCountAtLastRetry) {
      if (!awaitedReadRequests.isEmpty()) {
        awaitedReadRequests.clear();
        unreadTransfers.values().forEach(transfer -> transfer.sourceIndex++);
      }
      unwrittenTransfers.values().forEach(this::sendCopies);
    }
    remainingCountAtLastRetry = getRemainingCount();
    sendReads();
  }

  void handleStoredEntries(StoredEntries reply) {
    long[] offsets = offsetsByReadRequest.remove(reply.requestId());
    if (offsets == null) {
      return;
    }
    awaitedReadRequests.remove(reply.requestId());
    int unreadCount = unreadTransfers.size();
    for (int index = 0; index < Math.min(offsets.length, reply.entries().size()); index++) {
      Transfer transfer = unreadTransfers.get(offsets[index]);
      if (transfer != null) {
        startWrite(transfer, reply.entries().get(index));
      }
    }
    // A source that lacks the entries would otherwise be asked again without a pause.
    if (unreadTransfers.size() < unreadCount) {
      sendReads();
    }
  }

  void handleCopied(Copied reply) {
    Transfer transfer = unwrittenTransfers.get(reply.offset());
    if (reply.requestId() != copyRequestId
        || transfer == null
        || transfer.holderIds.contains(reply.replica().nodeId())) {
      return;
    }
    transfer.holderIds.add(reply.replica().nodeId());
    if (isComplete(transfer.offset, transfer.holderIds)) {
      unwrittenTransfers.remove(transfer.offset);
      boolean wasFull = bufferedBytes >= MAX_BUFFERED_BYTES;
      bufferedBytes -= Objects.requireNonNull(transfer.entry).length;
      if (wasFull) {
        sendReads();
      }
    }
  }

  /** A stripe of f+1 members may have fewer left after a loss, which counts as a disk fault. */
  private boolean isComplete(long offset, Collection<String> holderIds) {
    return holderIds.size() >= layout.getQuorumSize()
        || layout.getStripe(offset).getNodeIds().stream()
            .allMatch(nodeId -> holderIds.contains(nodeId) || isDeclaredLost.test(nodeId));
  }

  private void startWrite(Transfer transfer, byte[] entry) {
    if (entry.length == 0) {
      transfer.sourceIndex++;
      return;
    }
    transfer.entry = entry;
    bufferedBytes += entry.length;
    unreadTransfers.remove(transfer.offset);
    unwrittenTransfers.put(transfer.offset, transfer);
    sendCopies(transfer);
  }

  private void sendReads() {
    if (!awaitedReadRequests.isEmpty() || bufferedBytes >= MAX_BUFFERED_BYTES) {
      return;
    }
    Map<String, LongStream.Builder> offsetsBySource = new TreeMap<>();
    for (Transfer transfer :
        unreadTransfers.values().stream().limit(MAX_OFFSETS_PER_ROUND).toList()) {
      String sourceId = transfer.holderIds.get(transfer.sourceIndex % transfer.holderIds.size());
      offsetsBySource.computeIfAbsent(sourceId, _ -> LongStream.builder()).add(transfer.offset);
    }
    offsetsBySource.forEach((sourceId, offsets) -> sendRead(sourceId, offsets.build().toArray()));
  }

  private void sendRead(String sourceId, long[] offsets) {
    long requestId = environment.createRequestId();
    offsetsByReadRequest.put(requestId, offsets);
    awaitedReadRequests.add(requestId);
    sender.accept(sourceId, new ReadEntries(requestId, layout.epoch(), offsets, TagRange.ALL));
  }

  private void sendCopies(Transfer transfer) {
    var copy =
        new CopyEntry(
            copyRequestId, layout.epoch(), transfer.offset, Objects.requireNonNull(transfer.entry));
    for (String nodeId : listTargets.apply(transfer.offset)) {
      if (!transfer.holderIds.contains(nodeId)) {
        sender.accept(nodeId, copy);
      }
    }
  }
}
