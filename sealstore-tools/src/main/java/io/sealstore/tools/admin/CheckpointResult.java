package io.sealstore.tools.admin;

import io.sealstore.protocol.message.AdminMessage.CheckpointReply;
import io.sealstore.tools.admin.TrimReport.Erasure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
   * @param shouldErase whether a named feed gets time to acknowledge each request, and recycled log
   *     files are deleted too
   */
  public static CheckpointResult runCheckpoints(
      ClusterAdmin admin, Duration timeout, boolean shouldErase)
      throws IOException, InterruptedException {
    CheckpointResult firstResult =
        shouldErase ? runErasingCheckpoint(admin, timeout, null) : runCheckpoint(admin, timeout);
    TrimReport first = firstResult.report();
    if (first.hasUntrimmedReplica() || !firstResult.feedNames().isEmpty()) {
      return firstResult;
    }
    CheckpointResult result =
        shouldErase
            ? runErasingCheckpoint(admin, timeout, firstResult)
            : runCheckpoint(admin, timeout);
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

  private static CheckpointResult runCheckpoint(ClusterAdmin admin, Duration timeout)
      throws IOException, InterruptedException {
    CheckpointReply reply = admin.runCheckpoint(timeout);
    return new CheckpointResult(
        reply.trimOffset(),
        reply.feedNames(),
        fetchReport(admin, reply.trimOffset(), /* erasure= */ null));
  }

  /** A feed whose consumer runs acknowledges the request while the report waits for the nodes. */
  private static CheckpointResult runErasingCheckpoint(
      ClusterAdmin admin, Duration timeout, @Nullable CheckpointResult firstResult)
      throws IOException, InterruptedException {
    CheckpointReply reply = admin.runCheckpoint(timeout);
    long trimOffset = Math.max(reply.trimOffset(), reply.requestOffset() + 1);
    Erasure erasure =
        firstResult == null
            ? new Erasure(trimOffset, /* needsDeletion= */ false)
            : new Erasure(firstResult.trimOffset(), /* needsDeletion= */ true);
    TrimReport report = fetchReport(admin, trimOffset, erasure);
    return report.hasUntrimmedReplica()
        ? new CheckpointResult(reply.trimOffset(), reply.feedNames(), report)
        : new CheckpointResult(trimOffset, List.of(), report);
  }

  private static TrimReport fetchReport(
      ClusterAdmin admin, long trimOffset, @Nullable Erasure erasure)
      throws IOException, InterruptedException {
    try {
      return TrimReport.fetchReport(admin, trimOffset, erasure);
    } catch (IOException e) {
      throw new IncompleteCommandException(
          "the log is trimmed, but %s; repeat this command".formatted(e.getMessage()), e);
    }
  }
}
