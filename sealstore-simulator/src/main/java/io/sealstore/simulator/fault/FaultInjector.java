package io.sealstore.simulator.fault;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.AdvanceRequest;
import io.sealstore.protocol.message.AdminMessage.CheckpointRequest;
import io.sealstore.protocol.message.AdminMessage.DrainRequest;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.message.LayoutMessage;
import io.sealstore.protocol.message.LogMessage;
import io.sealstore.protocol.message.Message;
import io.sealstore.simulator.SimulatedCluster;
import io.sealstore.simulator.SimulatedNode;
import io.sealstore.simulator.disk.SimulatedDirectory;
import io.sealstore.simulator.runtime.Host;
import io.sealstore.simulator.runtime.SimulatedProcess;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.runtime.Transmission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts overlapping faults at random times and at the steps of reconfigurations and trims. */
public final class FaultInjector {
  /** The oracles keep each offset of a gap. */
  private static final long MAX_GAP_OFFSETS = 5000;

  /** The faults that also apply to a client's host. */
  private static final Set<FaultKind> HOST_FAULTS =
      EnumSet.range(FaultKind.PAUSE, FaultKind.HELD_MESSAGES);

  private static final Set<FaultKind> DISK_FAULTS =
      EnumSet.range(FaultKind.SLOW_DISK, FaultKind.FOREIGN_DISK);

  /** Beyond the tolerance only lost disks are detectable, not rolled back or damaged ones. */
  private static final Set<FaultKind> UNDETECTABLE_LOSSES =
      EnumSet.of(
          FaultKind.FAILED_FSYNC,
          FaultKind.BIT_FLIP,
          FaultKind.UNREADABLE_SECTOR,
          FaultKind.TRUNCATED_FILE,
          FaultKind.DELETED_FILE,
          FaultKind.OLD_DISK);

  /** Sending one of these can trigger a fault at that moment. */
  private static final List<Class<? extends Message>> TRIGGER_TYPES =
      List.of(
          LayoutMessage.Promise.class,
          LayoutMessage.Seal.class,
          LayoutMessage.Sealed.class,
          LayoutMessage.CopyEntry.class,
          LayoutMessage.Accept.class,
          LayoutMessage.Accepted.class,
          LayoutMessage.NewLayout.class,
          LogMessage.WriteMarkers.class,
          FileMessage.FileStored.class,
          LogMessage.Trim.class,
          LogMessage.Anchor.class);

  /** Long enough for the other side of a partition to commit in a new epoch. */
  private static final long FAILOVER_MILLIS = 1000;

  /** The share of runs in which some clocks are wrong for as long as the faults last. */
  private static final double LASTING_CLOCK_ERROR_RATE = 0.2;

  private static final long BACKUP_INTERVAL_NANOS = MILLISECONDS.toNanos(300);

  private final SimulatedCluster cluster;
  private final Simulation simulation;
  private final NetworkFaults networkFaults;
  private final BarrierFaults barrierFaults;
  private final DiskFaults diskFaults;

  private final ClockFaults clockFaults;
  private final List<FaultKind> kinds = new ArrayList<>();
  private final List<Runnable> pendingRepairs = new ArrayList<>();
  private final long meanGapNanos;
  private final long maxDurationMillis;
  private final double triggerRate;
  private boolean isRunning = true;

