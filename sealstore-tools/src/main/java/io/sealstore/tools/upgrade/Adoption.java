package io.sealstore.tools.upgrade;

import com.sun.security.auth.module.UnixSystem;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.server.disk.FileDirectory;
import io.sealstore.server.disk.FileDisk;
import io.sealstore.server.identity.OwnerFile;
import io.sealstore.server.upgrade.AdoptionPlan;
import io.sealstore.server.upgrade.DirectoryReport;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of {@code upgrade adopt}. It holds the locks of the data directories that it reads. */
public final class Adoption implements Closeable {
  /**
   * The outcome of a run.
   *
   * @param logId {@link LogIds#NONE} if no directory has one yet
   * @param missingNodes those whose directory or report is needed first. Unless it is empty, no
   *     data directory was changed.
   */
  public record Result(long logId, List<String> adoptedNodes, List<String> missingNodes) {}

  private final Path clusterFile;
  private final ClusterConfig config;

  /** The nodes that store data, except the lost ones. */
  private final List<String> nodeIds;

  private final @Nullable ReportFiles reportFiles;
  private final Map<String, FileDisk> locksByNodeId = new TreeMap<>();

  /**
   * Loads the cluster file.
   *
   * @param lostNodeIds nodes whose directories are neither compared nor adopted
   * @param reportDirectory through which hosts exchange their reports, or null
   */
  public Adoption(
      Path clusterFile, Collection<String> lostNodeIds, @Nullable Path reportDirectory) {
    this.clusterFile = clusterFile;
    this.config = ClusterConfig.load(clusterFile);
    List<NodeConfig> lostNodes = lostNodeIds.stream().map(config::getNode).toList();
    this.nodeIds =
        config.nodes().stream()
            .filter(node -> node.hasRole(Role.LAYOUT) || node.hasRole(Role.STORAGE))
            .filter(node -> !lostNodes.contains(node))
            .map(NodeConfig::id)
            .toList();
    this.reportFiles = reportDirectory == null ? null : new ReportFiles(reportDirectory);
  }

  /** Returns whether a node would refuse its directory for lack of an id. Takes no lock. */
  public boolean isNeeded() {
    return nodeIds.stream().anyMatch(this::needsAdoption);
  }

  /** Adopts the directories of {@code requestedIds} or, if that is empty, all on this host. */
  public Result adoptDirectories(List<String> requestedIds) throws IOException {
    List<String> selectedIds = selectNodes(requestedIds);
    Map<String, Long> logIdsByNodeId = new TreeMap<>();
    for (String nodeId : selectedIds) {
      lockDirectory(nodeId);
      logIdsByNodeId.put(nodeId, readLogId(nodeId));
    }
    boolean isNeeded = logIdsByNodeId.containsValue(LogIds.LEGACY);
    Map<String, DirectoryReport> reports = new TreeMap<>();
    for (String nodeId : isNeeded || reportFiles != null ? selectedIds : List.<String>of()) {
      reports.put(nodeId, createReport(nodeId));
    }
    if (!isNeeded) {
      return new Result(findCommonLogId(logIdsByNodeId), List.of(), List.of());
    }
    List<DirectoryReport> adopted =
        reports.values().stream().filter(DirectoryReport::needsAdoption).toList();
    List<String> missingIds = addOtherReports(reports);
    if (!missingIds.isEmpty()) {
      return new Result(LogIds.NONE, List.of(), missingIds);
    }
    var plan = new AdoptionPlan(List.copyOf(reports.values()));
    for (DirectoryReport report : adopted) {
      plan.adoptDirectory(openDirectory(report.owner().nodeId()), report);
    }
    return new Result(
        plan.getLogId(),
        adopted.stream().map(report -> report.owner().nodeId()).toList(),
        List.of());
  }

  @Override
  public void close() throws IOException {
    for (FileDisk lock : locksByNodeId.values()) {
      lock.close();
    }
  }

  private List<String> selectNodes(List<String> requestedIds) throws IOException {
    for (String nodeId : requestedIds) {
      if (!Files.isDirectory(getPath(nodeId)) && nodeIds.contains(nodeId)) {
        throw new IOException(
            "node=%s has no dataDirectory=%s on this host".formatted(nodeId, getPath(nodeId)));
      }
    }
    List<String> selectedIds = new ArrayList<>();
    for (String nodeId : nodeIds) {
      if (requestedIds.isEmpty() ? hasDirectory(nodeId) : requestedIds.contains(nodeId)) {
        selectedIds.add(nodeId);
      }
    }
    return selectedIds;
  }

