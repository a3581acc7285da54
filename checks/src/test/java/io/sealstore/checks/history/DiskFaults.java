package io.sealstore.checks.history;

import java.io.File;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/** Erases, rolls back and damages the data directories of nodes. */
final class DiskFaults {
  private final Nemesis nemesis;

  DiskFaults(Nemesis nemesis) {
    this.nemesis = nemesis;
  }

  private static final List<String> DAMAGES =
      List.of(
          "rm -rf ./*",
          "rm storage.progress",
          "rm storage.state",
          "rm $newest",
          "truncate -s 8192 $newest",
          "rm storage.progress*; truncate -s 8192 $newest",
          "rm owner* storage.state",
          "rm storage.progress2 *.index");

  /** Damages stored checkpoint files. Returns their number. */
  private int damageStoredFiles(List<Cluster.Node> targets) throws Exception {
    int damagedCount = 0;
    int percent = nemesis.random.nextBoolean() ? 100 : 40;
    int kind = nemesis.random.nextInt(5);
    for (Cluster.Node node : targets) {
      for (File file :
          nemesis
              .cluster
              .getDataDirectory(node)
              .toFile()
              .listFiles(file ->
                  file.getName().startsWith("stored-")
                      && file.length() > 0
                      && nemesis.random.nextInt(100) < percent)) {
        int fileKind = kind < 4 ? kind : nemesis.random.nextInt(4);
        if (fileKind == 0) {
          damagedCount += file.delete() ? 1 : 0;
          continue;
        }
        try (var channel =
            FileChannel.open(file.toPath(), StandardOpenOption.WRITE, StandardOpenOption.READ)) {
          long size = channel.size();
          if (size == 0) {
            continue;
          }
          if (fileKind == 1) {
            channel.truncate(nemesis.random.nextLong(size));
          } else if (fileKind == 2 || size < 8192) {
            for (int count = 0; count < 8; count++) {
              channel.write(
                  ByteBuffer.wrap(new byte[] {(byte) nemesis.random.nextInt(256)}),
                  nemesis.random.nextLong(size));
            }
          } else {
            ByteBuffer page = ByteBuffer.allocate(4096);
            channel.read(page, 0);
            channel.write(page.flip(), 4096 * (1 + nemesis.random.nextLong(size / 4096 - 1)));
          }
          damagedCount++;
        } catch (NoSuchFileException e) {
          /* The node has deleted the file meanwhile. */
        }
      }
    }
    Main.EVENT_COUNTS.merge("damaged stored files", damagedCount, Integer::sum);
    return damagedCount;
  }

  void replaceDisks(String fault, List<Cluster.Node> targets) throws Exception {
    nemesis.requireReplication();
    if (fault.equals("rollback")) {
      nemesis.cluster.signalNodes(targets, "STOP");
      for (Cluster.Node node : targets) {
        Cluster.runShell(
            "cp -a --sparse=always '%s' '%1$s.copy' || true"
                .formatted(nemesis.cluster.getDataDirectory(node)));
      }
      nemesis.cluster.signalNodes(targets, "CONT");
      Thread.sleep(3000);
      nemesis.requireReplication();
    }
    nemesis.cluster.stopNodes(targets, false);
    for (Cluster.Node node : targets) {
      Cluster.runShell(
          "rm -rf '%s'; mv '%1$s.copy' '%1$s' 2>/dev/null || true"
              .formatted(nemesis.cluster.getDataDirectory(node)));
    }
    nemesis.startNodes(targets);
    Thread.sleep(1500);
    nemesis.requireReplication();
  }

  void corruptFiles(List<Cluster.Node> targets) throws Exception {
    nemesis.requireReplication();
    nemesis.cluster.stopNodes(targets, false);
    for (Cluster.Node node : targets) {
      for (File file :
          nemesis
              .cluster
              .getDataDirectory(node)
              .toFile()
              .listFiles(
                  file -> file.isFile() && file.length() > 0 && nemesis.random.nextBoolean())) {
        try (var contents = new RandomAccessFile(file, "rw")) {
          for (int count = 0; count < 30; count++) {
            contents.seek(nemesis.random.nextLong(contents.length()));
            contents.write(nemesis.random.nextInt(256));
          }
        }
      }
    }
    nemesis.startNodes(targets);
    Thread.sleep(1500);
    nemesis.requireReplication();
  }

