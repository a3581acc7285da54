package io.sealstore.checks.history;

import java.io.File;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Faults and procedures that last through later faults, or interrupt a node's reaction to one. */
final class OverlappingFaults {
  static final Set<String> FAULTS = Set.of("suspend", "interrupt", "drain", "upgrade", "downgrade");

  private final Nemesis nemesis;
  private final Cluster cluster;
  private final Random random;
  private Thread suspensionThread;
  private boolean isFinalizing;
  private boolean isFinalized;

  OverlappingFaults(Nemesis nemesis) {
    this.nemesis = nemesis;
    this.cluster = nemesis.cluster;
    this.random = nemesis.random;
  }

  void injectFault(String fault) throws Exception {
    Nemesis.hasReloadedReaders = true;
    switch (fault) {
      case "suspend" -> suspendNode();
      case "interrupt" -> interruptReaction();
      case "drain" -> drainNode();
      case "upgrade" -> upgradeNodes();
      default -> downgradeNode();
    }
  }

  /** Waits until the suspended node runs again. */
  void awaitSuspension() throws InterruptedException {
    if (suspensionThread != null) {
      suspensionThread.join();
    }
  }

  /** Pauses one node for 10 to 45 s, while the next faults proceed without it. */
  private void suspendNode() throws Exception {
    if (suspensionThread != null && suspensionThread.isAlive()) {
      return;
    }
    String sequencer = cluster.runCommand(20, "status").path("sequencer").asString("");
    Cluster.Node node =
        cluster.nodes.stream()
            .filter(candidate -> candidate.id.equals(sequencer) && random.nextBoolean())
            .findFirst()
            .orElse(nemesis.selectNodes(cluster.nodes, 1).getFirst());
    int durationMillis = 10_000 + random.nextInt(35_000);
    Main.printLine("fault=suspend node=" + node + " durationMillis=" + durationMillis);
    History.Period period = new History.Period();
    Main.HISTORY.faultPeriods.add(period);
    cluster.signalNodes(List.of(node), "STOP");
    node.isSuspended = true;
    suspensionThread =
        Main.startThread(() -> {
          Thread.sleep(durationMillis);
          node.isSuspended = false;
          cluster.signalNodes(List.of(node), "CONT");
          period.endMillis = System.currentTimeMillis();
          Main.printLine("resumed node=" + node);
        });
  }

  /** Pauses one node, and then kills or pauses the next other node that writes to its log. */
  private void interruptReaction() throws Exception {
    List<Cluster.Node> nodes = nemesis.selectNodes(cluster.nodes, Integer.MAX_VALUE);
    List<Cluster.Node> pausedNodes = nodes.subList(0, 1);
    List<Cluster.Node> otherNodes = nodes.subList(1, nodes.size());
    cluster.signalNodes(pausedNodes, "STOP");
    List<Cluster.Node> targets = List.of();
    for (int count = random.nextInt(4); count >= 0; count--) {
      List<Cluster.Node> writers = awaitLogWrite(otherNodes);
      targets = writers.isEmpty() ? targets : writers;
    }
    if (random.nextBoolean()) {
      cluster.stopNodes(targets, /* isGraceful= */ false);
    } else {
      cluster.signalNodes(targets, "STOP");
    }
    Main.printLine("fault=interrupt pausedNodes=" + pausedNodes + " nodes=" + targets);
    cluster.signalNodes(pausedNodes, "CONT");
    nemesis.sleepRandomly();
    nemesis.startNodes(targets);
    cluster.signalNodes(targets, "CONT");
  }

  /** Returns the first of {@code nodes} whose log grows, or none after 1.5 s. */
  private List<Cluster.Node> awaitLogWrite(List<Cluster.Node> nodes) throws InterruptedException {
    List<File> files = nodes.stream().map(node -> cluster.getLogFile(node).toFile()).toList();
    long[] sizes = files.stream().mapToLong(File::length).toArray();
    long deadlineNanos = System.nanoTime() + 1_500_000_000L;
    for (; System.nanoTime() < deadlineNanos; Thread.sleep(1)) {
      for (int index = 0; index < sizes.length; index++) {
        if (files.get(index).length() > sizes[index]) {
          return List.of(nodes.get(index));
        }
      }
    }
    return List.of();
  }

  /** Deletes the disk of a storage node as soon as its drain has succeeded. */
  private void drainNode() throws Exception {
    List<Cluster.Node> targets = nemesis.selectNodes(cluster.findNodes("storage"), 1);
    var result = cluster.runCommand(40, "drain", targets.getFirst().id);
    Main.printLine("fault=drain nodes=" + targets + " result=" + result);
    cluster.stopNodes(targets, /* isGraceful= */ false);
    if (!result.isEmpty() && !result.has("error")) {
      Cluster.runShell("rm -rf '" + cluster.getDataDirectory(targets.getFirst()) + "'");
      Main.countEvent("disks deleted after a drain");
    }
    nemesis.startNodes(targets);
  }

  /** Moves one node to the release under test, or finalizes the upgrade if all run that. */
  private void upgradeNodes() throws Exception {
    if (!switchRelease(Cluster.getInitialLauncher(), Main.launcher) && !isFinalized) {
      // After a failed command the change may still happen, so no node may roll back.
      isFinalizing = true;
      var result = cluster.runCommand(20, "upgrade", "finalize");
      isFinalized = !result.isEmpty() && !result.has("error");
      Main.printLine("finalize=" + result);
    }
  }

  private void downgradeNode() throws Exception {
    if (!isFinalizing) {
      switchRelease(Main.launcher, Cluster.getInitialLauncher());
    }
  }

  /** Returns false if no node runs {@code fromLauncher}. */
  private boolean switchRelease(String fromLauncher, String toLauncher) throws Exception {
    List<Cluster.Node> targets =
        nemesis.selectNodes(
            cluster.nodes.stream().filter(node -> node.launcher.equals(fromLauncher)).toList(), 1);
    if (targets.isEmpty()) {
      return false;
    }
    Main.printLine("nodes=" + targets + " launcher=" + toLauncher);
    cluster.stopNodes(targets, /* isGraceful= */ random.nextBoolean());
    targets.getFirst().launcher = toLauncher;
    nemesis.startNodes(targets);
    Thread.sleep(2000);
    return true;
  }
}
