package io.sealstore.checks.history;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.FutureTask;

/** Injects one or two faults at a time, and heals them before the next round. */
final class Nemesis {
  static final String ALL_FAULTS =
      "kill,kill,terminate,pause,pause,sequencer,sequencer,cut,cut,isolate,clients,stutter,shard,readers,restart,wipe,rollback,files,checkpoint,erase,lag,reshard";
  private static final Set<String> OVERLAPPING_FAULTS =
      Set.of(
          "clock",
          "reset",
          "loss",
          "renew",
          "pause",
          "cut",
          "isolate",
          "clients",
          "checkpoint",
          "erase",
          "stutter");
  final Map<String, Integer> faultCounts = new ConcurrentSkipListMap<>();

  /** Whether a reader can have lost its old snapshots, by a restart or by falling behind a trim. */
  static volatile boolean hasReloadedReaders;

  final Cluster cluster;
  private Thread checkpointThread;
  final Random random;
  final DiskFaults diskFaults = new DiskFaults(this);

  private final OverlappingFaults overlappingFaults;

  Nemesis(Cluster cluster, long seed) {
    this.cluster = cluster;
    this.random = new Random(seed * 7919);
    this.overlappingFaults = new OverlappingFaults(this);
  }

  static boolean usesSingleFaults() {
    return Main.OPTIONS.getOrDefault("faults", "").contains("-");
  }

  static boolean usesClocks() {
    return Main.OPTIONS.getOrDefault("faults", "").matches(".*(clock|jump).*");
  }

  /**
   * Applies a fault such as kill-storage to one node of a healthy cluster, and measures the calls
   * of the probes meanwhile.
   */
  private void injectSingleFault(String fault) throws Exception {
    requireReplication();
    Thread.sleep(2000);
    String action = fault.split("-", -1)[0];
    String role = fault.split("-", -1)[1];
    String sequencer = cluster.runCommand(20, "status").path("sequencer").asString("");
    List<Cluster.Node> targets =
        selectNodes(
            cluster.findNodes(role).stream()
                .filter(node -> node.id.equals(sequencer) == role.equals("sequencer"))
                .toList(),
            1);
    faultCounts.merge(fault, 1, Integer::sum);
    long startNanos = System.nanoTime();
    applyFault(action, targets, 4000);
    Thread.sleep(4000);
    Probes.reportPeriod(fault + " node=" + targets.getFirst(), startNanos, System.nanoTime());
  }

  private void runCheckpoint(String... arguments) throws Exception {
    // The command continues during the next faults.
    if (checkpointThread == null || !checkpointThread.isAlive()) {
      checkpointThread =
          Main.startThread(() ->
              Main.countEvent(
                  String.join(" ", arguments)
                      + (cluster.runCommand(90, arguments).has("trimPosition")
                          ? " completed"
                          : " interrupted")));
    }
    checkpointThread.join(random.nextInt(8000) + 1);
  }

  void injectFaults(long deadlineNanos) throws Exception {
    String option = Main.OPTIONS.getOrDefault("faults", "all");
    List<String> faults = List.of((option.equals("all") ? ALL_FAULTS : option).split(","));
    List<String> remainingFaults = new ArrayList<>();
    while (System.nanoTime() < deadlineNanos) {
      Thread.sleep(500 + random.nextInt(Main.getOption("gap", 3000)));
      if (option.equals("none")) {
        continue;
      }
      if (remainingFaults.isEmpty()) {
        remainingFaults.addAll(faults);
        Collections.shuffle(remainingFaults, random);
      }
      String fault = remainingFaults.removeLast();
      String secondFault = faults.get(random.nextInt(faults.size()));
      History.Period period = new History.Period();
      Main.HISTORY.faultPeriods.add(period);
      if (fault.contains("-")) {
        injectSingleFault(fault);
        period.endMillis = System.currentTimeMillis();
        continue;
      }
      FutureTask<Void> overlap =
          new FutureTask<>(() -> {
            if (OVERLAPPING_FAULTS.contains(secondFault)) {
              Thread.sleep(random.nextInt(900));
              injectFault(secondFault);
            }
            return null;
          });
      Thread.startVirtualThread(overlap);
      injectFault(fault);
      overlap.get();
      period.endMillis = System.currentTimeMillis();
    }
    overlappingFaults.awaitSuspension();
    if (usesClocks()) {
      for (Cluster.Node node : cluster.nodes) {
        cluster.setClockOffset(node, 0);
      }
    }
    endWrongClockPeriods();
  }

  List<Cluster.Node> selectNodes(List<Cluster.Node> candidates, int count) {
    List<Cluster.Node> shuffled = new ArrayList<>(candidates);
    Collections.shuffle(shuffled, random);
    return shuffled.subList(0, Math.min(count, shuffled.size()));
  }

