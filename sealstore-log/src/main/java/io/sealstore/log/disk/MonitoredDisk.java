package io.sealstore.log.disk;

import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Notices a disk that hangs or is slow, which heartbeats do not show because the event loop sends
 * them.
 */
public final class MonitoredDisk implements Disk {
  /** Acknowledgements, seals and votes wait for these, whose tasks are all short. */
  private static final List<Queue> MONITORED_QUEUES =
      List.of(Queue.LOG, Queue.LAYOUT, Queue.STORAGE_STATE);

  /** Tasks without an fsync are fast on any disk, so a slow task outweighs this many. */
  private static final int SLOW_TASK_SCORE = 4;

  private static final int SLOW_DISK_SCORE = 5 * SLOW_TASK_SCORE;

  private static final String PROBE_FILE_NAME = "probe" + StateFile.TEMPORARY_SUFFIX;

  private static final class Backlog {
    int taskCount;

    /** When the running task started. */
    long startNanos;
  }

  private final Environment environment;
  private final Disk disk;
  private final Map<Queue, Backlog> backlogs = new EnumMap<>(Queue.class);
  private int slownessScore;
  private long completionNanos;

  public MonitoredDisk(Environment environment, Disk disk) {
    this.environment = environment;
    this.disk = disk;
    MONITORED_QUEUES.forEach(queue -> backlogs.put(queue, new Backlog()));
  }

  /** Returns whether one task has been running for so long that the delay is not transient. */
  public boolean isStalled() {
    return hasTaskOlderThan(Timing.SETTLING_TIME_NANOS);
  }

  /** Returns whether one task has been running for long enough to explain a stall of commits. */
  public boolean isBusy() {
    return hasTaskOlderThan(DetectionTiming.HEARTBEAT_INTERVAL_NANOS);
  }

  private boolean hasTaskOlderThan(long ageNanos) {
    long nowNanos = environment.getNanoTime();
    return backlogs.values().stream()
        .anyMatch(backlog -> backlog.taskCount > 0 && nowNanos - backlog.startNanos >= ageNanos);
  }

  /** Returns whether many recent tasks have taken longer than a replica may lag. */
  public boolean isSlow() {
    return slownessScore >= SLOW_DISK_SCORE;
  }

  /** Returns whether the disk is slow, and has completed the last periodic write or a later one. */
  public boolean isSlowButWorking() {
    return isSlow()
        && environment.getNanoTime() - completionNanos < StateFile.REWRITE_INTERVAL_NANOS * 3 / 2;
  }

  @Override
  public <T> void submit(Queue queue, Task<T> task, Consumer<T> onCompletion) {
    Backlog backlog = backlogs.get(queue);
    if (backlog == null) {
      disk.submit(queue, task, onCompletion);
      return;
    }
    if (backlog.taskCount++ == 0) {
      backlog.startNanos = environment.getNanoTime();
    }
    disk.submit(
        queue,
        task,
        result -> {
          recordTask(backlog.startNanos);
          backlog.taskCount--;
          backlog.startNanos = environment.getNanoTime();
          onCompletion.accept(result);
        });
  }

  /** Times one synced write. Nothing waits for it, so it never makes the disk count as stalled. */
  public void probeLatency(Runnable onCompletion) {
    long startNanos = environment.getNanoTime();
    disk.submit(
        Queue.BACKGROUND,
        MonitoredDisk::tryWriteProbe,
        isWritten -> {
          if (isWritten) {
            recordTask(startNanos);
          }
          onCompletion.run();
        });
  }

  private static boolean tryWriteProbe(Directory directory) throws IOException {
    try (DiskFile file = directory.openFile(PROBE_FILE_NAME)) {
      file.write(ByteBuffer.allocate(1), 0);
      file.sync();
      return true;
    } catch (OutOfSpaceException _) {
      return false;
    } finally {
      directory.deleteFile(PROBE_FILE_NAME);
    }
  }

  private void recordTask(long startNanos) {
    completionNanos = environment.getNanoTime();
    boolean wasSlow = completionNanos - startNanos > Timing.MAX_LAG_NANOS;
    slownessScore =
        Math.clamp(
            slownessScore + (wasSlow ? SLOW_TASK_SCORE : -1L),
            0,
            SLOW_DISK_SCORE + SLOW_TASK_SCORE);
  }
}
