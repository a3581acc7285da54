package io.sealstore.checks.history;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** Sums counters over all processes of the nodes, to show that faults and features took effect. */
final class Metrics {
  private static final List<String> COUNTERS =
      List.of(
          "reader_evictions",
          "reader_file_lookups",
          "reader_file_scans",
          "reader_divergences",
          "reader_digest_mismatches",
          "reader_digest_comparisons",
          "checkpoint_starts",
          "checkpoint_takeovers",
          "storage_damaged_files",
          "storage_repaired_file_bytes",
          "storage_repaired_entries",
          "sequencer_holes",
          "gateway_ticks",
          "gateway_refusals");
  private static final List<String> GAUGES =
      List.of(
          "reader_evicted_partitions",
          "reader_used_bytes",
          "reader_loading",
          "gateway_connections");

  /** By pid and metric. */
  private static final Map<Map.Entry<Long, String>, Double> VALUES = new ConcurrentHashMap<>();

  private static final Map<String, Long> MAXIMA = new ConcurrentSkipListMap<>();

  static void startScraping(Cluster cluster) {
    for (Cluster.Node node : cluster.nodes) {
      Main.startThread(() -> {
        while (true) {
          scrapeNode(node);
          Main.sleepMillis(1500);
        }
      });
    }
  }

  private static void scrapeNode(Cluster.Node node) throws InterruptedException {
    long pid = node.process.pid();
    try {
      URI uri =
          URI.create(
              (Cluster.usesTls() ? "https://" : "http://")
                  + node.host
                  + ":"
                  + (node.getPort() + 1)
                  + "/metrics");
      String text =
          HttpWorker.HTTP
              .send(
                  HttpRequest.newBuilder(uri).timeout(Duration.ofSeconds(2)).build(),
                  HttpResponse.BodyHandlers.ofString())
              .body();
      for (String line : text.lines().toList()) {
        if (!line.startsWith("sealstore_") || line.contains("{") || pid != node.process.pid()) {
          continue;
        }
        String name =
            line.substring("sealstore_".length(), line.indexOf(' ')).replace("_total", "");
        if (COUNTERS.contains(name)) {
          VALUES.merge(Map.entry(pid, name), Double.parseDouble(line.split(" ", -1)[1]), Math::max);
        }
        if (GAUGES.contains(name)) {
          MAXIMA.merge(name, (long) Double.parseDouble(line.split(" ", -1)[1]), Math::max);
        }
      }
      try (var threads = Files.list(Path.of("/proc/" + pid + "/task"))) {
        long socketThreadCount = 0;
        for (Path thread : threads.toList()) {
          socketThreadCount +=
              Files.readString(thread.resolve("comm")).matches("(?s)(sealstore-)?io-.*") ? 1 : 0;
        }
        MAXIMA.merge(
            "socket threads of " + node.id.split("-", -1)[0], socketThreadCount, Math::max);
      }
    } catch (IOException | UncheckedIOException e) {
      /* The node is down. */
    }
  }

  static void checkMetrics(Cluster cluster) throws InterruptedException {
    for (Cluster.Node node : cluster.nodes) {
      scrapeNode(node);
    }
    Map<String, Long> sums = new TreeMap<>();
    VALUES.forEach((key, value) -> sums.merge(key.getValue(), value.longValue(), Long::sum));
    Main.printLine("metrics=" + sums + " maxima=" + MAXIMA);
    for (String name : List.of("reader_divergences", "reader_digest_mismatches")) {
      if (sums.getOrDefault(name, 0L) > 0) {
        Main.reportViolation("READERS_DIVERGED", name + "=" + sums.get(name));
      }
    }
    if (Main.getOption("cold", 0) > 0
        && Main.OPTIONS.containsKey("memory")
        && sums.getOrDefault("reader_file_lookups", 0L) == 0) {
      Main.reportViolation("NOTE_NO_EVICTION", "no reader has loaded an evicted partition");
    }
  }
}
