package io.sealstore.log;

import io.sealstore.log.disk.Directory;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.DiskOwner;
import io.sealstore.log.disk.StateFile;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.CleanStart;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.LongStream;

/**
 * Proves that a disk is current after a clean stop (rule 4). The roles reach their disk through
 * this class, so that the stop record is the last write of an incarnation, and its deletion the
 * first of the next.
 */
public final class StopRecorder implements Disk {
  private static final int MAX_INCARNATION_COUNT = 64;
  private static final int FORMAT_VERSION = 1;
  private static final String FILE_NAME = "stop";
  private static final Pattern ROLE_FILE_PATTERN = Pattern.compile("layout|storage\\..*|\\d+-.*");

  /** The file system rounds the record up to a block, and its name can need another. */
  private static final int MIN_FREE_BYTES = 8 << 10;

  /**
   * What a clean stop leaves on the disk.
   *
   * @param incarnations consecutive incarnations that all stopped cleanly, oldest first
   * @param fingerprint of the roles' files, which differs after any of them is changed or copied
   */
  public record StopRecord(long[] incarnations, long fingerprint) {}

  private enum State {
    READING,
    OPEN,
    CLOSED
  }

  private final NodeContext context;
  private final Environment environment;
  private final Disk disk;
  private final StateFile<StopRecord> file;

  private final List<Runnable> deferredCalls = new ArrayList<>();
  private State state = State.READING;
  private long[] predecessors = {};

  public StopRecorder(NodeContext context, Disk disk) {
    this.context = context;
    this.environment = context.environment();
    this.disk = disk;
    this.file = new StateFile<>(FILE_NAME, StopRecord.class, FORMAT_VERSION, DiskOwner.of(context));
    var node = context.getTopology().getNode(environment.getSelf().nodeId());
    if (node.hasRole(Role.LAYOUT) || node.hasRole(Role.STORAGE)) {
      disk.submit(Queue.LAYOUT, this::takeRecord, this::openDisk);
    } else {
      state = State.CLOSED;
    }
  }

  /** After {@link #recordStop} a task is dropped, as in a crash. */
  @Override
  public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompletion) {
    switch (state) {
      case READING -> deferredCalls.add(() -> submit(queue, task, onCompletion));
      case OPEN -> disk.submit(queue, task, onCompletion);
      case CLOSED -> {}
    }
  }

  /** Waits for the running tasks, writes the stop record and runs {@code onFinished}. */
  public void recordStop(Runnable onFinished) {
    switch (state) {
      case READING -> deferredCalls.add(() -> recordStop(onFinished));
      case OPEN -> {
        state = State.CLOSED;
        drainQueues(List.of(Queue.values()), () -> writeRecord(onFinished));
      }
      case CLOSED -> onFinished.run();
    }
  }

  private long[] takeRecord(Directory directory) throws IOException {
    StopRecord record = file.read(directory).orElse(null);
    if (record == null) {
      return new long[0];
    }
    directory.deleteFile(FILE_NAME);
    directory.sync();
    return record.fingerprint() == computeFingerprint(directory)
        ? record.incarnations()
        : new long[0];
  }

  private void openDisk(long[] incarnations) {
    predecessors = incarnations;
    state = State.OPEN;
    deferredCalls.forEach(Runnable::run);
    deferredCalls.clear();
    if (incarnations.length > 0) {
      // Until then a recovery waits for all members, which needs no assumption about snapshots.
      environment.schedule(
          Timing.SETTLING_TIME_NANOS,
          () -> environment.scheduleRepeatedly(Timing.RETRY_INTERVAL_NANOS, this::announceStart));
    }
  }

  private void announceStart() {
    Layout layout = context.layouts().getLayout();
    var message = new CleanStart(environment.getSelf(), predecessors);
    if (Arrays.stream(message.predecessors()).anyMatch(value -> isNamed(layout, value))) {
      for (String nodeId : context.getTopology().getNodeIds(Role.LAYOUT)) {
        environment.getPeer(nodeId).send(message);
      }
    }
  }

  private boolean isNamed(Layout layout, long incarnation) {
    var member = new Member(environment.getSelf().nodeId(), incarnation);
    return layout.layoutServers().isNamed(member) || layout.findStripeIndex(member) >= 0;
  }

  private void drainQueues(List<Queue> queues, Runnable onDrained) {
    if (queues.isEmpty()) {
      onDrained.run();
    } else {
      disk.submit(
          queues.getFirst(),
          _ -> queues.subList(1, queues.size()),
          remainingQueues -> drainQueues(remainingQueues, onDrained));
    }
  }

  private void writeRecord(Runnable onFinished) {

    long[] incarnations =
        LongStream.concat(
                Arrays.stream(predecessors), LongStream.of(environment.getSelf().incarnation()))
            .skip(predecessors.length < MAX_INCARNATION_COUNT ? 0 : 1)
            .toArray();
    disk.submit(
        Queue.LAYOUT,
        directory -> {
          if (directory.getFreeBytes() >= MIN_FREE_BYTES) {
            file.write(directory, new StopRecord(incarnations, computeFingerprint(directory)));
          }
          return onFinished;
        },
        Runnable::run);
  }

  private static long computeFingerprint(Directory directory) throws IOException {
    long fingerprint = 0;
    for (String name : directory.listFiles()) {
      if (ROLE_FILE_PATTERN.matcher(name).matches()) {
        fingerprint = 31 * (31 * fingerprint + name.hashCode()) + directory.getChangeStamp(name);
      }
    }
    return fingerprint;
  }
}
