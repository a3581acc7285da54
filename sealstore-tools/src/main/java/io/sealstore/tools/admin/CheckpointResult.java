package io.sealstore.tools.admin;

import io.sealstore.protocol.message.AdminMessage.CheckpointReply;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/**
 * How far an operator's checkpoint has trimmed the log.
 *
 * @param feedNames the named feeds that hold the log from {@code trimOffset} on
 */
public record CheckpointResult(long trimOffset, List<String> feedNames, TrimReport report) {
  public static CheckpointResult runCheckpoint(ClusterAdmin admin, Duration timeout)
      throws IOException, InterruptedException {
    CheckpointReply reply = admin.runCheckpoint(timeout);
    return new CheckpointResult(
        reply.trimOffset(), reply.feedNames(), fetchReport(admin, reply.trimOffset()));
  }

  /**
   * The first trim makes a node finish its open log file, and the second deletes that file. So a
   * node that misses either is reported.
   */
  public static CheckpointResult eraseValues(ClusterAdmin admin, Duration timeout)
      throws IOException, InterruptedException {
    TrimReport first = trimThroughRequest(admin, timeout).report();
    CheckpointResult result = trimThroughRequest(admin, timeout);
    TrimReport second = result.report();
    List<String> nodeIds =
        Stream.concat(first.untrimmedNodeIds().stream(), second.untrimmedNodeIds().stream())
            .distinct()
            .sorted()
            .toList();
    return new CheckpointResult(
        result.trimOffset(),
        result.feedNames(),
        new TrimReport(nodeIds, first.hasUntrimmedReplica() || second.hasUntrimmedReplica()));
  }

  /** A feed whose consumer runs acknowledges the request while the report waits for the nodes. */
  private static CheckpointResult trimThroughRequest(ClusterAdmin admin, Duration timeout)
      throws IOException, InterruptedException {
    CheckpointReply reply = admin.runCheckpoint(timeout);
    long trimOffset = Math.max(reply.trimOffset(), reply.requestOffset() + 1);
    TrimReport report = fetchReport(admin, trimOffset);
    return report.hasUntrimmedReplica()
        ? new CheckpointResult(reply.trimOffset(), reply.feedNames(), report)
        : new CheckpointResult(trimOffset, List.of(), report);
  }

  private static TrimReport fetchReport(ClusterAdmin admin, long trimOffset)
      throws IOException, InterruptedException {
    try (PeerCluster standby = admin.connectPeer(admin.fetchLayout())) {
      return TrimReport.fetchReport(admin, standby, trimOffset);
    }
  }
}