  void sleepRandomly() throws InterruptedException {
    Thread.sleep(random.nextInt(3) == 0 ? 200 + random.nextInt(700) : 800 + random.nextInt(3500));
  }

  private void sleepFor(long durationMillis) throws InterruptedException {
    if (durationMillis > 0) {
      Thread.sleep(durationMillis);
    } else {
      sleepRandomly();
    }
  }

  void startNodes(List<Cluster.Node> targets) throws Exception {
    for (Cluster.Node node : targets) {
      cluster.startNode(node);
    }
  }

  void requireReplication() throws Exception {
    if (!cluster.waitUntilReplicated(150)) {
      throw new IllegalStateException("the cluster is not fully replicated after 150 s");
    }
  }

  /** A node that is paused or cut off during one reload needs another. */
  private void reloadConfig() throws Exception {
    cluster.saveConfig();
    for (int count = 0; count < 10; count++, Thread.sleep(1000)) {
      var result = cluster.runCommand(20, "reload");
      Main.printLine(
          "shardCount="
              + cluster.shardCount
              + " stripeCount="
              + cluster.stripeCount
              + " reload="
              + result);
      if (result.has("unreachableNodes") && result.get("unreachableNodes").isEmpty()) {
        return;
      }
    }
  }

  private void injectFault(String fault) throws Exception {
    faultCounts.merge(fault, 1, Integer::sum);
    if (VolatileDisks.FAULTS.contains(fault)) {
      VolatileDisks.injectFault(fault, random);
      return;
    }
    if (OverlappingFaults.FAULTS.contains(fault)) {
      overlappingFaults.injectFault(fault);
      return;
    }
    List<Cluster.Node> targets =
        selectNodes(
            random.nextBoolean()
                ? cluster.nodes
                : cluster.findNodes(
                    List.of("gateway", "reader", "layout", "storage").get(random.nextInt(4))),
            1 + random.nextInt(cluster.tolerance + 1));
    if (fault.equals("sequencer")) {
      String id = cluster.runCommand(20, "status").path("sequencer").asString("");
      List<Cluster.Node> sequencers =
          cluster.nodes.stream().filter(node -> node.id.equals(id)).toList();
      targets = sequencers.isEmpty() ? targets : sequencers;
      fault =
          List.of("kill", "terminate", "pause", "pause", "isolate", "isolate")
              .get(random.nextInt(6));
    } else if (fault.equals("shard")) {
      int shard = random.nextInt(cluster.shardCount);
      targets = cluster.findNodes("reader").stream().filter(node -> node.shard == shard).toList();
      fault = random.nextBoolean() ? "kill" : "pause";
    } else if (fault.equals("restart")) {
      targets = cluster.nodes;
      fault = random.nextBoolean() ? "kill" : "terminate";
    } else if (fault.equals("readers")) {
      targets = cluster.findNodes("reader");
      fault = random.nextBoolean() ? "kill" : "terminate";
    } else if (fault.equals("lag")) {
      targets = selectNodes(cluster.findNodes("reader"), 1);
    } else if (fault.equals("repair") || fault.equals("files")) {
      targets = selectNodes(cluster.findNodes("storage"), cluster.tolerance);
    } else if (Set.of("wipe", "rollback", "corrupt", "lost").contains(fault)) {
      targets =
          selectNodes(
              cluster.findNodes(random.nextInt(3) == 0 ? "layout" : "storage"), cluster.tolerance);
    }
    applyFault(fault, targets, 0);
  }

  /** A durationMillis of 0 selects a random duration. */
  private void applyFault(String fault, List<Cluster.Node> targets, long durationMillis)
      throws Exception {
    boolean hasStorageTarget = targets.stream().anyMatch(node -> node.roles.contains("storage"));
    boolean affectsStorage =
        switch (fault) {
          case "clock", "jump", "checkpoint", "erase", "clients", "renew" -> false;
          case "reader" -> Main.getOption("machines", 0) > 0;
          case "kill", "terminate", "pause", "lag" -> hasStorageTarget;
          default -> true;
        };
    History.Period period = new History.Period();
    if (affectsStorage) {
      Main.HISTORY.storageFaultPeriods.add(period);
    }
    executeFault(fault, targets, durationMillis);
    if (affectsStorage
        && Main.OPTIONS.get("faults") != null
        && Main.OPTIONS.get("faults").contains("clock")
        && !OVERLAPPING_FAULTS.contains(fault)
        && !fault.equals("lag")) {
      requireReplication();
    }
    period.endMillis = System.currentTimeMillis();
  }

  private void endWrongClockPeriods() {
    for (History.Period period : Main.HISTORY.wrongClockPeriods) {
      period.endMillis = Math.min(period.endMillis, System.currentTimeMillis());
    }
  }

