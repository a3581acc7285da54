package io.sealstore.log.layout;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.ClusterStatus.EpochChange;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The most recent epoch changes that this layout server has seen, with their reasons. */
final class EpochLog {
  private static final Logger LOG = LoggerFactory.getLogger(EpochLog.class);
  private static final int MAX_CHANGE_COUNT = 16;
  private static final String UNKNOWN_REASON = "decided without this layout server";

  private record Change(long epoch, long timeNanos, String reason) {}

  private final Environment environment;
  private final Deque<Change> changes = new ArrayDeque<>();
  private String pendingReason = UNKNOWN_REASON;

  EpochLog(NodeContext context) {
    environment = context.environment();
    context.layouts().addListener(this::recordChange);
  }

  /** Notes why a controller is ending the current epoch. */
  void setPendingReason(String reason) {
    pendingReason = reason;
  }

  List<EpochChange> getChanges() {
    long nowNanos = environment.getNanoTime();
    return changes.stream()
        .map(change ->
            new EpochChange(
                change.epoch(),
                NANOSECONDS.toMillis(nowNanos - change.timeNanos()),
                change.reason()))
        .toList();
  }

  private void recordChange(Layout layout) {
    LOG.info(
        "Started epoch={} at offset={} with sequencer={}: {}",
        layout.epoch(),
        layout.startOffset(),
        layout.sequencer(),
        pendingReason);
    if (changes.size() == MAX_CHANGE_COUNT) {
      changes.removeFirst();
    }
    changes.addLast(new Change(layout.epoch(), environment.getNanoTime(), pendingReason));
    pendingReason = UNKNOWN_REASON;
  }
}
