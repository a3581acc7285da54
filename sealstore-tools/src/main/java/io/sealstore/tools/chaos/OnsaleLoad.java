package io.sealstore.tools.chaos;

import io.sealstore.tools.local.NodeProcess;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * A process of {@code sealstore bench onsale} beside a chaos run. The recorded workload is mostly
 * conflicts, so it alone leaves queues, repairs and checkpoints small.
 */
final class OnsaleLoad implements AutoCloseable {
  /** Lets the last round end before the audit, whose scans would not survive every fault. */
  private static final Duration LAST_ROUND_DURATION = Duration.ofSeconds(20);

  private final Path reportFile;
  private final Process process;

  OnsaleLoad(
      Path clientFile, Path reportFile, int visitsPerSecond, Duration duration, String... options)
      throws IOException {
    this.reportFile = reportFile;
    List<String> command = new ArrayList<>(List.of(NodeProcess.getLauncher(), "bench", "onsale"));
    command.add("--config=" + clientFile);
    command.add("--rate=" + visitsPerSecond);
    command.add("--duration=" + duration.plus(LAST_ROUND_DURATION).toSeconds());
    command.addAll(List.of("--warm-up=10", "--connections=8", "--threads=4"));
    command.addAll(List.of(options));
    process = new ProcessBuilder(command).redirectOutput(reportFile.toFile()).start();
  }

  void waitUntilMeasuring() throws IOException {
    String lastLine = "";
    while (!lastLine.equals("measurement started")) {
      String line = process.errorReader().readLine();
      if (line == null) {
        throw new IOException("onsale ended before its measurement: " + lastLine);
      }
      lastLine = line;
    }
  }

  void waitForAudit() throws IOException, InterruptedException {
    List<String> lines = process.errorReader().lines().toList();
    if (process.waitFor() != 0) {
      throw new IOException("onsale failed with output=" + lines + "; see " + reportFile);
    }
  }

  @Override
  public void close() {
    process.destroy();
  }
}
