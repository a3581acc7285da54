package io.sealstore.bench.store;

import static java.util.stream.Collectors.toSet;

import io.sealstore.bench.store.Store.Usage;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.AdminMessage.MetricsReply;
import io.sealstore.protocol.message.AdminMessage.MetricsRequest;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transport.AdminClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Derives a cluster's usage from the metrics of its nodes. A node that stops takes its metrics with
 * it.
 */
final class UsageMeter {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final ClusterConfig cluster;
  private final AdminClient admin;
  private List<MetricsReply> previousReplies = List.of();

  UsageMeter(ClusterConfig cluster, AdminClient admin) {
    this.cluster = cluster;
    this.admin = admin;
  }

  Usage measureUsage() {
    List<String> nodeIds = cluster.nodes().stream().map(NodeConfig::id).toList();
    List<MetricsReply> replies =
        admin.collectReplies(nodeIds, MetricsRequest::new, MetricsReply.class, TIMEOUT).join();
    Usage usage = computeUsage(previousReplies, replies);
    previousReplies = replies;
    return usage;
  }

  static Usage computeUsage(List<MetricsReply> startReplies, List<MetricsReply> endReplies) {
    Map<Member, MetricsReply> startByNode = new HashMap<>();
    startReplies.forEach(reply -> startByNode.put(reply.node(), reply));
    long cpuMicros = 0;
    long logRecordCount = Usage.UNKNOWN;
    for (MetricsReply end : endReplies) {
      MetricsReply start = startByNode.get(end.node());
      if (start == null) {
        continue;
      }
      cpuMicros += getIncrease(start, end, "process_cpu_micros_total");
      // Every reader replays every record. One that was loading has also replayed older ones.
      if (getValue(start, "reader_serving") == 1
          && getIncrease(start, end, "restore_starts_total") == 0
          && getIncrease(start, end, "reader_divergences_total") == 0) {
        logRecordCount = Math.max(logRecordCount, getIncrease(start, end, "replay_records_total"));
      }
    }
    boolean hasSameNodes =
        !endReplies.isEmpty()
            && startByNode
                .keySet()
                .equals(endReplies.stream().map(MetricsReply::node).collect(toSet()));
    return new Usage(hasSameNodes ? cpuMicros : Usage.UNKNOWN, logRecordCount);
  }

  private static long getIncrease(MetricsReply start, MetricsReply end, String name) {
    return getValue(end, name) - getValue(start, name);
  }

  private static long getValue(MetricsReply reply, String name) {
    return reply.samples().stream()
        .filter(sample -> sample.name().equals(name))
        .mapToLong(Metrics.Sample::value)
        .sum();
  }
}
