package io.sealstore.bench.store;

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
import org.jspecify.annotations.Nullable;

/** Derives a cluster's usage from the metrics of its nodes. A node that is down counts as idle. */
final class UsageMeter {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final ClusterConfig cluster;
  private final AdminClient admin;
  private final Map<Member, MetricsReply> previousReplies = new HashMap<>();

  UsageMeter(ClusterConfig cluster, AdminClient admin) {
    this.cluster = cluster;
    this.admin = admin;
  }

  Store.Usage measureUsage() {
    List<String> nodeIds = cluster.nodes().stream().map(NodeConfig::id).toList();
    List<MetricsReply> replies =
        admin.collectReplies(nodeIds, MetricsRequest::new, MetricsReply.class, TIMEOUT).join();
    long cpuMicros = 0;
    long logRecordCount = 0;
    for (MetricsReply reply : replies) {
      MetricsReply previous = previousReplies.put(reply.node(), reply);
      cpuMicros += getIncrease(previous, reply, "process_cpu_micros_total");
      // Every reader replays every record. One that restarted may also have replayed older ones.
      if (previous != null) {
        logRecordCount =
            Math.max(logRecordCount, getIncrease(previous, reply, "replay_records_total"));
      }
    }
    return new Store.Usage(cpuMicros, logRecordCount);
  }

  private static long getIncrease(
      @Nullable MetricsReply previous, MetricsReply current, String name) {
    return getValue(current, name) - (previous == null ? 0 : getValue(previous, name));
  }

  private static long getValue(MetricsReply reply, String name) {
    return reply.samples().stream()
        .filter(sample -> sample.name().equals(name))
        .mapToLong(Metrics.Sample::value)
        .sum();
  }
}