  private FaultInjector(SimulatedCluster cluster, boolean exceedsTolerance) {
    this.cluster = cluster;
    this.simulation = cluster.getSimulation();
    this.networkFaults = new NetworkFaults(simulation, cluster.getNetwork());
    this.barrierFaults = new BarrierFaults(cluster, networkFaults);
    this.diskFaults = new DiskFaults(cluster, exceedsTolerance);

    this.clockFaults = new ClockFaults(cluster);
    this.meanGapNanos = MILLISECONDS.toNanos(simulation.drawLogUniform(80, 700));
    this.maxDurationMillis = simulation.drawElement(List.of(200, 800, 2500));
    this.triggerRate = simulation.drawElement(List.of(0.0, 0.02, 0.05, 0.15));
    double kindRate = simulation.drawElement(List.of(0.1, 0.25, 0.5, 1.0));
    kinds.add(
        simulation.drawElement(List.of(FaultKind.KILL, FaultKind.PAUSE, FaultKind.ISOLATION)));
    Arrays.stream(FaultKind.values())
        .filter(_ -> simulation.drawBoolean(kindRate))
        .forEach(kinds::add);
    if (exceedsTolerance) {
      kinds.removeAll(UNDETECTABLE_LOSSES);
      kinds.addAll(Collections.nCopies(kinds.size(), FaultKind.EMPTY_DISK));
    }
  }

  /** If {@code exceedsTolerance}, more than f disks of a group can be lost. */
  public static FaultInjector startFaults(SimulatedCluster cluster, boolean exceedsTolerance) {
    var injector = new FaultInjector(cluster, exceedsTolerance);
    injector.pendingRepairs.add(injector.networkFaults.startMessageFaults());
    if (cluster.getSimulation().drawBoolean(LASTING_CLOCK_ERROR_RATE)) {
      cluster.getSimulation().countPath("fault_lasting_clock_error", 1);
      injector.pendingRepairs.add(injector.clockFaults.jumpClocks());
    }
    cluster.getNetwork().observeSends(injector::triggerFault);
    injector.scheduleFault();
    injector.takeBackups();
    return injector;
  }

  /** Ends every fault and starts every node. Lost and damaged data stays so. */
  public void stopFaults() {
    simulation.writeTrace("faults end");
    isRunning = false;
    pendingRepairs.forEach(Runnable::run);
    pendingRepairs.clear();
    cluster.getNodes().forEach(SimulatedNode::start);
  }

  private void scheduleFault() {
    simulation.schedule(
        simulation.getRandom().nextLong(2 * meanGapNanos),
        () -> {
          if (isRunning) {
            injectFault(drawTargetId());
            scheduleFault();
          }
        });
  }

  private void takeBackups() {
    if (isRunning && kinds.contains(FaultKind.OLD_DISK)) {
      cluster.getNodes().stream()
          .filter(_ -> simulation.drawBoolean(0.3))
          .forEach(diskFaults::takeBackup);
      simulation.schedule(BACKUP_INTERVAL_NANOS, this::takeBackups);
    }
  }

  private String drawTargetId() {
    if (cluster.getLayout().isBootstrapped() && simulation.drawBoolean(0.25)) {
      return cluster.getSequencer().getId();
    }
    return simulation.drawElement(cluster.getNetwork().getHostIds());
  }

  private void triggerFault(Transmission sent) {
    if (isRunning
        && TRIGGER_TYPES.contains(sent.message().getClass())
        && simulation.drawBoolean(triggerRate / (1 + pendingRepairs.size()))) {
      String hostId = simulation.drawBoolean(0.5) ? sent.senderId() : sent.receiverId();
      long stepNanos =
          3 * cluster.getSpec().networkLatencyNanos() + cluster.getSpec().diskLatencyNanos();
      simulation.schedule(
          simulation.getRandom().nextLong(stepNanos),
          () -> {
            if (isRunning && injectFault(hostId)) {
              simulation.countPath(
                  "fault_aimed_at_" + sent.message().getClass().getSimpleName(), 1);
            }
          });
    }
  }

