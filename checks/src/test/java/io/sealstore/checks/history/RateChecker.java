package io.sealstore.checks.history;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Checks the history that {@link RateLoad} has recorded. */
final class RateChecker {

  /** Returns the number of violations. */
  static int checkHistory(SealstoreClient client, boolean isSilent) {
    List<String> violations = new ArrayList<>();
    TransactionOptions options = TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(60));
    List<Optional<VersionedRecord>> finalRecords = new ArrayList<>();
    for (int start = 0; start < RateLoad.KEY_COUNT; start += 2000) {
      List<Key> keys =
          Arrays.asList(RateLoad.KEYS).subList(start, Math.min(RateLoad.KEY_COUNT, start + 2000));
      finalRecords.addAll(client.runReadOnly(options, tx -> tx.getRecords(keys)).value());
    }
    for (int key = 0; key < RateLoad.KEY_COUNT; key++) {
      if (RateLoad.UNCERTAIN_KEYS.contains(key)) {
        continue;
      }
      TreeMap<Long, long[]> chain = new TreeMap<>(Map.of(0L, new long[2]));
      for (int index = 0; index < RateLoad.WRITES[key].size(); index += 3) {
        if (chain.put(
                RateLoad.WRITES[key].getLong(index),
                new long[] {
                  RateLoad.WRITES[key].getLong(index + 1), RateLoad.WRITES[key].getLong(index + 2)
                })
            != null) {
          violations.add("two commits at one position, key=" + key);
        }
      }
      for (var write : chain.tailMap(0L, false).entrySet()) {
        var previous = chain.lowerEntry(write.getKey());
        if (write.getValue()[0] != previous.getKey()
            || write.getValue()[1] != previous.getValue()[1] + 1) {
          violations.add(
              "key="
                  + key
                  + " position="
                  + write.getKey()
                  + " read version="
                  + write.getValue()[0]
                  + ", expected "
                  + previous.getKey());
        }
      }
      for (int index = 0; index < RateLoad.READS[key].size(); index += 3) {
        var expected = chain.floorEntry(RateLoad.READS[key].getLong(index));
        if (RateLoad.READS[key].getLong(index + 1) != expected.getKey()
            || RateLoad.READS[key].getLong(index + 2) != expected.getValue()[1]) {
          violations.add(
              "key="
                  + key
                  + " snapshot="
                  + RateLoad.READS[key].getLong(index)
                  + " has version="
                  + RateLoad.READS[key].getLong(index + 1)
                  + ", expected "
                  + expected.getKey());
        }
      }
      if (RateLoad.getVersion(finalRecords.get(key)) != chain.lastKey()
          || RateLoad.decodeCount(finalRecords.get(key)) != chain.lastEntry().getValue()[1]) {
        violations.add(
            "key="
                + key
                + " has final version="
                + RateLoad.getVersion(finalRecords.get(key))
                + ", expected "
                + chain.lastKey());
      }
    }
    for (int index = 0; index < RateLoad.COUNTER_COUNT; index++) {
      Key key = RateLoad.COUNTERS[index];
      long excess =
          client.runReadOnly(options, tx -> tx.getCounter(key)).value()
              - RateLoad.ADDITION_COUNTS.get(index);
      if (excess < 0 || excess > RateLoad.UNRESOLVED_COUNTS.get(index)) {
        violations.add("counter=" + index + " has excess=" + excess);
      }
    }
    if (!isSilent) {
      violations.forEach(detail -> Main.reportViolation("HISTORY", detail));
    }
    return violations.size();
  }

  static void checkRecovery(
      Cluster cluster,
      ClientConfig config,
      SealstoreClient observer,
      DelayedCopies delayed,
      RateSales sales)
      throws Exception {
    cluster.stopNodes(cluster.nodes, false);
    for (Cluster.Node node : cluster.nodes) {
      cluster.startNode(node);
    }
    cluster.waitUntilReplicated(150);
    Main.printLine("after a kill of all nodes: violationCount=" + checkHistory(observer, false));
    sales.checkPayments(observer);
    if (Main.getOption("planted", 0) == 1) {
      sales.checkDetection();
    }
    RateLoad.ADDITION_COUNTS.decrementAndGet(0);
    for (int count = 0; count < 3; count++) {
      RateLoad.WRITES[0].removeAt(0);
    }
    if (Main.getOption("planted", 0) == 1 && checkHistory(observer, true) < 2) {
      Main.reportViolation("PLANTED_ANOMALY_MISSED", "an omitted addition and an omitted write");
    }
    if (delayed != null) {
      Main.printLine(
          "backup="
              + cluster.runCommand(120, "backup", "--to", Main.workDirectory + "/data/backup"));
      cluster.stopNodes(cluster.nodes, false);
      for (Cluster.Node node : cluster.nodes) {
        Cluster.runShell("rm -rf '" + cluster.getDataDirectory(node) + "'");
        cluster.startNode(node);
      }
      cluster.runCommand(120, "bootstrap");
      cluster.waitUntilReplicated(120);
      Main.printLine(
          "restore="
              + cluster.runCommand(200, "restore", "--from", Main.workDirectory + "/data/backup"));
      delayed.releaseAndCheck(SealstoreClient.connect(config), true);
    }
  }
}
