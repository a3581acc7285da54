package io.sealstore.tools.local;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.tools.warmup.WarmUp;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/** The detached process of one local node, with its pid file and its log. */
public final class NodeProcess {
  private static final String JVM_OPTIONS_VARIABLE = "SEALSTORE_JAVA_OPTIONS";
  private static final int LOG_TAIL_BYTES = 2000;
  private static final Duration EXEC_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Starts a command in its own process group, out of reach of the terminal's signals. The shell
   * writes the pid file, so it exists even if this JVM is killed meanwhile.
   */
  private static final String DETACH_SCRIPT = "set -m; trap '' HUP; \"$@\" & echo $! >\"$0\"";

  private final String nodeId;
  private final Path pidFile;
  private final Path logFile;
  private final List<String> arguments;
  private long logStartBytes;

  NodeProcess(Path clusterFile, String nodeId) {
    this.nodeId = nodeId;
    this.pidFile = clusterFile.resolveSibling("pids").resolve(nodeId + ".pid");
    this.logFile = clusterFile.resolveSibling("logs").resolve(nodeId + ".log");
    this.arguments = List.of("server", "--config", clusterFile.toString(), "--node", nodeId);
  }

  public Path getLogFile() {
    return logFile;
  }

  /** Returns whether {@link #launchProcess} has ever started the node. */
  boolean isLocal() {
    return Files.exists(pidFile);
  }

  /** Returns the process in the pid file, unless it has exited or the pid has been reused. */
  public Optional<ProcessHandle> findProcess() throws IOException {
    String pid = Files.exists(pidFile) ? Files.readString(pidFile).strip() : "";
    if (!pid.matches("\\d{1,18}")) {
      return Optional.empty();
    }
    String expectedSuffix = " " + String.join(" ", arguments);
    return ProcessHandle.of(Long.parseLong(pid))
        .filter(process -> readCommandLine(process).endsWith(expectedSuffix));
  }

  /** Sends {@code signal}, such as {@code STOP}, to the running node. */
  public void sendSignal(String signal) throws IOException, InterruptedException {
    long pid =
        findProcess().orElseThrow(() -> new IOException("node=" + nodeId + " has exited")).pid();
    if (new ProcessBuilder("bash", "-c", "kill -" + signal + " " + pid).start().waitFor() != 0) {
      throw new IOException("could not send signal=" + signal + " to node=" + nodeId);
    }
  }

  /**
   * On Linux, the command line is also empty during an exec. Only a process that has exited lacks
   * an executable too.
   */
  private static String readCommandLine(ProcessHandle process) {
    Path executable = Path.of("/proc", Long.toString(process.pid()), "exe");
    long startNanos = System.nanoTime();
    Optional<String> commandLine = process.info().commandLine();
    while (commandLine.isEmpty()
        && Files.exists(executable)
        && System.nanoTime() - startNanos < EXEC_TIMEOUT.toNanos()) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(1));
      commandLine = process.info().commandLine();
    }
    return commandLine.orElse("");
  }

  /** Returns the path of the {@code bin/sealstore} that started this process. */
  public static String getLauncher() {
    String launcher = System.getProperty("sealstore.launcher");
    if (launcher == null) {
      throw new IllegalStateException("property sealstore.launcher is not set: use bin/sealstore");
    }
    return launcher;
  }

  /** Starts the node through {@code bin/sealstore}. The user's JVM options take precedence. */
  void launchProcess(String jvmOptions, boolean isWarmUpEnabled)
      throws IOException, InterruptedException {
    String launcher = getLauncher();
    Files.createDirectories(pidFile.getParent());
    Files.createDirectories(logFile.getParent());
    logStartBytes = logFile.toFile().length();
    var command =
        new ArrayList<>(List.of("bash", "-c", DETACH_SCRIPT, pidFile.toString(), launcher));
    command.addAll(arguments);
    var builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(Redirect.appendTo(logFile.toFile()));
    builder.environment().merge(JVM_OPTIONS_VARIABLE, jvmOptions, (user, own) -> own + " " + user);
    builder.environment().put(WarmUp.VARIABLE_NAME, Boolean.toString(isWarmUpEnabled));
    if (builder.start().waitFor() != 0) {
      throw createStartFailure();
    }
  }

  /** Returns an exception with the end of what the node has logged since {@link #launchProcess}. */
  IOException createStartFailure() throws IOException {
    try (var log = new RandomAccessFile(logFile.toFile(), "r")) {
      int tailBytes = Math.clamp(log.length() - logStartBytes, 0, LOG_TAIL_BYTES);
      byte[] tail = new byte[tailBytes];
      log.seek(log.length() - tailBytes);
      log.readFully(tail);
      return new IOException(
          "node=%s failed to start; log=%s ends with:\n%s"
              .formatted(nodeId, logFile, new String(tail, UTF_8).strip()));
    }
  }
}
