package io.sealstore.simulator;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.log.disk.IncompatibleDiskException;
import io.sealstore.log.disk.OutOfSpaceException;
import io.sealstore.log.storage.file.DamagedEntryException;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.codec.VersionRange;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.server.GracefulStop;
import io.sealstore.server.NodeRoles;
import io.sealstore.server.NodeSettings;
import io.sealstore.server.identity.AbandonedLog;
import io.sealstore.server.identity.FormerLogException;
import io.sealstore.simulator.disk.InjectedDiskFault;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.disk.SimulatedDisk;
import io.sealstore.simulator.runtime.Host;
import io.sealstore.simulator.runtime.Property;
import io.sealstore.simulator.runtime.SimulatedProcess;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.reader.ReaderSettings;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One configured node: the production roles on a simulated host and disk. */
public final class SimulatedNode {
  private static final long RESTART_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** A log that the cluster has abandoned, and this node's disk at that time. */
  private record FormerLog(long logId, SimulatedDirectory directory) {}

  private final Simulation simulation;
  private ClusterSpec spec;
  private final Host host;
  private final AbandonedLog abandonedLog = new AbandonedLog();
  private final Consumer<Layout> layoutObserver;
  private SimulatedDirectory directory;
  private @Nullable FormerLog formerLog;
  private VersionRange versions = VersionRange.SUPPORTED;

  /** The node's own disk while another one is mounted. */
  private @Nullable SimulatedDirectory unmountedDirectory;

  private boolean hasHadMemoryLimit;
  private boolean isDiskWithoutIdEmptied;
  private @Nullable Class<? extends Throwable> expectedFailureType;
  private LongSupplier diskDelayNanos;
  private @Nullable NodeContext context;
  private @Nullable SimulatedDisk disk;

  /** Changes with each start and stop, which cancels a pending automatic restart. */
  private long generation;

  SimulatedNode(
      Simulation simulation, ClusterSpec spec, Host host, Consumer<Layout> layoutObserver) {
    this.simulation = simulation;
    this.spec = spec;
    this.host = host;
    this.layoutObserver = layoutObserver;
    this.directory = new SimulatedDirectory(simulation);
    this.diskDelayNanos = createRandomDelay(simulation, spec.diskLatencyNanos());
  }

  public String getId() {
    return host.getId();
  }

  public boolean hasRole(Role role) {
    return spec.topology().getNode(getId()).hasRole(role);
  }

  public Host getHost() {
    return host;
  }

  public SimulatedDirectory getDirectory() {
    return directory;
  }

  /** Returns the running incarnation, if any. */
  public @Nullable Member findMember() {
    return context == null ? null : context.environment().getSelf();
  }

  public Health getHealth() {
    return context == null || hasFormerLog() ? Health.UNKNOWN : context.health().createSnapshot();
  }

  /** Makes the running incarnation measure that its event loop uses {@code percent} of a CPU. */
  public void setCpuUtilization(int percent) {
    requireNonNull(context).health().loopCpuNanos = () -> simulation.getNanoTime() / 100 * percent;
  }

  /** Returns whether the running incarnation belongs to the log that the cluster has abandoned. */
  public boolean hasFormerLog() {
    return context != null
        && formerLog != null
        && context.environment().getLogId() == formerLog.logId();
  }

  /** Returns a copy of the disk as it was when the cluster abandoned a log, if it has. */
  public Optional<SimulatedDirectory> copyFormerDirectory() {
    return Optional.ofNullable(formerLog).map(log -> log.directory().createCopy());
  }

  void abandonLog(long logId, boolean isPaused) {
    formerLog = new FormerLog(logId, directory.createCopy());
    if (isPaused) {
      pause();
    } else {
      replaceDirectory(new SimulatedDirectory(simulation));
    }
  }

  /** Returns the counter {@code name} of the running incarnation, or 0. */
  public long getCounter(String name) {
    return getMetric(name + "_total");
  }

  /** Returns the sample {@code name} of the running incarnation, or 0. */
  public long getMetric(String name) {
    if (context == null) {
      return 0;
    }
    return context.environment().getMetrics().collectSamples().stream()
        .filter(sample -> sample.name().equals(name))
        .findFirst()
        .map(Metrics.Sample::value)
        .orElse(0L);
  }

