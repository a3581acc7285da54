package io.sealstore.log.layout.reconfiguration;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.detection.NodeMonitor;
import io.sealstore.protocol.log.ClusterStatus.EpochChange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LayoutMessage.EpochHistory;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The most recent epoch changes. Only the controller that decides one knows its reason and its
 * time, so the other layout servers, restarted ones too, copy it from their peers.
 */
public final class EpochLog {
  private static final Logger LOG = LoggerFactory.getLogger(EpochLog.class);
  private static final int MAX_CHANGE_COUNT = 16;

  private record Change(long timeNanos, String reason) {}

  private final Environment environment;
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final NavigableMap<Long, Change> changesByEpoch = new TreeMap<>();

  public EpochLog(NodeContext context, ClusterView cluster, NodeMonitor monitor) {
    this.environment = context.environment();
    this.cluster = cluster;
    this.monitor = monitor;
    context.layouts().addListener(EpochLog::logLayout);
    environment.addMessageHandler(
        EpochHistory.class, (_, history) -> history.changes().forEach(this::addChange));
    environment.scheduleRepeatedly(Timing.REFRESH_INTERVAL_NANOS, this::sendHistory);
  }

  /** Records that this server's controller has just decided {@code epoch}. */
  void recordDecision(long epoch, String reason) {
    addChange(new EpochChange(epoch, 0, reason));
    sendHistory();
  }

  public List<EpochChange> getChanges() {
    long nowNanos = environment.getNanoTime();
    return changesByEpoch.entrySet().stream()
        .map(entry ->
            new EpochChange(
                entry.getKey(),
                NANOSECONDS.toMillis(nowNanos - entry.getValue().timeNanos()),
                entry.getValue().reason()))
        .toList();
  }

  private void addChange(EpochChange change) {
    long timeNanos = environment.getNanoTime() - MILLISECONDS.toNanos(change.ageMillis());
    changesByEpoch.putIfAbsent(change.epoch(), new Change(timeNanos, change.reason()));
    if (changesByEpoch.size() > MAX_CHANGE_COUNT) {
      changesByEpoch.pollFirstEntry();
    }
  }

  private void sendHistory() {
    var history = new EpochHistory(getChanges());
    for (String nodeId : cluster.getLayoutNodeIds()) {
      if (!nodeId.equals(environment.getSelf().nodeId()) && monitor.isUp(nodeId)) {
        monitor.sendMessage(nodeId, history);
      }
    }
  }

  private static void logLayout(Layout layout) {
    LOG.info(
        "Adopted epoch={}, which starts at offset={} with sequencer={}",
        layout.epoch(),
        layout.startOffset(),
        layout.sequencer());
  }
}
