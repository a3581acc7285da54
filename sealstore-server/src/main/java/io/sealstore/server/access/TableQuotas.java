package io.sealstore.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.AdminMessage.TableSizesReply;
import io.sealstore.protocol.message.AdminMessage.TableSizesRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.TableSize;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.TransactionRecord.PartitionPredicate;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.TablePattern;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses the commits that would enlarge a table that has reached its quota, or is being dropped.
 * While there are quotas, it polls the readers for the sizes.
 */
final class TableQuotas {
  private record FullTables(PartitionPredicate predicate, String detail) {}

  private final NodeContext context;
  private final Environment environment;
  private ClusterSettings settings = ClusterSettings.EMPTY;

  /** The last sizes of a shard remain while it has no reader. */
  private List<TableSizesReply> replies = List.of();

  private List<FullTables> fullTables = List.of();

  TableQuotas(NodeContext context) {
    this.context = context;
    this.environment = context.environment();
    environment.addMessageHandler(TableSizesReply.class, (_, reply) -> handleReply(reply));
    environment.scheduleRepeatedly(SettingsPoller.INTERVAL_NANOS, this::requestSizes);
  }

  void setSettings(ClusterSettings newSettings) {
    if (settings.quotaBytesByPattern().isEmpty()) {
      replies = List.of();
    }
    settings = newSettings;
    updateFullTables();
    requestSizes();
  }

  /**
   * Returns why {@code commit} is refused, or null. The client of a refused resubmission cancels
   * its record.
   */
  @Nullable String findExcess(CommitRequest commit) {
    TransactionRecord record = commit.transaction();
    for (int index = 0; index < fullTables.size(); index++) {
      PartitionPredicate isFull = fullTables.get(index).predicate();
      if (record.hasWriteInto(isFull) && canGrow(record, isFull)) {
        return fullTables.get(index).detail();
      }
    }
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
    replies =
        List.copyOf(TableSizesReply.selectNewest(candidates, context.getTopology().shardCount()));
    updateFullTables();
  }

  private void updateFullTables() {
    List<TableSize> sizes = TableSizesReply.sumShards(replies);
    fullTables = new ArrayList<>();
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
          long sizeBytes = pattern.sumSizes(sizes).sizeBytes();
          if (sizeBytes >= quotaBytes) {
            fullTables.add(
                new FullTables(
                    pattern::matchesKey,
                    "table=%s has sizeBytes=%d and has reached its quota of quotaBytes=%d"
                        .formatted(text, sizeBytes, quotaBytes)));
          }
        });
  }
}
