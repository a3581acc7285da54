package io.sealstore.systemtest;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code fullyReplicated} means that every replica has read its log from the device. */
class VerificationTest {
  private static final Key SEAT = Key.of("seat", "17");
  private static final String BOOKING = "booked by customer 4711";
  private static final int VALUE_BYTES = 1 << 20;

  /** The background scrubber needs 12 s for these values. */
  private static final int VALUE_COUNT = 48;

  @Test
  void keepsCommitWhoseReplicasAreDamagedOneAfterAnother(@TempDir Path directory) throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, /* tolerance= */ 1)) {
      writeValues(cluster);
      // A start indexes the newest file, and later starts rely on that index.
      cluster.killNodes();
      startAndWait(cluster);

      for (String nodeId : List.of("storage-1", "storage-2", "storage-3")) {
        cluster.killNode(nodeId);
        assertThat(damageBooking(cluster, nodeId)).as("copies before the damage").isEqualTo(1);
        startAndWait(cluster);
        if (!Files.getFileStore(directory).type().equals("tmpfs")) {
          assertThat(readDeviceBytes(cluster, nodeId)).isGreaterThan(VALUE_COUNT * VALUE_BYTES);
        }
      }

      cluster.killNodes();
      cluster.startNodes();
      assertThat(cluster.runSubcommand("get", "seat", "17").assertSuccess()).startsWith(BOOKING);
    }
  }

  private static void writeValues(ProcessCluster cluster) {
    try (var client = cluster.connectClient()) {
      for (int index = 0; index <= VALUE_COUNT; index++) {
        Key key = index < VALUE_COUNT ? Key.of("padding", "0") : SEAT;
        byte[] value = index < VALUE_COUNT ? new byte[VALUE_BYTES] : BOOKING.getBytes(ISO_8859_1);
        client.runTransaction(transaction -> {
          transaction.put(key, value);
          return true;
        });
      }
    }
  }

  private static void startAndWait(ProcessCluster cluster) throws Exception {
    cluster.startNodes();
    cluster.waitUntilStatus(status -> status.get("fullyReplicated").asBoolean());
  }

  /** Flips a bit in each copy of the booking on {@code nodeId}, and returns their count. */
  private static int damageBooking(ProcessCluster cluster, String nodeId) throws IOException {
    int copyCount = 0;
    try (Stream<Path> paths =
        Files.list(cluster.getNode(nodeId).resolveDataDirectory(cluster.getClusterFile()))) {
      for (Path path : paths.filter(found -> found.toString().endsWith(".log")).toList()) {
        int position = Files.readString(path, ISO_8859_1).indexOf(BOOKING);
        if (position >= 0) {
          try (var file = new RandomAccessFile(path.toFile(), "rwd")) {
            file.seek(position);
            file.write(BOOKING.charAt(0) ^ 1);
          }
          copyCount++;
        }
      }
    }
    return copyCount;
  }

  /** Returns the bytes that the process has read from block devices, which excludes cache hits. */
  private static long readDeviceBytes(ProcessCluster cluster, String nodeId) throws IOException {
    long pid = cluster.findProcess(nodeId).orElseThrow().pid();
    return Files.readAllLines(Path.of("/proc/" + pid + "/io")).stream()
        .filter(line -> line.startsWith("read_bytes: "))
        .mapToLong(line -> Long.parseLong(line.split(" ", 2)[1]))
        .sum();
  }
}
