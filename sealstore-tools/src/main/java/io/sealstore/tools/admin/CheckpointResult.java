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
  /**
   * The first trim makes a node finish its open log file, and the second deletes that file. So a
   * node or a feed that prevents either is reported.
   *
   * @param waitsForFeeds whether a named feed gets time to acknowledge each request
   */
  public static CheckpointResult runCheckpoints(
      ClusterAdmin admin, Duration timeout, boolean waitsForFeeds)
      throws IOException, InterruptedException {
    CheckpointResult firstResult = runCheckpoint(admin, timeout, waitsForFeeds);
    TrimReport first = firstResult.report();
    if (first.hasUntrimmedReplica() || !firstResult.feedNames().isEmpty()) {
      return firstResult;
    }
    CheckpointResult result = runCheckpoint(admin, timeout, waitsForFeeds);
    TrimReport second = result.report();
    List<String> nodeIds =
        Stream.concat(first.untrimmedNodeIds().stream(), second.untrimmedNodeIds().stream())
            .distinct()
            .sorted()
            .toList();
    return new CheckpointResult(
        result.trimOffset(),
        result.feedNames(),
        new TrimReport(nodeIds, second.hasUntrimmedReplica()));
  }

  /** A feed whose consumer runs acknowledges the request while the report waits for the nodes. */
  private static CheckpointResult runCheckpoint(
      ClusterAdmin admin, Duration timeout, boolean waitsForFeeds)
      throws IOException, InterruptedException {
    CheckpointReply reply = admin.runCheckpoint(timeout);
    if (!waitsForFeeds) {
      return new CheckpointResult(
          reply.trimOffset(), reply.feedNames(), fetchReport(admin, reply.trimOffset()));
    }
    long trimOffset = Math.max(reply.trimOffset(), reply.requestOffset() + 1);
    TrimReport report = fetchReport(admin, trimOffset);
    return report.hasUntrimmedReplica()
        ? new CheckpointResult(reply.trimOffset(), reply.feedNames(), report)
        : new CheckpointResult(trimOffset, List.of(), report);
  }

  private static TrimReport fetchReport(ClusterAdmin admin, long trimOffset)
      throws IOException, InterruptedException {
    try {
      return TrimReport.fetchReport(admin, trimOffset);
    } catch (IOException e) {
      throw new IncompleteCommandException(
          "the log is trimmed, but %s; repeat this command".formatted(e.getMessage()), e);
    }
  }
}