  private boolean injectFault(String hostId) {
    diskFaults.releaseRepairedNodes();
    FaultKind kind = simulation.drawElement(kinds);
    Runnable repair =
        HOST_FAULTS.contains(kind)
            ? startHostFault(kind, cluster.getNetwork().getHost(hostId))
            : startNodeFault(kind, selectNode(kind, hostId));
    if (repair == null) {
      return false;
    }
    long durationMillis =
        kind == FaultKind.SEQUENCER_SPLIT
                || kind == FaultKind.FULL_MEMORY
                || kind == FaultKind.WALL_CLOCK_SUCCESSION
            ? FAILOVER_MILLIS
            : simulation.drawLogUniform(maxDurationMillis / 50, maxDurationMillis);
    simulation.writeTrace(
        "fault " + kind + " near " + hostId + " durationMillis=" + durationMillis);
    simulation.countPath("fault_" + kind.name().toLowerCase(Locale.ROOT), 1);
    pendingRepairs.add(repair);
    simulation.schedule(
        MILLISECONDS.toNanos(durationMillis),
        () -> {
          if (pendingRepairs.remove(repair)) {
            repair.run();
          }
        });
    return true;
  }

  /** Returns the node {@code hostId} if it can have the fault, and otherwise any that can. */
  private SimulatedNode selectNode(FaultKind kind, String hostId) {
    List<SimulatedNode> candidates =
        cluster.getNodes().stream()
            .filter(node -> !DISK_FAULTS.contains(kind) || DiskFaults.hasDisk(node))
            .toList();
    return candidates.stream()
        .filter(node -> node.getId().equals(hostId))
        .findFirst()
        .orElseGet(
            () -> simulation.drawElement(candidates.isEmpty() ? cluster.getNodes() : candidates));
  }

  private Runnable startHostFault(FaultKind kind, Host host) {
    return switch (kind) {
      case PAUSE -> {
        applyToProcess(host, SimulatedProcess::pause);
        yield () -> applyToProcess(host, SimulatedProcess::resume);
      }
      case SUSPENSION -> {
        applyToProcess(host, SimulatedProcess::suspend);
        yield () -> applyToProcess(host, SimulatedProcess::resume);
      }
      case CLOCK_JUMP ->
          applyToProcess(
              host,
              process ->
                  process.advanceClock(
                      MILLISECONDS.toNanos(simulation.drawLogUniform(10, 100_000))));
      case WALL_CLOCK_JUMP -> clockFaults.jumpClocks();
      case WALL_CLOCK_JUMP_OF_ALL -> clockFaults.jumpAllStorageClocks();
      case WALL_CLOCK_SUCCESSION -> {
        String gatewayId = simulation.drawElement(cluster.getNodes(Role.GATEWAY)).getId();
        yield barrierFaults.startReads(gatewayId, clockFaults.jumpClocksInSuccession(gatewayId));
      }
      case WALL_CLOCK_SUSPENSION -> clockFaults.suspendHosts();
      case CONNECTION_RESET -> applyToProcess(host, SimulatedProcess::resetConnections);
      case ISOLATION -> networkFaults.isolateHost(host.getId());
      case SPLIT -> networkFaults.splitNetwork();
      case SEQUENCER_SPLIT -> barrierFaults.splitOffSequencer();
      case DELAYED_BARRIER -> barrierFaults.delayBarriers();
      case ONE_WAY_PARTITION -> networkFaults.cutOneWay(host.getId());
      case PARTIAL_PARTITION -> networkFaults.cutPartially(host.getId());
      case FLAPPING -> networkFaults.startFlapping(host.getId());
      case CONGESTION -> networkFaults.congestHost(host);
      case HELD_MESSAGES -> networkFaults.holdMessages(host.getId());
      default -> throw new IllegalArgumentException("kind=" + kind + " needs a node");
    };
  }

