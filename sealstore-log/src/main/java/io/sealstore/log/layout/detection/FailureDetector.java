package io.sealstore.log.layout.detection;

import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.log.layout.cluster.LayoutSettings;
import io.sealstore.protocol.log.ClusterStatus.Problem;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Suspicions;
import io.sealstore.protocol.runtime.Environment;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Exchanges suspicions among the layout servers. A node has failed only when f+1 of them suspect
 * it, so a fault on one link causes no epoch change, and all controllers want the same layout.
 */
public final class FailureDetector {
  private record Report(
      long receivedNanos,
      long epoch,
      Set<String> nodeIds,
      boolean isEpochStalled,
      String reason,
      List<Problem> refusals) {}

  private final Environment environment;
  private final ClusterView cluster;
  private final NodeMonitor monitor;
  private final ProgressMonitor progress;
  private final LinkMonitor links;
  private final LayoutSettings settings;
  private final String selfId;

  private final Map<String, Report> reports = new TreeMap<>();
  private Runnable changeListener = () -> {};
  private @Nullable Suspicions sentSuspicions;
  private long sentNanos;

  public FailureDetector(
      Environment environment,
      ClusterView cluster,
      NodeMonitor monitor,
      ProgressMonitor progress,
      LinkMonitor links,
      LayoutSettings settings) {
    this.environment = environment;
    this.cluster = cluster;
    this.monitor = monitor;
    this.progress = progress;
    this.links = links;
    this.settings = settings;
    selfId = environment.getSelf().nodeId();

    environment.addMessageHandler(
        Suspicions.class, (_, suspicions) -> handleSuspicions(suspicions));
  }

  /** Calls {@code listener} when the report of another layout server has changed. */
  public void setChangeListener(Runnable listener) {
    changeListener = listener;
  }

  /**
   * Sends this server's suspicions if they have changed or the last report is getting old.
   *
   * @param reconfigurationReason empty while this controller is idle
   */
  public void publishSuspicions(String reconfigurationReason, List<Problem> refusals) {
    Layout layout = cluster.getLayout();
    var suspicions =
        new Suspicions(
            selfId,
            layout.epoch(),
            cluster.listMemberCandidateIds().stream().filter(monitor::isSuspected).toList(),
            progress.shouldEndEpoch(),
            reconfigurationReason,
            refusals);
    long nowNanos = environment.getNanoTime();
    if (suspicions.equals(sentSuspicions)
        && nowNanos - sentNanos < settings.heartbeatIntervalNanos()) {
      return;
    }
    sentSuspicions = suspicions;
    sentNanos = nowNanos;
    reports.put(selfId, createReport(suspicions));
    for (String nodeId : cluster.getLayoutNodeIds()) {
      if (!nodeId.equals(selfId) && monitor.isUp(nodeId)) {
        monitor.sendMessage(nodeId, suspicions);
      }
    }
  }

  public boolean hasFailed(String nodeId) {
    return countReports(report -> report.nodeIds().contains(nodeId))
            >= cluster.getObserverQuorumSize()
        || (cluster.isDeclaredLost(nodeId) && !monitor.isUp(nodeId));
  }

  boolean isSuspectedByAny(String nodeId) {
    return countReports(report -> report.nodeIds().contains(nodeId)) > 0;
  }

  /** One server is not enough, because it may hear only the gateways on its side of a cut link. */
  boolean isEpochStalled() {
    Layout layout = cluster.getLayout();
    return countReports(report -> report.isEpochStalled() && report.epoch() == layout.epoch())
        >= cluster.getObserverQuorumSize();
  }

  /** Returns how many nodes that have not failed the server {@code observerId} misses. */
  public long countUnreachableNodes(String observerId) {
    Report report = reports.get(observerId);
    Set<String> observedIds = cluster.listMemberCandidateIds();
    return Stream.concat(
            report == null ? Stream.empty() : report.nodeIds().stream(),
            links.getUnreachableIds(observerId).stream())
        .distinct()
        .filter(id -> !hasFailed(id) && observedIds.contains(id))
        .count();
  }

  /** Returns why another live controller is ending the current epoch, if one is. */
  public Optional<String> findPeerReconfiguration() {
    return streamPeerReports().map(Report::reason).filter(reason -> !reason.isEmpty()).findFirst();
  }

  /** A spare, or a server whose turn never comes, learns of a refusal only this way. */
  public Optional<Problem> findPeerRefusal() {
    return streamPeerReports().flatMap(report -> report.refusals().stream()).findFirst();
  }

  private int countReports(Predicate<Report> condition) {
    int count = 0;
    for (Member observer : cluster.getLayout().layoutServers().members()) {
      Report report = reports.get(observer.nodeId());
      if (report != null && condition.test(report) && isCurrent(observer.nodeId(), report)) {
        count++;
      }
    }
    return count;
  }

  private Stream<Report> streamPeerReports() {
    return reports.entrySet().stream()
        .filter(
            entry -> !entry.getKey().equals(selfId) && isCurrent(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getValue)
        .filter(report -> report.epoch() == cluster.getLayout().epoch());
  }

  private boolean isCurrent(String observerId, Report report) {
    return monitor.isUp(observerId)
        && environment.getNanoTime() - report.receivedNanos() < settings.silenceTimeoutNanos();
  }

  private void handleSuspicions(Suspicions suspicions) {
    if (cluster.findNode(suspicions.observerId()) == null) {
      return;
    }
    Report report = createReport(suspicions);
    Report previous = reports.put(suspicions.observerId(), report);
    if (previous == null
        || !previous.nodeIds().equals(report.nodeIds())
        || previous.isEpochStalled() != report.isEpochStalled()
        || !previous.reason().equals(report.reason())) {
      changeListener.run();
    }
  }

  private Report createReport(Suspicions suspicions) {
    return new Report(
        environment.getNanoTime(),
        suspicions.epoch(),
        new HashSet<>(suspicions.nodeIds()),
        suspicions.isEpochStalled(),
        suspicions.reconfigurationReason(),
        suspicions.refusals());
  }
}