  /**
   * Adds the nodes that were not selected, and returns those that are missing. On one host no other
   * run can choose another id, so as many nodes as the cluster tolerates count as lost.
   */
  private List<String> addOtherReports(Map<String, DirectoryReport> reports) throws IOException {
    List<String> otherIds = nodeIds.stream().filter(id -> !reports.containsKey(id)).toList();
    for (String nodeId : otherIds) {
      if (hasDirectory(nodeId)) {
        lockDirectory(nodeId);
        if (!isLossTolerated(otherIds) || !needsAdoption(nodeId)) {
          reports.put(nodeId, createReport(nodeId));
        }
      } else if (reportFiles != null) {
        reportFiles.readReport(getOwner(nodeId)).ifPresent(report -> reports.put(nodeId, report));
      }
    }
    List<String> missingIds = otherIds.stream().filter(id -> !reports.containsKey(id)).toList();
    return isLossTolerated(missingIds) ? List.of() : missingIds;
  }

  private boolean isOnlyHost() {
    return config.usesOneHost() && reportFiles == null;
  }

  private boolean isLossTolerated(List<String> lostIds) {
    return isOnlyHost()
        && Stream.of(Role.LAYOUT, Role.STORAGE)
            .allMatch(role ->
                lostIds.stream().filter(id -> config.getNode(id).hasRole(role)).count()
                    <= config.tolerance());
  }

  private static long findCommonLogId(Map<String, Long> logIdsByNodeId) {
    logIdsByNodeId.values().removeIf(logId -> logId == LogIds.NONE);
    if (Set.copyOf(logIdsByNodeId.values()).size() > 1) {
      throw new IncompatibleDiskException(
          "the data directories have different logIds=%s; replace those from before the cluster was created anew by empty ones"
              .formatted(logIdsByNodeId));
    }
    return logIdsByNodeId.values().stream().findFirst().orElse(LogIds.NONE);
  }

  private DirectoryReport createReport(String nodeId) throws IOException {
    DirectoryReport report =
        runTask(nodeId, directory -> DirectoryReport.readDirectory(directory, getOwner(nodeId)));
    if (reportFiles != null) {
      reportFiles.writeReport(report);
    }
    return report;
  }

  private boolean needsAdoption(String nodeId) {
    try {
      return readLogId(nodeId) == LogIds.LEGACY;
    } catch (IOException _) {
      // Whoever uses the directory next reports the error.
      return false;
    }
  }

  private long readLogId(String nodeId) throws IOException {
    return runTask(nodeId, new OwnerFile(getOwner(nodeId))::read).logId();
  }

  /** Names the directory in the errors that name only a file in it. */
  private <T> T runTask(String nodeId, Disk.Task<T> task) throws IOException {
    try {
      return task.run(openDirectory(nodeId));
    } catch (FileSystemException e) {
      throw e;
    } catch (IOException | IncompatibleDiskException e) {
      throw new IOException("dataDirectory=" + getPath(nodeId) + ": " + e.getMessage(), e);
    }
  }

  /**
   * Nodes on different hosts can have the same path, and a host can have an unused directory at the
   * path of another host's node. The files then say whose directory it is.
   */
  private boolean hasDirectory(String nodeId) throws IOException {
    Path path = getPath(nodeId);
    if (Files.notExists(path)) {
      return false;
    }
    boolean isPathUnique =
        config.nodes().stream().filter(node -> getPath(node.id()).equals(path)).count() == 1;
    if (isPathUnique && (isOnlyHost() || FileDisk.hasBeenUsed(path))) {
      return true;
    }
    try {
      return new OwnerFile(getOwner(nodeId)).read(openDirectory(nodeId)).logId() != LogIds.NONE;
    } catch (IncompatibleDiskException _) {
      return false;
    }
  }

  private void lockDirectory(String nodeId) throws IOException {
    Path path = getPath(nodeId);
    if (new UnixSystem().getUid() == 0 && !Files.getAttribute(path, "unix:uid").equals(0)) {
      throw new IOException(
          "run the command as user=%s, who owns dataDirectory=%s: the node could not open files of root"
              .formatted(Files.getOwner(path), path));
    }
    // No task is submitted: the disk only holds the lock.
    locksByNodeId.put(nodeId, new FileDisk(path, Runnable::run, _ -> {}));
  }

  private Directory openDirectory(String nodeId) {
    return new FileDirectory(getPath(nodeId));
  }

  private Path getPath(String nodeId) {
    return config.getNode(nodeId).resolveDataDirectory(clusterFile);
  }

  private DiskOwner getOwner(String nodeId) {
    return new DiskOwner(config.clusterId(), nodeId);
  }
}