  private void executeFault(String fault, List<Cluster.Node> targets, long durationMillis)
      throws Exception {
    recordFault(fault, targets);
    switch (fault) {
      case "kill", "terminate" -> {
        cluster.stopNodes(targets, fault.equals("terminate"));
        if (durationMillis > 0 || random.nextBoolean()) {
          sleepFor(durationMillis);
        }
        startNodes(targets);
        Thread.sleep(targets.size() > 3 ? 6000 : 1000);
      }
      case "pause" -> {
        cluster.signalNodes(targets, "STOP");
        sleepFor(durationMillis);
        cluster.signalNodes(targets, "CONT");
      }
      case "stutter" -> {
        for (int count = 0; count < 12; count++) {
          List<Cluster.Node> paused = selectNodes(cluster.nodes, 3);
          cluster.signalNodes(paused, "STOP");
          Thread.sleep(30 + random.nextInt(650));
          cluster.signalNodes(paused, "CONT");
        }
      }
      case "cut", "isolate", "clients" -> cutLinks(fault, targets, durationMillis);
      case "wipe", "rollback" -> diskFaults.replaceDisks(fault, targets);
      case "corrupt" -> diskFaults.corruptFiles(targets);
      case "repair" -> diskFaults.interruptRepair(fault, targets);
      case "files" -> diskFaults.damageCheckpoints(targets);
      case "lost" -> declareNodeLost(targets);
      case "reshard" -> changeShardCount();
      case "stripe" -> {
        requireReplication();
        int maxStripeCount = cluster.findNodes("storage").size() / (2 * cluster.tolerance + 1);
        if (maxStripeCount > 1) {
          cluster.stripeCount =
              1 + (cluster.stripeCount + random.nextInt(maxStripeCount - 1)) % maxStripeCount;
        }
        reloadConfig();
      }
      case "reset", "loss" -> {
        Cluster.applyRules(
            "add rule inet faults drops ip protocol tcp numgen random mod %d 0 %s"
                .formatted(
                    fault.equals("reset") ? 20 << random.nextInt(6) : 5 << random.nextInt(5),
                    fault.equals("reset") ? "reject with tcp reset" : "drop"));
        sleepRandomly();
        Cluster.healNetwork();
      }
      case "reader" -> {
        targets = selectNodes(cluster.findNodes("reader"), 1);
        hasReloadedReaders = true;
        cluster.stopNodes(targets, false);
        startNodes(targets);
      }
      case "clock" -> setWrongClocks();
      case "jump" -> jumpClocks();
      case "renew" -> cluster.runCommand(20, "credentials", "renew");
      case "inodes" -> diskFaults.exhaustInodes(targets);
      case "checkpoint" -> runCheckpoint("checkpoint");
      case "erase" -> runCheckpoint("checkpoint", "--erase");
      case "lag" -> {
        cluster.signalNodes(targets, "STOP");
        Thread.sleep(1500);
        runCheckpoint("checkpoint");
        cluster.signalNodes(targets, "CONT");
      }
      default -> throw new IllegalArgumentException("fault=" + fault + " is unknown");
    }
  }

  private void recordFault(String fault, List<Cluster.Node> targets) throws Exception {
    Main.printLine(
        "fault="
            + fault
            + (Set.of(
                        "cut",
                        "clients",
                        "checkpoint",
                        "erase",
                        "reshard",
                        "stripe",
                        "clock",
                        "jump",
                        "reset",
                        "loss")
                    .contains(fault)
                ? ""
                : " nodes=" + targets));
    hasReloadedReaders |=
        Set.of("checkpoint", "erase", "lag", "reshard", "files", "repair", "lost").contains(fault)
            || (targets.stream().anyMatch(node -> node.roles.contains("reader"))
                && !fault.equals("pause"));
  }

  private void cutLinks(String fault, List<Cluster.Node> targets, long durationMillis)
      throws Exception {
    StringBuilder rules = new StringBuilder();
    int direction = durationMillis > 0 ? 2 : random.nextInt(3);
    List<Cluster.Node[]> links = new ArrayList<>();
    if (fault.equals("cut")) {
      for (int count = 1 + random.nextInt(25); count > 0; count--) {
        links.add(selectNodes(cluster.nodes, 2).toArray(Cluster.Node[]::new));
      }
    }
    if (fault.equals("clients")) {
      for (Cluster.Node gateway :
          selectNodes(cluster.findNodes("gateway"), 1 + random.nextInt(3))) {
        links.add(new Cluster.Node[] {gateway, null});
      }
    }
    if (fault.equals("isolate")) {
      Set<Cluster.Node> minority = new HashSet<>(targets);
      if (durationMillis == 0 && random.nextBoolean()) {
        for (String role : List.of("gateway", "reader", "reader", "storage")) {
          minority.addAll(selectNodes(cluster.findNodes(role), 1));
        }
      }
      for (Cluster.Node node : minority) {
        for (Cluster.Node other : cluster.nodes) {
          if (!minority.contains(other)) {
            links.add(new Cluster.Node[] {node, other});
          }
        }
      }
    }
    for (Cluster.Node[] link : links) {
      rules
          .append(direction != 0 ? Cluster.formatCut(link[0], link[1]) : "")
          .append(direction != 1 ? Cluster.formatCut(link[1], link[0]) : "");
    }
    Cluster.applyRules(rules.toString());
    sleepFor(durationMillis);
    Cluster.healNetwork();
  }

