package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;
import jdk.jfr.consumer.RecordedEvent;
import jdk.jfr.consumer.RecordingFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The names that a command has written survive a power loss. Flight Recorder shows its fsyncs. */
@ExtendWith(SharedCluster.class)
class DurableOutputTest {
  private final ProcessCluster cluster;
  @TempDir Path directory;
  @TempDir Path recordingDirectory;

  DurableOutputTest(ProcessCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void syncsDirectoriesOfBackup() throws Exception {
    Path target = directory.resolve("backups/first");
    assertDirectoriesAreSynced("backup", "--config", cluster.getClusterFile(), "--to", target);
  }

  @Test
  void syncsDirectoryOfExport() throws Exception {
    cluster.runSubcommand("put", "durable", "key", "--value", "value").assertSuccess();
    Path target = directory.resolve("export.jsonl");
    assertDirectoriesAreSynced(
        "export", "--config", cluster.getClusterFile(), "--to", target, "durable");
  }

  @Test
  void syncsDirectoriesOfCredentials() throws Exception {
    Path target = directory.resolve("cluster");
    assertDirectoriesAreSynced("init", "--dir", target, "--hosts=a.invalid", "--tolerance=0");
    assertDirectoriesAreSynced("credentials", "renew", "--config", target.resolve("cluster.toml"));
  }

  /** Expects an fsync of each directory that the command changes, after its last change. */
  private void assertDirectoriesAreSynced(Object... arguments) throws Exception {
    Map<Path, Instant> earlierTimes = readModificationTimes();

    Map<Path, Instant> syncTimes = recordSyncTimes(arguments);

    Map<Path, Instant> changeTimes = readModificationTimes();
    changeTimes.entrySet().removeAll(earlierTimes.entrySet());
    assertThat(changeTimes).isNotEmpty();
    changeTimes.forEach((path, changeTime) ->
        assertThat(syncTimes.get(path)).as("fsync of directory=%s", path).isAfter(changeTime));
  }

  /** Runs a command, and returns the end of the last fsync of each path. */
  private Map<Path, Instant> recordSyncTimes(Object... arguments) throws Exception {
    Path recordingFile = recordingDirectory.resolve("recording.jfr");
    ProcessBuilder command = CommandResult.createCommand(arguments);
    command
        .environment()
        .put(
            "SEALSTORE_JAVA_OPTIONS",
            // By default, events are timed by the CPU's counter, which drifts from the wall clock.
            "-XX:+UnlockExperimentalVMOptions -XX:-UseFastUnorderedTimeStamps "
                + "-XX:StartFlightRecording:settings=none,+jdk.FileForce#enabled=true,filename="
                + recordingFile);
    CommandResult.runProcess(command).assertSuccess();
    Map<Path, Instant> times = new HashMap<>();
    for (RecordedEvent event : RecordingFile.readAllEvents(recordingFile)) {
      times.merge(
          Path.of(event.getString("path")),
          event.getEndTime(),
          (first, second) -> first.isAfter(second) ? first : second);
    }
    return times;
  }

  private Map<Path, Instant> readModificationTimes() throws Exception {
    Map<Path, Instant> times = new HashMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isDirectory).toList()) {
        times.put(path, Files.getLastModifiedTime(path).toInstant());
      }
    }
    return times;
  }
}
