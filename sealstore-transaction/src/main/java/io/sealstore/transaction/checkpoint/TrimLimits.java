package io.sealstore.transaction.checkpoint;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TrimHold;
import io.sealstore.protocol.message.LayoutMessage.TrimLimit;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The offsets that backups and readers still need, as the layout nodes have recently reported. A
 * backup reaches all but f of them, so any f+1 reports include its lease.
 */
final class TrimLimits {
  private record Report(long offset, TrimHold readerHold, long expiryNanos) {}

  private final NodeContext context;
  private final Environment environment;
  private final Map<String, Report> reportsByNodeId = new LinkedHashMap<>();

  TrimLimits(NodeContext context) {
    this.context = context;
    this.environment = context.environment();
    environment.addMessageHandler(
        TrimLimit.class,
        (_, limit) ->
            reportsByNodeId.put(
                limit.nodeId(),
                new Report(
                    limit.offset(),
                    limit.readerHold(),
                    environment.getNanoTime() + Timing.MAX_LAG_NANOS)));
  }

  /**
   * Returns the highest trim offset up to {@code trimOffset} that every lease is known to allow.
   */
  long limitTrimOffset(long trimOffset) {
    return hasQuorum()
        ? reportsByNodeId.values().stream().mapToLong(Report::offset).reduce(trimOffset, Math::min)
        : Layout.FIRST_OFFSET;
  }

  /** Returns whether f+1 layout nodes have recently reported. */
  boolean hasQuorum() {
    removeExpiredReports();
    return reportsByNodeId.size() > context.getTopology().tolerance();
  }

  TrimHold computeReaderHold() {
    removeExpiredReports();
    return reportsByNodeId.values().stream()
        .map(Report::readerHold)
        .reduce(TrimHold.NONE, TrimHold::mergeHold);
  }

  private void removeExpiredReports() {
    long nowNanos = environment.getNanoTime();
    reportsByNodeId.values().removeIf(report -> nowNanos - report.expiryNanos() >= 0);
  }
}
