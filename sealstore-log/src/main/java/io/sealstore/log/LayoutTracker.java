package io.sealstore.log;

import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.LayoutMessage.NewLayout;
import io.sealstore.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The newest decided layout that a node knows, shared by its roles. */
public final class LayoutTracker {
  private static final long MAX_DEFERRED_BYTES = 32 << 20;
  private static final int DEFERRED_TASK_BYTES = 1024;

  private final Environment environment;
  private final List<Consumer<Layout>> listeners = new ArrayList<>();
  private List<Runnable> deferredTasks = new ArrayList<>();
  private long deferredBytes;
  private Layout layout = Layout.NONE;

  public LayoutTracker(Environment environment) {
    this.environment = environment;
    environment.addMessageHandler(NewLayout.class, (_, message) -> adoptLayout(message.layout()));
    environment.getMetrics().setGauge("epoch", "Newest known epoch", () -> layout.epoch());
    environment
        .getMetrics()
        .setGauge(
            "highest_version",
            "Highest cluster version that this release supports",
            () -> environment.getVersions().highest());
  }

  public Layout getLayout() {
    return layout;
  }

  /** Calls {@code listener} with each newer layout. Epochs may be skipped. */
  public void addListener(Consumer<Layout> listener) {
    listeners.add(listener);
  }

  /**
   * Adopts the decided layout {@code candidate} if it is a newer one of the same log. The first
   * also sets the log id of a process that has none.
   *
   * @throws IncompatibleDiskException if this process does not support its cluster version
   */
  public void adoptLayout(Layout candidate) {
    if (candidate.epoch() <= layout.epoch()
        || LogIds.areConflicting(candidate.logId(), environment.getLogId())) {
      return;
    }
    Optional<String> refusal = candidate.findVersionRefusal(environment.getVersions());
    if (refusal.isPresent()) {
      throw new IncompatibleDiskException(refusal.get());
    }
    if (environment.getLogId() == LogIds.NONE) {
      environment.setLogId(candidate.logId());
    }
    layout = candidate;
    for (int index = 0; index < listeners.size(); index++) {
      listeners.get(index).accept(candidate);
    }
    List<Runnable> tasks = deferredTasks;
    deferredTasks = new ArrayList<>();
    deferredBytes = 0;
    tasks.forEach(Runnable::run);
  }

  /**
   * Runs {@code task} after the next layout arrives. A new layout reaches the nodes at different
   * times, and dropping the first messages of its epoch would add a timeout to every failover. If
   * too much is deferred, the task is dropped like a lost message.
   */
  public void deferUntilNextLayout(int payloadBytes, Runnable task) {
    if (deferredBytes < MAX_DEFERRED_BYTES) {
      deferredBytes += DEFERRED_TASK_BYTES + payloadBytes;
      deferredTasks.add(task);
    }
  }
}