  /** Starts a new incarnation unless one is running. */
  public void start() {
    if (context != null) {
      return;
    }
    generation++;
    ReaderSettings reader = spec.settings().reader();
    hasHadMemoryLimit |=
        Math.min(reader.memoryLimitBytes(), reader.counterLimitBytes()) != Long.MAX_VALUE;
    SimulatedProcess process = host.startProcess(this::handleFailure);
    process.getEnvironment().setVersions(versions);
    var started = NodeContext.create(process.getEnvironment(), spec.topology());
    context = started;
    simulation.writeTrace("start " + started.environment().getSelf());
    started.layouts().addListener(layoutObserver);
    started
        .layouts()
        .addListener(layout -> recordMembership(layout, started.environment().getSelf()));
    var startedDisk = new SimulatedDisk(process, directory, () -> diskDelayNanos.getAsLong());
    disk = startedDisk;
    process.runEvent(() -> NodeRoles.start(started, startedDisk, spec.settings(), abandonedLog));
  }

  /** Installs another release, which the next incarnation runs. */
  public void setVersions(VersionRange newVersions) {
    versions = newVersions;
  }

  /** Ends the process like {@code SIGTERM}, once it has handed over its work. */
  public void stopGracefully() {
    NodeContext running = context;
    SimulatedProcess process = host.findProcess();
    long stoppedGeneration = generation;
    Runnable exit =
        () -> {
          if (generation == stoppedGeneration) {
            kill();
          }
        };
    if (running != null && process != null) {
      process.runEvent(() -> GracefulStop.startStop(running, () -> simulation.schedule(0, exit)));
    }
  }

  /** Kills the process, and starts one whose reader has the memory limit {@code limitBytes}. */
  public void restartWithMemoryLimit(long limitBytes) {
    kill();
    spec = spec.withSettings(spec.settings().withReaderMemoryLimit(limitBytes));
    start();
  }

  /** Restarts the process with another limit for the counters of its reader. */
  public void restartWithCounterLimit(long limitBytes) {
    kill();
    NodeSettings base = spec.settings();
    ReaderSettings reader = base.reader().withCounterLimit(limitBytes);
    spec =
        spec.withSettings(new NodeSettings(base.layout(), base.storage(), reader, base.gateway()));
    start();
  }

  /** Returns whether any incarnation had a memory limit. */
  public boolean hasHadMemoryLimit() {
    return hasHadMemoryLimit;
  }

  void reloadSpec(ClusterSpec newSpec) {
    spec = newSpec;
    NodeContext running = context;
    SimulatedProcess process = host.findProcess();
    if (running != null && process != null) {
      process.runEvent(() -> running.topologies().setTopology(newSpec.topology()));
    }
  }

  /** Ends the process like {@code SIGKILL}. Unsynced writes stay in the page cache. */
  public void kill() {
    simulation.writeTrace("kill " + getId());
    endIncarnation();
    host.killProcess();
  }

  /** Ends the process without closing its connections, and loses or tears unsynced writes. */
  public void losePower() {
    simulation.writeTrace("power loss " + getId());
    endIncarnation();
    host.powerOff();
    directory.losePower();
  }

  public void pause() {
    SimulatedProcess process = host.findProcess();
    if (process != null) {
      process.pause();
    }
  }

  public void resume() {
    SimulatedProcess process = host.findProcess();
    if (process != null) {
      process.resume();
    }
  }

  /** Lets an exception of {@code type} restart the node instead of failing the run. */
  public void expectFailure(Class<? extends Throwable> type) {
    expectedFailureType = type;
  }

  /** Lets the operator empty a disk that is refused for a read error and damaged owner files. */
  void allowEmptyingOfDiskWithoutId() {
    isDiskWithoutIdEmptied = true;
  }

  public void setDiskLatency(long latencyNanos) {
    diskDelayNanos = createRandomDelay(simulation, latencyNanos);
  }

  /** Unlike {@link #setDiskLatency}, it makes every disk task take exactly this long. */
  public void setDiskTaskDuration(Duration duration) {
    diskDelayNanos = () -> duration.toNanos() / 2;
  }

