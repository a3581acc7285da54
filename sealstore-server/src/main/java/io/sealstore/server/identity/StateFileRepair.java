package io.sealstore.server.identity;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.UnreadableFileException;
import io.sealstore.log.layout.cluster.ClusterView;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.LayoutMessage.LayoutQuery;
import io.sealstore.protocol.message.LayoutMessage.LayoutReport;
import io.sealstore.protocol.message.LayoutMessage.StartRecordQuery;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats the task that loads a role's files while one that it needs is unreadable. The error can
 * be transient and affect other nodes too, so the file is given up only once other nodes have shown
 * that the cluster can do without it (rule 4). The disk then counts as an old one.
 *
 * <p>A node reports only while its own file is loaded, and counts only reports from after its first
 * failed read.
 */
final class StateFileRepair implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(StateFileRepair.class);

  private final Environment environment;
  private final NodeContext context;
  private final ClusterView cluster;
  private final Disk disk;

  /** The queue of the role's state file. The tasks of other queues pass unchanged. */
  private final Queue stateQueue;

  private StartRecordReports serverReports = new StartRecordReports();
  private StartRecordReports replicaReports = new StartRecordReports();
  private long serverRequestId;
  private long replicaRequestId;

  StateFileRepair(NodeContext context, Disk disk, Queue stateQueue) {
    this.context = context;
    this.environment = context.environment();
    this.cluster = new ClusterView(context);
    this.disk = disk;
    this.stateQueue = stateQueue;
    environment.addMessageHandler(LayoutReport.class, (_, report) -> handleReport(report));
  }

  @Override
  public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompletion) {
    if (queue != stateQueue) {
      disk.submit(queue, task, onCompletion);
      return;
    }
    disk.<Runnable>submit(
        queue,
        directory -> {
          try {
            T result = task.run(directory);
            return () -> onCompletion.accept(result);
          } catch (UnreadableFileException e) {
            return () -> handleReadError(e, () -> submit(queue, task, onCompletion));
          }
        },
        Runnable::run);
  }

  private void handleReadError(UnreadableFileException error, Runnable retry) {
    Layout layout = context.layouts().getLayout();
    if (layout.isBootstrapped() && isFileDispensable(layout)) {
      LOG.warn("Giving up an unreadable file; the disk will be repaired from other nodes", error);
      disk.submit(
          stateQueue,
          directory -> {
            error.discardContents(directory);
            return error;
          },
          _ -> retry.run());
    } else {
      LOG.error("Waiting for the file, or for the other members: {}", error.getMessage());
      sendQueries(layout);
      environment.schedule(Timing.LOSS_TIMEOUT_NANOS, retry);
    }
  }

  private void sendQueries(Layout layout) {
    serverRequestId = environment.createRequestId();
    replicaRequestId = environment.createRequestId();
    serverReports = new StartRecordReports();
    replicaReports = new StartRecordReports();
    sendToRole(Role.LAYOUT, new LayoutQuery(serverRequestId, layout.epoch()));
    if (stateQueue != Queue.LAYOUT) {
      sendToRole(Role.STORAGE, new StartRecordQuery(replicaRequestId, layout.epoch()));
    }
  }

  private void sendToRole(Role role, Message query) {
    cluster.getTopology().getNodeIds(role).forEach(id -> environment.getPeer(id).send(query));
  }

  /**
   * The file may be what would show that {@code layout} is stale. So that layout must run, or else
   * wait for this member while either the layout nodes or all other nodes of the role know no later
   * one.
   */
  private boolean isFileDispensable(Layout layout) {
    boolean isServer = stateQueue == Queue.LAYOUT;
    List<Group> groups = isServer ? List.of(layout.layoutServers()) : layout.stripes();
    StartRecordReports reports = isServer ? serverReports : replicaReports;
    String selfId = environment.getSelf().nodeId();
    boolean isOnlySilentNode =
        cluster.getTopology().getNodeIds(isServer ? Role.LAYOUT : Role.STORAGE).stream()
            .allMatch(id -> id.equals(selfId) || reports.hasReport(id));
    boolean isAwaitedMember =
        groups.stream().anyMatch(group -> group.hasNode(selfId))
            && (isOnlySilentNode || isConfirmedByLayoutNodes(layout));
    // Each member of a shrunken stripe has every write, so a seal needs fewer of them (rule 4).
    if (isAwaitedMember && !isServer) {
      return reports.confirmsGroups(groups, layout.tolerance());
    }
    return groups.stream()
        .map(isAwaitedMember ? reports::listConfirmingNodeIds : reports::listNamedNodeIds)
        .allMatch(nodeIds -> nodeIds.size() > layout.tolerance());
  }

  /** Rule 3, with each silent layout server counted as one with an empty disk. */
  private boolean isConfirmedByLayoutNodes(Layout layout) {
    Group servers = layout.layoutServers();
    int confirmingCount = serverReports.listConfirmingNodeIds(servers).size();
    cluster.setUnconfirmedServerCountSource(() -> servers.members().size() - confirmingCount);
    return confirmingCount >= layout.getQuorumSize()
        && cluster.listAwaitedSpareIds(serverReports::findReporter).isEmpty();
  }

  private void handleReport(LayoutReport report) {
    if (report.requestId() == serverRequestId) {
      serverReports.addReport(report);
    } else if (report.requestId() == replicaRequestId) {
      replicaReports.addReport(report);
    }
  }
}
