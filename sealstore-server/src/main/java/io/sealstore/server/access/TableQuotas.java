package io.sealstore.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.AdminMessage.TableSizesReply;
import io.sealstore.protocol.message.AdminMessage.TableSizesRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.TableSize;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.TransactionRecord.PartitionPredicate;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.TablePattern;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commits that would enlarge a table that has reached its quota, or is being dropped.
 * While there are quotas, it polls the readers for the sizes. A reader reports none while it loads
 * its shard, so meanwhile each gateway admits only its share of the bytes that a quota had left.
 */
final class TableQuotas {
  private record FullTables(PartitionPredicate predicate, String detail) {}

  /** A quota that has not been reached, as far as the last sizes show. */
  private record OpenQuota(String pattern, PartitionPredicate predicate, long remainingBytes) {}

  private final NodeContext context;
  private final Environment environment;
  private ClusterSettings settings = ClusterSettings.EMPTY;

  /** The last sizes of a shard remain while it has no reader. */
  private List<TableSizesReply> replies = List.of();

  private final Map<Integer, Long> replyNanosByShard = new HashMap<>();

  /** From the last replies that covered all shards, or null before those. */
  private @Nullable List<TableSize> sizes;

  /** The time of the oldest of those replies. */
  private long sizesNanos;

  /** The writes that this gateway has admitted since the sizes became outdated. */
  private final Map<String, Long> unreportedBytesByPattern = new HashMap<>();

  private List<FullTables> fullTables = List.of();
  private List<OpenQuota> openQuotas = List.of();

  TableQuotas(NodeContext context) {
    this.context = context;
    this.environment = context.environment();
    environment.addMessageHandler(TableSizesReply.class, (_, reply) -> handleReply(reply));
    environment.scheduleRepeatedly(SettingsPoller.INTERVAL_NANOS, this::requestSizes);
  }

  void setSettings(ClusterSettings newSettings) {
    if (settings.quotaBytesByPattern().isEmpty()) {
      replies = List.of();
      sizes = null;
    }
    settings = newSettings;
    updateFullTables();
    requestSizes();
  }

  /**
   * Returns the refusal of {@code commit}, or null if it is admitted. The client of a resubmission
   * that exceeds a quota cancels its record.
   */
  @Nullable Refusal checkCommit(CommitRequest commit) {
    TransactionRecord record = commit.transaction();
    for (int index = 0; index < fullTables.size(); index++) {
      PartitionPredicate isFull = fullTables.get(index).predicate();
      if (record.hasWriteInto(isFull) && canGrow(record, isFull)) {
        return new Refusal(0, Refusal.Reason.QUOTA_EXCEEDED, fullTables.get(index).detail());
      }
    }
    return openQuotas.isEmpty() || hasCurrentSizes() ? null : countUnreportedWrites(record);
  }

  private boolean hasCurrentSizes() {
    return sizes != null && environment.getEventNanoTime() - sizesNanos < Timing.MAX_LAG_NANOS;
  }

  private @Nullable Refusal countUnreportedWrites(TransactionRecord record) {
    List<OpenQuota> quotas =
        openQuotas.stream()
            .filter(quota ->
                record.hasWriteInto(quota.predicate()) && canGrow(record, quota.predicate()))
            .toList();
    for (OpenQuota quota : quotas) {
      int gatewayCount = Math.max(1, context.getTopology().getNodeIds(Role.GATEWAY).size());
      if (unreportedBytesByPattern.getOrDefault(quota.pattern(), 0L)
          >= quota.remainingBytes() / gatewayCount) {
        String detail =
            "table=%s has a quota, and its size is unknown until each shard has a loaded reader"
                .formatted(quota.pattern());
        return new Refusal(0, Refusal.Reason.UNAVAILABLE, detail);
      }
    }
    quotas.forEach(
        quota -> unreportedBytesByPattern.merge(quota.pattern(), record.getSizeBytes(), Long::sum));
    return null;
  }

  private static boolean canGrow(TransactionRecord record, PartitionPredicate isFull) {
    return Stream.concat(
            record.mutations().stream().filter(write -> !write.isDelete()).map(Mutation::key),
            record.counterUpdates().stream()
                .filter(CounterUpdate::canCreateCounter)
                .map(CounterUpdate::key))
        .anyMatch(key -> isFull.test(key.getEncoded(), 0));
  }

  private void requestSizes() {
    Topology topology = context.getTopology();
    if (!settings.quotaBytesByPattern().isEmpty()
        && topology.getNodeIds(Role.GATEWAY).contains(environment.getSelf().nodeId())) {
      for (String nodeId : topology.getNodeIds(Role.READER)) {
        environment.getPeer(nodeId).send(new TableSizesRequest(0));
      }
    }
  }

  private void handleReply(TableSizesReply reply) {
    List<TableSizesReply> candidates = new ArrayList<>(replies);
    candidates.add(reply);
    int shardCount = context.getTopology().shardCount();
    replies = List.copyOf(TableSizesReply.selectNewest(candidates, shardCount));
    replyNanosByShard.put(reply.shard(), environment.getEventNanoTime());
    if (replies.size() == shardCount) {
      sizes = TableSizesReply.sumShards(replies);
      sizesNanos =
          replies.stream()
              .mapToLong(next -> replyNanosByShard.getOrDefault(next.shard(), 0L))
              .min()
              .orElseThrow();
      if (hasCurrentSizes()) {
        unreportedBytesByPattern.clear();
      }
    }
    updateFullTables();
  }

  private void updateFullTables() {
    List<TableSize> knownSizes = sizes == null ? TableSizesReply.sumShards(replies) : sizes;
    fullTables = new ArrayList<>();
    openQuotas = new ArrayList<>();
    for (String table : settings.droppedTables()) {
      byte[] name = table.getBytes(UTF_8);
      fullTables.add(
          new FullTables(
              (bytes, keyOffset) -> Key.isInTable(bytes, keyOffset, name),
              "table=%s is being dropped; if 'sealstore table drop' was interrupted, repeat it"
                  .formatted(table)));
    }
    settings
        .quotaBytesByPattern()
        .forEach((text, quotaBytes) -> {
          var pattern = new TablePattern(text);
          long sizeBytes = pattern.sumSizes(knownSizes).sizeBytes();
          if (sizeBytes >= quotaBytes) {
            fullTables.add(
                new FullTables(
                    pattern::matchesKey,
                    "table=%s has sizeBytes=%d and has reached its quota of quotaBytes=%d"
                        .formatted(text, sizeBytes, quotaBytes)));
          } else {
            long remainingBytes = sizes == null ? 0 : quotaBytes - sizeBytes;
            openQuotas.add(new OpenQuota(text, pattern::matchesKey, remainingBytes));
          }
        });
  }
}
