package io.sealstore.server.identity;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.log.layout.paxos.AcceptorState;
import io.sealstore.log.storage.file.StoredState;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays the tasks of the roles until the {@link OwnerFile} has been checked and holds this
 * incarnation's log id. So nothing of a log is stored, or acknowledged, in a directory that does
 * not name that log.
 */
final class OwnedDisk implements Disk {
  private static final Logger LOG = LoggerFactory.getLogger(OwnedDisk.class);

  /** A task without a result. */
  private interface Step {
    void run(Directory directory) throws IOException;
  }

  private final NodeContext context;
  private final Environment environment;
  private final Disk disk;
  private final OwnerFile file;
  private final List<Runnable> delayedSubmissions = new ArrayList<>();
  private long storedLogId = LogIds.NONE;
  private boolean isLoaded;
  private boolean isChangingLog;
  private boolean isWriting;
  private boolean wasFull;
  private boolean wasEmpty;

  /**
   * Sets the log id of the environment to that of the directory, and then runs {@code onLoaded}.
   */
  OwnedDisk(NodeContext context, Disk disk, Runnable onLoaded) {
    this.context = context;
    this.environment = context.environment();
    this.disk = disk;
    this.file = new OwnerFile(DiskOwner.of(context));
    disk.submit(
        Queue.BACKGROUND,
        file::read,
        reading -> {
          finishLoading(reading);
          onLoaded.run();
        });
  }

  boolean isLoaded() {
    return isLoaded;
  }

  /** Returns whether the directory held nothing of any log when this incarnation started. */
  boolean wasEmpty() {
    return wasEmpty;
  }

  /**
   * Deletes the layout and the state, each behind the tasks that write it, binds the directory to
   * {@code newLogId}, and accepts no further task. It deletes no entry.
   */
  void changeLog(long newLogId, Runnable onChanged) {
    if (isChangingLog) {
      return;
    }
    isChangingLog = true;
    DiskOwner owner = DiskOwner.of(context);
    Runnable changeOwner =
        () -> runStep(Queue.READ, directory -> file.replaceLogId(directory, newLogId), onChanged);
    Runnable deleteLayout =
        () -> runStep(Queue.LAYOUT, AcceptorState.createFile(owner)::delete, changeOwner);
    Runnable deleteState =
        () -> runStep(Queue.STORAGE_STATE, StoredState.createFile(owner)::delete, deleteLayout);
    runStep(Queue.LOG, _ -> {}, deleteState);
  }

  @Override
  public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompletion) {
    if (isLoaded && !isChangingLog && storedLogId == environment.getLogId()) {
      disk.submit(queue, task, onCompletion);
    } else {
      delayedSubmissions.add(() -> disk.submit(queue, task, onCompletion));
      storeLogId();
    }
  }

  /** Makes the log id of the environment durable, and then submits the delayed tasks. */
  void storeLogId() {
    if (!isLoaded || isChangingLog || isWriting) {
      return;
    }
    long logId = environment.getLogId();
    if (logId == storedLogId) {
      delayedSubmissions.forEach(Runnable::run);
      delayedSubmissions.clear();
      return;
    }
    isWriting = true;
    writeFile(logId);
  }

  private void finishLoading(OwnerFile.Reading reading) {
    long logId = reading.logId();
    if (logId == LogIds.LEGACY) {
      throw new IncompatibleDiskException(
          "the data directory holds a log without an id: the cluster was created before version 0.3.0, or every copy of the id is lost."
              + " Stop all nodes and run 'sealstore upgrade adopt'. If the cluster is fully replicated without this node, you can instead start it with an empty data directory");
    }
    environment.setLogId(logId);
    wasEmpty = logId == LogIds.NONE;
    storedLogId = reading.copyCount() > 0 ? logId : LogIds.NONE;
    if (storedLogId == logId && reading.copyCount() < OwnerFile.getCopyCount(logId)) {
      // The node runs without this write, also on a full disk.
      runStep(Queue.READ, directory -> file.tryWrite(directory, logId), () -> {});
    }
    isLoaded = true;
    storeLogId();
  }

  /** Uses the queue that is idle before the first epoch, in which nothing is stored. */
  private void writeFile(long logId) {
    disk.submit(
        Queue.READ,
        directory -> file.tryWrite(directory, logId),
        isWritten -> {
          reportFullDisk(!isWritten);
          if (isWritten) {
            isWriting = false;
            storedLogId = logId;
            storeLogId();
          } else {
            environment.schedule(Timing.RETRY_INTERVAL_NANOS, () -> writeFile(logId));
          }
        });
  }

  private void runStep(Queue queue, Step step, Runnable onCompletion) {
    disk.submit(
        queue,
        directory -> {
          step.run(directory);
          return step;
        },
        _ -> onCompletion.run());
  }

  /** The roles cannot notice it, because their tasks wait. They measure again afterwards. */
  private void reportFullDisk(boolean isFull) {
    if (isFull && !wasFull) {
      LOG.error("The disk is full. This node stores nothing until it can write file=owner");
    }
    if (isFull || wasFull) {
      Topology.Node node = context.getTopology().getNode(environment.getSelf().nodeId());
      context.health().isLayoutDiskFull = isFull && node.hasRole(Role.LAYOUT);
      context.health().isDiskFull = isFull && node.hasRole(Role.STORAGE);
    }
    wasFull = isFull;
  }
}