  private void declareNodeLost(List<Cluster.Node> targets) throws Exception {
    requireReplication();
    cluster.stopNodes(cluster.nodes, false);
    for (Cluster.Node node : cluster.nodes) {
      if (node != targets.getFirst()) {
        cluster.startNode(node);
      }
    }
    Thread.sleep(15000);
    Main.printLine("declare-lost=" + cluster.runCommand(25, "declare-lost", targets.getFirst().id));
    Thread.sleep(4000);
    startNodes(targets);
    requireReplication();
  }

  private void changeShardCount() throws Exception {
    requireReplication();
    List<Cluster.Node> readers = selectNodes(cluster.findNodes("reader"), Integer.MAX_VALUE);
    cluster.shardCount =
        1
            + (cluster.shardCount + random.nextInt(Math.min(4, readers.size()) - 1))
                % Math.min(4, readers.size());
    for (int index = 0; index < readers.size(); index++) {
      readers.get(index).shard = index % cluster.shardCount;
    }
    reloadConfig();
    for (Cluster.Node reader : readers) {
      cluster.stopNodes(List.of(reader), random.nextBoolean());
      cluster.startNode(reader);
      Thread.sleep(2500);
    }
  }

  private void setWrongClocks() throws Exception {
    // F fixed storage nodes, and all nodes without that role, have wrong clocks.
    List<Cluster.Node> storageNodes = cluster.findNodes("storage");
    Collections.shuffle(storageNodes, new Random(Main.getOption("seed", 1)));
    int maxSeconds = random.nextInt(4) == 0 ? 0 : random.nextBoolean() ? 5 : 3600;
    if (maxSeconds > 0) {
      Main.HISTORY.wrongClockPeriods.add(new History.Period());
    }
    for (Cluster.Node node : cluster.nodes) {
      if (storageNodes.indexOf(node) < cluster.tolerance) {
        cluster.setClockOffset(node, random.nextInt(2 * maxSeconds + 1) - maxSeconds);
      }
    }
    if (maxSeconds == 0) {
      endWrongClockPeriods();
    }
  }

  private void jumpClocks() throws Exception {
    // All clocks of the storage nodes, or of all nodes, jump ahead and back, and the operator
    // resets log time.
    requireReplication();
    long fromPosition = Generator.recentPosition;
    long startMillis = System.currentTimeMillis();
    long offsetSeconds = random.nextBoolean() ? 3600 : 20 + random.nextInt(20);
    for (Cluster.Node node : random.nextBoolean() ? cluster.nodes : cluster.findNodes("storage")) {
      cluster.setClockOffset(node, offsetSeconds);
    }
    sleepRandomly();
    for (Cluster.Node node : cluster.nodes) {
      cluster.setClockOffset(node, 0);
    }
    int withinSeconds = random.nextBoolean() ? 0 : random.nextInt(50);
    long maxExpiredMillis =
        System.currentTimeMillis()
            + 1000 * (offsetSeconds + (withinSeconds == 0 ? 0 : withinSeconds + 1));
    for (int count = 0; ; count++) {
      var result = cluster.runCommand(30, "reset-time", "--expire-within", "" + withinSeconds);
      Main.printLine(
          "offsetSeconds="
              + offsetSeconds
              + " expireWithin="
              + withinSeconds
              + " reset-time="
              + result);
      if (result.path("reset").asBoolean(false)) {
        Main.countEvent("resets of log time");
      }
      if (!result.path("reset").asBoolean(true)) {
        break;
      }
      if (count == 10) {
        throw new IllegalStateException("log time is still ahead after 10 resets");
      }
    }
    Thread.sleep(1500);
    long toPosition = 0;
    for (int count = 0; count < 10 && toPosition == 0; count++) {
      toPosition = cluster.runCommand(20, "status").path("releasedPosition").asLong(0);
    }
    Main.HISTORY.jumps.add(
        new History.ClockJump(
            fromPosition, toPosition, startMillis, System.currentTimeMillis(), maxExpiredMillis));
  }
}