  void interruptRepair(String fault, List<Cluster.Node> targets) throws Exception {
    // Damages one kind of file on F disks, and kills nodes while those disks are loaded and
    // repaired.
    nemesis.requireReplication();
    List<Cluster.Node> stopped =
        nemesis.random.nextBoolean() ? targets : nemesis.cluster.findNodes("storage");
    nemesis.cluster.stopNodes(stopped, false);
    String damage =
        DAMAGES.get((nemesis.faultCounts.get(fault) + Main.getOption("seed", 1)) % DAMAGES.size());
    Main.printLine("damage='" + damage + "' stopped=" + stopped);
    for (Cluster.Node node : targets) {
      Cluster.runShell(
          "cd '%s' && newest=$(grep -l mark *.log | tail -n 1) && { %s; } || true"
              .formatted(nemesis.cluster.getDataDirectory(node), damage));
    }
    for (int count = 1 + nemesis.random.nextInt(2); count > 0; count--) {
      Path log = nemesis.cluster.directory.resolve("logs").resolve(targets.getFirst().id + ".log");
      int logBytes = (int) Files.size(log);
      nemesis.startNodes(stopped);
      for (int poll = 0;
          poll < 1500
              && Files.readString(log, StandardCharsets.ISO_8859_1)
                      .indexOf("Started member", logBytes)
                  < 0;
          poll++) {
        Thread.sleep(10);
      }
      Thread.sleep(nemesis.random.nextInt(nemesis.random.nextBoolean() ? 300 : 2000));
      stopped =
          List.of(targets, targets, nemesis.cluster.findNodes("storage"), nemesis.cluster.nodes)
              .get(nemesis.random.nextInt(4));
      nemesis.cluster.stopNodes(stopped, false);
    }
    nemesis.startNodes(stopped);
    Thread.sleep(1500);
    nemesis.requireReplication();
  }

  void damageCheckpoints(List<Cluster.Node> targets) throws Exception {
    // Damages the checkpoint files of F storage nodes, running or stopped, while readers must
    // load them.
    nemesis.requireReplication();
    boolean isOnline = nemesis.random.nextBoolean();
    if (!isOnline) {
      nemesis.cluster.stopNodes(targets, false);
    }
    Main.printLine("isOnline=" + isOnline + " damagedCount=" + damageStoredFiles(targets));
    nemesis.startNodes(targets);
    if (nemesis.random.nextBoolean()) {
      List<Cluster.Node> readers =
          nemesis.selectNodes(
              nemesis.cluster.findNodes("reader"),
              nemesis.random.nextBoolean() ? 1 : Integer.MAX_VALUE);
      nemesis.cluster.stopNodes(readers, false);
      nemesis.startNodes(readers);
    }
    Thread.sleep(7000);
    // A damaged disk counts as failed until its node has restarted.
    if (isOnline) {
      nemesis.cluster.stopNodes(targets, true);
      nemesis.startNodes(targets);
      Thread.sleep(1500);
    }
    nemesis.requireReplication();
  }

  void exhaustInodes(List<Cluster.Node> targets) throws Exception {
    if (nemesis.random.nextInt(3) == 0) {
      targets = nemesis.cluster.nodes;
    }
    for (Cluster.Node node : targets) {
      Cluster.runShell(
          "cd '%s' && mkdir -p other && for n in $(seq 400); do : > other/$n || break; done 2>/dev/null; true"
              .formatted(nemesis.cluster.getDataDirectory(node)));
    }
    Thread.sleep(2000);
    nemesis.cluster.runCommand(6, "checkpoint");
    nemesis.sleepRandomly();
    for (Cluster.Node node : targets) {
      Cluster.runShell("rm -rf '%s/other'".formatted(nemesis.cluster.getDataDirectory(node)));
    }
  }
}
