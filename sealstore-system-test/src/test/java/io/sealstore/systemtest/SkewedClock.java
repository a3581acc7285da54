package io.sealstore.systemtest;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A wall clock for chosen processes, which a test can set while they run. It starts out right. */
final class SkewedClock {
  private final Path library;
  private final Path errorFile;

  SkewedClock(Path directory) throws Exception {
    this.library = Files.createDirectories(directory).resolve("skewed-clock.so");
    this.errorFile = directory.resolve("error-seconds");
    Path source = Path.of(requireNonNull(SkewedClock.class.getResource("/skewed-clock.c")).toURI());
    CommandResult.runProcess(
            new ProcessBuilder(
                "gcc", "-shared", "-fPIC", "-o", library.toString(), source.toString()))
        .assertSuccess();
    setError(Duration.ZERO);
  }

  /** Sets by how many whole seconds the clock is ahead. */
  void setError(Duration error) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
    // The processes have mapped the file, so it must not be truncated.
    Files.write(errorFile, bytes.putLong(error.toSeconds()).array(), CREATE, WRITE);
  }

  /** Runs {@code bin/sealstore} on this clock. The nodes that it starts inherit the clock. */
  CommandResult runCommand(Object... arguments) throws Exception {
    ProcessBuilder command = CommandResult.createCommand(arguments);
    command.environment().put("LD_PRELOAD", library.toString());
    command.environment().put("CLOCK_ERROR_FILE", errorFile.toString());
    return CommandResult.runProcess(command);
  }
}
