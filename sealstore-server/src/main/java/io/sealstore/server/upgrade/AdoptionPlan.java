package io.sealstore.server.upgrade;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.log.disk.StateFile;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.log.layout.paxos.AcceptorState;
import io.sealstore.log.storage.file.EntryFingerprints.Location;
import io.sealstore.log.storage.file.ProgressFile;
import io.sealstore.log.storage.file.StoredState;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.Member;
import io.sealstore.server.identity.OwnerFile;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Decides whether the data directories of a cluster are of one log, and which id it has (rule 15).
 * The decision is a function of their reports, so every host and every repetition reaches the same.
 *
 * <p>The log is that of the newest layout. A directory is <i>proven</i> to be of it by a random
 * value that no other log has. One that is neither proven nor contradictory, such as that of a
 * spare, is adopted without the state that other nodes would take from it.
 */
public final class AdoptionPlan {
  private final Layout layout;
  private final long logId;

  /** The directories that store {@link #layout}, or that it or a proposed successor names. */
  private final List<DirectoryReport> members;

  private final Set<String> provenNodeIds = new TreeSet<>();

  /**
   * Compares {@code reports}, which must cover every directory that is not lost.
   *
   * @throws IncompatibleDiskException if they contradict each other
   */
  public AdoptionPlan(List<DirectoryReport> reports) {
    Layout newest = findNewestLayout(reports);
    // A proposal can be decided, and in use, before any layout server has stored the decision.
    List<Layout> proposals =
        reports.stream()
            .filter(report -> report.storesLayout(newest))
            .map(report -> report.acceptor().acceptedLayout())
            .toList();
    layout = newest;
    members =
        reports.stream()
            .filter(report ->
                report.storesLayout(newest)
                    || report.isNamedBy(newest)
                    || proposals.stream().anyMatch(report::isNamedBy))
            .toList();
    logId = selectLogId();
    reports.stream()
        .filter(this::hasProof)
        .forEach(report -> provenNodeIds.add(report.getNodeId()));
    long highestEpoch =
        proposals.stream().mapToLong(Layout::epoch).reduce(newest.epoch(), Math::max);
    checkReports(
        reports,
        report ->
            findContradiction(report, highestEpoch).or(() -> findDifferentEntry(report, reports)));
    if (!hasProvenQuorum(reports)) {
      checkReports(reports, this::findCompetingLog);
    }
  }

  public long getLogId() {
    return logId;
  }

  /**
   * Writes the id into the directory of {@code report}. Each file is replaced atomically, and its
   * node refuses the directory until the state of each role has the id.
   */
  public void adoptDirectory(Directory directory, DirectoryReport report) throws IOException {
    boolean isProven = provenNodeIds.contains(report.getNodeId());

    if (!isProven) {
      new ProgressFile(report.owner()).clearReleasedEnd(directory);
    }
    StateFile<StoredState> storageFile = StoredState.createFile(report.owner());
    if (storageFile.read(directory).isPresent()) {
      StoredState storage = isProven ? report.storage() : report.storage().withoutOffsets();
      storageFile.write(directory, storage.withLogId(logId));
    }
    StateFile<AcceptorState> layoutFile = AcceptorState.createFile(report.owner());
    if (layoutFile.read(directory).isPresent()) {
      AcceptorState acceptor = isProven ? report.acceptor() : report.acceptor().withLayout(layout);
      layoutFile.write(directory, assignLogId(acceptor));
    }
    if (!new OwnerFile(report.owner()).tryWrite(directory, logId)) {
      throw new IOException("the disk of node=" + report.getNodeId() + " is full");
    }
  }

  private static Layout findNewestLayout(List<DirectoryReport> reports) {
    return reports.stream()
        .map(report -> report.acceptor().layout())
        .filter(Layout::isBootstrapped)
        .max(Comparator.comparingLong(Layout::epoch))
        .orElseThrow(() ->
            new IncompatibleDiskException(
                "no data directory has a layout; mount those of the layout nodes, or restore a backup into a new cluster"));
  }

  private long selectLogId() {
    long incarnationSum =
        Membership.of(layout).getMembers().stream().mapToLong(Member::incarnation).sum();
    return members.stream()
        .filter(DirectoryReport::hasLogId)
        .map(DirectoryReport::logId)
        .findFirst()
        .orElse(LogIds.createAdoptedId(incarnationSum));
  }