  private @Nullable Runnable startNodeFault(FaultKind kind, SimulatedNode node) {
    if (DISK_FAULTS.contains(kind) && !DiskFaults.hasDisk(node)) {
      return null;
    }
    simulation.writeTrace("try " + kind + " on " + node.getId());
    return switch (kind) {
      case KILL -> stopNodes(List.of(node), SimulatedNode::kill);
      case POWER_LOSS -> stopNodes(List.of(node), SimulatedNode::losePower);
      case POWER_LOSS_OF_ALL -> stopNodes(cluster.getNodes(), SimulatedNode::losePower);

      case SLOW_DISK -> diskFaults.slowDisk(node);
      case FULL_DISK -> diskFaults.fillDisk(node);
      case CRASH_IN_DISK_TASK -> diskFaults.crashInTask(node);
      case FAILED_FSYNC -> diskFaults.failSync(node);
      case BIT_FLIP -> diskFaults.damageFiles(node, SimulatedDirectory::flipBit);
      case UNREADABLE_SECTOR -> diskFaults.makeSectorsUnreadable(node);
      case TRUNCATED_FILE -> diskFaults.damageFiles(node, SimulatedDirectory::truncateFile);
      case DELETED_FILE -> diskFaults.damageFiles(node, SimulatedDirectory::removeFile);
      case EMPTY_DISK -> diskFaults.emptyDisk(node);
      case OLD_DISK -> diskFaults.restoreBackup(node);
      case FOREIGN_DISK -> diskFaults.mountForeignDisk(node);
      case FULL_MEMORY -> limitMemory(simulation.drawElement(cluster.getNodes(Role.READER)));
      case RESTART_OF_READERS -> restartReaders();
      case DRAIN -> drainNode(node);
      case ADVANCE -> advanceOffsets();
      case CHECKPOINT -> {
        String readerId = simulation.drawElement(cluster.getNodes(Role.READER)).getId();
        cluster.getOperator().sendRequest(readerId, CheckpointRequest::new);
        yield () -> {};
      }
      default -> throw new IllegalArgumentException("kind=" + kind + " needs a host");
    };
  }

  private static Runnable applyToProcess(Host host, Consumer<SimulatedProcess> action) {
    SimulatedProcess process = host.findProcess();
    if (process != null) {
      action.accept(process);
    }
    return () -> {};
  }

  private static Runnable stopNodes(List<SimulatedNode> nodes, Consumer<SimulatedNode> stop) {
    nodes.forEach(stop);
    return () -> nodes.forEach(SimulatedNode::start);
  }

  /** A limit near the current use is crossed in both directions. */
  private Runnable limitMemory(SimulatedNode reader) {
    long usedBytes = reader.getMetric("reader_used_bytes");
    reader.restartWithMemoryLimit(1 + usedBytes * simulation.getRandom().nextInt(20, 120) / 100);
    return () -> reader.restartWithMemoryLimit(Long.MAX_VALUE);
  }

  /** Slows the reads of files, so that reads and commits meet states that are still loading. */
  private Runnable restartReaders() {
    for (SimulatedNode reader : cluster.getNodes(Role.READER)) {
      if (simulation.drawBoolean(0.5)) {
        reader.losePower();
      } else {
        reader.kill();
      }
      reader.start();
    }
    List<SimulatedNode> replicas = cluster.getNodes(Role.STORAGE);
    var delay = Duration.ofMillis(simulation.drawLogUniform(1, 300));
    replicas.forEach(replica -> replica.delayDiskQueue(Disk.Queue.FILE_READ, delay));
    return () ->
        replicas.forEach(replica -> replica.delayDiskQueue(Disk.Queue.FILE_READ, Duration.ZERO));
  }

  /** Only a sequencer is drained: a late request could exclude a node until its next restart. */
  private Runnable drainNode(SimulatedNode node) {
    for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
      cluster
          .getOperator()
          .sendRequest(
              server.getId(),
              id -> new DrainRequest(id, node.getId(), /* isSequencerOnly= */ true));
    }
    return () -> {};
  }

  private Runnable advanceOffsets() {
    long offset =
        cluster.getLogOracle().getEndOffset() + simulation.drawLogUniform(1, MAX_GAP_OFFSETS);
    for (SimulatedNode server : cluster.getNodes(Role.LAYOUT)) {
      cluster.getOperator().sendRequest(server.getId(), id -> new AdvanceRequest(id, offset));
    }
    return () -> {};
  }
}
