package io.sealstore.checks.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives each node with durable state a real file system on a volatile_disk, and injects device
 * faults.
 */
final class VolatileDisks {
  private static final Map<Cluster.Node, Process> DEVICES = new ConcurrentHashMap<>();
  static final Set<String> FAULTS = Set.of("power", "outage", "boot", "eio", "full", "slow");

  static boolean isEnabled() {
    return Main.OPTIONS.containsKey("volatile");
  }

  static void createDisks(Cluster cluster) throws Exception {
    for (Cluster.Node node : cluster.nodes) {
      if (node.roles.contains("storage") || node.roles.contains("layout")) {
        String path = "" + cluster.getDataDirectory(node);
        Cluster.runShell("mkdir -p '%s' && touch '%1$s.device'".formatted(path));
        DEVICES.put(
            node,
            new ProcessBuilder(
                    Main.workDirectory + "/volatile_disk",
                    path + ".device",
                    Main.OPTIONS.get("volatile"),
                    "" + (100 * Main.getOption("seed", 1) + node.index))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start());
        sendCommand(node, "status");
        String format =
            switch (Main.OPTIONS.getOrDefault("fs", "ext4")) {
              case "xfs" -> "mkfs.xfs -q -K";
              case "btrfs" -> "mkfs.btrfs -q -K";
              default -> "mkfs.ext4 -F -q -b 4096 -m 0 -E nodiscard,lazy_itable_init=0";
            };
        Cluster.runShell("%s '%s.device'".formatted(format, path));
        mountDisk(node);
      }
    }
  }

  static synchronized String sendCommand(Cluster.Node node, String command) throws IOException {
    Process device = DEVICES.get(node);
    device.getOutputStream().write((command + "\n").getBytes(UTF_8));
    device.getOutputStream().flush();
    return device.inputReader().readLine();
  }

  private static void mountDisk(Cluster.Node node) throws Exception {
    Cluster.runShell(
        "mount -o loop,%s '%s.device' '%2$s'"
            .formatted(
                Main.OPTIONS.getOrDefault("mount", "defaults").replace(':', '='),
                Main.cluster.getDataDirectory(node)));
  }

  /**
   * Cuts the power within maxFlushCount flushes or waitMillis, and mounts the disks again. The
   * nodes stay stopped.
   */
  static void cutPower(List<Cluster.Node> targets, Random random, int maxFlushCount, int waitMillis)
      throws Exception {
    List<Cluster.Node> owners = targets.stream().filter(DEVICES::containsKey).toList();
    for (Cluster.Node node : targets) {
      node.shouldRun = false;
    }
    for (Cluster.Node node : owners) {
      sendCommand(node, "power " + (1 + random.nextInt(maxFlushCount)));
    }
    List<Cluster.Node> running = new ArrayList<>(owners);
    for (long end = System.currentTimeMillis() + waitMillis;
        !running.isEmpty() && System.currentTimeMillis() < end;
        Thread.sleep(2)) {
      for (Cluster.Node node : List.copyOf(running)) {
        if (sendCommand(node, "status").startsWith("isOff=1")) {
          node.process.destroyForcibly();
          running.remove(node);
        }
      }
    }
    for (Cluster.Node node : owners) {
      sendCommand(node, "power 0");
    }
    Main.cluster.stopNodes(targets, false);
    for (Cluster.Node node : owners) {
      Cluster.runShell(
          "for n in $(seq 50); do umount '%s' && exit; sleep 0.1; done; exit 1"
              .formatted(Main.cluster.getDataDirectory(node)));
      sendCommand(node, "resume");
      mountDisk(node);
    }
  }

  static void injectFault(String fault, Random random) throws Exception {
    Cluster cluster = Main.cluster;
    List<Cluster.Node> targets =
        new ArrayList<>(cluster.nodes.stream().filter(DEVICES::containsKey).toList());
    Collections.shuffle(targets, random);
    if (random.nextInt(3) > 0) {
      targets = targets.subList(0, 1 + random.nextInt(targets.size()));
    }
    if (fault.equals("outage")) {
      targets = cluster.nodes;
    }
    Main.printLine("fault=" + fault + " nodes=" + targets);
    Nemesis.hasReloadedReaders = true;
    switch (fault) {
      case "power", "outage" -> cutPower(targets, random, random.nextBoolean() ? 4 : 200, 1500);
      case "boot" -> {
        cutPower(targets, random, 4, 500);
        for (int count = 1 + random.nextInt(2); count > 0; count--) {
          for (Cluster.Node node : targets) {
            cluster.startNode(node);
          }
          cutPower(targets, random, random.nextBoolean() ? 30 : 120, 6000);
        }
      }
      case "eio" -> {
        boolean failsOnlyData = random.nextInt(3) > 0;
        for (Cluster.Node node : targets) {
          sendCommand(
              node,
              "errors "
                  + List.of(10, 100, 400, 1000).get(random.nextInt(4))
                  + (failsOnlyData ? " 1" : " 0"));
        }
        Thread.sleep(200 + random.nextInt(3000));
        for (Cluster.Node node : targets) {
          sendCommand(node, "resume");
        }
        // The nodes continue with what the page cache holds, which the power loss then drops.
        Thread.sleep(random.nextInt(5000));
        cutPower(targets, random, 4, 500);
      }
      case "slow" -> {
        for (Cluster.Node node : targets) {
          sendCommand(node, "delay " + (5 << random.nextInt(7)));
        }
        Thread.sleep(1000 + random.nextInt(3000));
        if (random.nextBoolean()) {
          cutPower(targets, random, 3, 1500);
        } else {
          for (Cluster.Node node : targets) {
            sendCommand(node, "resume");
          }
        }
      }
      case "full" -> {
        for (Cluster.Node node : targets) {
          Cluster.runShell(
              "cd '%s'; mkdir -p other; for size in 64M 8M 1M 64K 4K; do for n in $(seq 100); do fallocate -l $size other/$size$n || break; done; done 2>/dev/null; true"
                  .formatted(cluster.getDataDirectory(node)));
        }
        Thread.sleep(2000 + random.nextInt(5000));
        if (random.nextBoolean()) {
          cutPower(targets, random, 20, 500);
          for (Cluster.Node node : targets) {
            cluster.startNode(node);
          }
          Thread.sleep(7000);
        }
        for (Cluster.Node node : targets) {
          Cluster.runShell(
              "rm -rf '%s/other'; sync -f '%1$s'".formatted(cluster.getDataDirectory(node)));
        }
      }
    }
    for (Cluster.Node node : targets) {
      cluster.startNode(node);
    }
    Thread.sleep(targets.size() > 1 || cluster.tolerance == 0 ? 5000 : 1000);
  }

  static void printCounts() throws IOException {
    for (Cluster.Node node : DEVICES.keySet()) {
      Main.printLine("disk of node=" + node + " " + sendCommand(node, "status"));
    }
  }
}