  private boolean hasProof(DirectoryReport report) {
    return report.logId() == logId
        || members.stream()
            .anyMatch(member ->
                member.owner().equals(report.owner())
                    || member.entries().sharesUniqueEntry(report.entries()));
  }

  private void checkReports(
      List<DirectoryReport> reports, Function<DirectoryReport, Optional<String>> rule) {
    for (DirectoryReport report : reports) {
      Optional<String> contradiction = rule.apply(report);
      if (contradiction.isPresent()) {
        throw new IncompatibleDiskException(
            ("the data directory of node=%s %s. The newest layout has epoch=%s, and the directories of nodes=%s belong to its log."
                    + " Nothing was changed. Either side can be the wrong one. Move aside the directories that are old copies, damaged, or from before the cluster was created anew, and repeat 'upgrade adopt' with --lost ID for each")
                .formatted(report.getNodeId(), contradiction.get(), layout.epoch(), provenNodeIds));
      }
    }
  }

  private Optional<String> findContradiction(DirectoryReport report, long highestEpoch) {
    if (report.hasLogId() && report.logId() != logId) {
      return Optional.of("has logId=%016x instead of logId=%016x".formatted(report.logId(), logId));
    }
    if (!report.needsAdoption()) {
      return Optional.empty();
    }
    if (report.getHighestEpoch() > highestEpoch) {
      return Optional.of("has reached epoch=" + report.getHighestEpoch());
    }
    return provenNodeIds.contains(report.getNodeId()) ? Optional.empty() : findMissingProof(report);
  }

  /** Returns why the directory of {@code report} cannot be adopted without a proof. */
  private Optional<String> findMissingProof(DirectoryReport report) {
    String nodeId = report.getNodeId();
    boolean isMember =
        layout.layoutServers().hasNode(nodeId)
            || layout.stripes().stream().anyMatch(stripe -> stripe.hasNode(nodeId));
    if (isMember && report.getHighestEpoch() > 0) {
      // Either this directory or the newest layout can be of a former log.
      return Optional.of("holds a log, but not the one that the newest layout expects there");
    }
    if (Math.max(report.acceptor().layout().epoch(), report.entries().highestEpoch())
        >= layout.epoch()) {
      return Optional.of("has a layout or entries of the newest epoch that no member has");
    }
    long trimOffset = report.storage().state().trimOffset();
    if (members.stream().allMatch(member -> member.getEndOffset() < trimOffset)) {
      return Optional.of("has trimOffset=" + trimOffset + " beyond the end of the log");
    }
    return report.entries().hasReadError()
        ? Optional.of("has unreadable log files, and nothing else shows its log")
        : Optional.empty();
  }

  /**
   * Up to f directories of a group can be of a former log, whose layout can be the newest and name
   * no other directory. So an unproven one loses its state only to a log that has more than f.
   */
  private boolean hasProvenQuorum(List<DirectoryReport> reports) {
    int tolerance =
        reports.stream()
            .mapToInt(report -> report.acceptor().layout().tolerance())
            .max()
            .orElseThrow();
    return Stream.concat(Stream.of(layout.layoutServers()), layout.stripes().stream())
        .anyMatch(group ->
            group.getNodeIds().stream().filter(provenNodeIds::contains).count() > tolerance);
  }

  private Optional<String> findCompetingLog(DirectoryReport report) {
    return report.needsAdoption() && !provenNodeIds.contains(report.getNodeId())
        ? Optional.of("may hold another log, and no group of the newest layout has a quorum")
        : Optional.empty();
  }

  private static Optional<String> findDifferentEntry(
      DirectoryReport report, List<DirectoryReport> reports) {
    for (DirectoryReport other : reports) {
      Optional<Location> location = report.entries().findDifferentEntry(other.entries());
      if (location.isPresent()) {
        return Optional.of(
            "holds another entry at epoch=%s offset=%s than that of node=%s"
                .formatted(location.get().epoch(), location.get().offset(), other.getNodeId()));
      }
    }
    return Optional.empty();
  }

  private AcceptorState assignLogId(AcceptorState state) {
    return new AcceptorState(
        state.startRecords(),
        assignLogId(state.layout()),
        state.promisedBallot(),
        state.acceptedBallot(),
        assignLogId(state.acceptedLayout()));
  }

  private Layout assignLogId(Layout stored) {
    return stored.isBootstrapped() ? stored.withLogId(logId) : stored;
  }
}