  /** Delays each later task of {@code queue} by {@code delay} more, until the incarnation ends. */
  public void delayDiskQueue(Disk.Queue queue, Duration delay) {
    if (disk != null) {
      disk.delayQueue(queue, delay.toNanos());
    }
  }

  private static LongSupplier createRandomDelay(Simulation simulation, long boundNanos) {
    return () -> simulation.getRandom().nextLong(boundNanos);
  }

  /** Kills the process and gives the next one {@code replacement}: an empty or an earlier disk. */
  public void replaceDirectory(SimulatedDirectory replacement) {
    kill();
    directory = replacement;
    unmountedDirectory = null;
  }

  /** Like {@link #replaceDirectory}, with another node's disk. Each start must refuse it. */
  public void mountForeignDirectory(SimulatedDirectory replacement) {
    SimulatedDirectory ownDirectory = getOwnDirectory();
    replaceDirectory(replacement);
    unmountedDirectory = ownDirectory;
  }

  public boolean hasForeignDirectory() {
    return unmountedDirectory != null;
  }

  SimulatedDirectory getOwnDirectory() {
    return unmountedDirectory == null ? directory : unmountedDirectory;
  }

  private void endIncarnation() {
    Health health = getHealth();
    if (hasForeignDirectory()
        && (health.storage().isStorageReady() || health.layout().storedEpoch() >= 0)) {
      simulation.reportFailure(
          Property.FOREIGN_DISK_REFUSAL.createViolation("node=" + getId() + " has opened it"));
    }
    if (disk != null) {
      disk.interruptTasks(simulation.getRandom());
    }
    generation++;
    context = null;
    disk = null;
  }

  /** Like the server, restarts after an exception unless the disk is incompatible. */
  private void handleFailure(Throwable failure) {
    simulation.writeTrace("exception " + getId() + " " + failure);
    if (failure instanceof IncompatibleDiskException && hasForeignDirectory()) {
      simulation.countPath("node_refused_foreign_disks", 1);
      kill();
    } else if (failure instanceof IncompatibleDiskException && hasFormerLog()) {
      // As the message asks the operator to.
      simulation.countPath("node_refused_former_disks", 1);
      replaceDirectory(new SimulatedDirectory(simulation));
      scheduleRestart();
    } else if (directory.isDamaged() && failure.toString().contains("the device has failed")) {
      // The files are so few and small that some unreadable sectors amount to that.
      simulation.countPath("node_replaced_failed_devices", 1);
      replaceDirectory(new SimulatedDirectory(simulation));
      scheduleRestart();
    } else if (failure instanceof FormerLogException && hasFormerLog()) {
      simulation.countPath("node_left_former_logs", 1);
      kill();
      scheduleRestart();
    } else if (failure.getCause() instanceof InjectedDiskFault
        || failure.getCause() instanceof OutOfSpaceException
        || failure.getClass().equals(expectedFailureType)
        || (failure instanceof DamagedEntryException && directory.isDamaged())) {
      if (context != null) {
        simulation.countPath("node_failed_incarnations", 1);
        kill();
        scheduleRestart();
      }
    } else if (isDiskWithoutIdEmptied
        && failure.toString().contains("a log without an id")
        && mayHideLogId()) {
      simulation.countPath("node_replaced_disks_without_id", 1);
      replaceDirectory(new SimulatedDirectory(simulation));
      scheduleRestart();
    } else {
      simulation.reportFailure(Property.NO_EXCEPTION.createViolation("node=" + getId(), failure));
    }
  }

  private void recordMembership(Layout layout, Member self) {
    if (layout.findStripeIndex(self) >= 0 || layout.layoutServers().isNamed(self)) {
      directory.markAsMember();
    }
  }

  /** Rule 15 refuses a directory with a read error unless a file names its log. */
  private boolean mayHideLogId() {
    return !directory.wasMember()
        && directory.hasUnreadableSector(_ -> true)
        && !directory.hasUndamagedFile("owner")
        && !directory.hasUndamagedFile("owner.copy");
  }

  private void scheduleRestart() {
    long failedGeneration = generation;
    simulation.schedule(
        RESTART_DELAY_NANOS,
        () -> {
          if (generation == failedGeneration) {
            start();
          }
        });
  }
}
