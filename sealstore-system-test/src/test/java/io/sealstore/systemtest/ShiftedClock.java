package io.sealstore.systemtest;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;

/** A wall clock that a test can move while the processes that use it run. */
final class ShiftedClock {
  private final Path libraryFile;
  private final Path offsetFile;

  ShiftedClock(Path directory) throws IOException, InterruptedException {
    libraryFile = Files.createDirectories(directory).resolve("clock_offset.so");
    offsetFile = directory.resolve("offset");
    CommandResult.runProcess(
            new ProcessBuilder(
                "gcc",
                "-shared",
                "-fPIC",
                "-o",
                libraryFile.toString(),
                "src/test/resources/clock_offset.c"))
        .assertSuccess();
    setOffset(Duration.ZERO);
  }

  /** Does not truncate the file, which the processes have mapped. */
  void setOffset(Duration offset) throws IOException {
    var bytes = ByteBuffer.allocate(Long.BYTES).order(ByteOrder.nativeOrder());
    Files.write(offsetFile, bytes.putLong(offset.toSeconds()).array(), CREATE, WRITE);
  }

  /** Runs {@code bin/sealstore}, which uses this clock like all processes that it starts. */
  CommandResult runCommand(Object... arguments) throws IOException, InterruptedException {
    ProcessBuilder command = CommandResult.createCommand(arguments);
    command.environment().put("LD_PRELOAD", libraryFile.toString());
    command.environment().put("CLOCK_OFFSET_FILE", offsetFile.toString());
    return CommandResult.runProcess(command);
  }
}
