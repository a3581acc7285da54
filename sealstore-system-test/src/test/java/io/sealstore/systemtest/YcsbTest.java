package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.ycsb.SealstoreBinding;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.Vector;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import site.ycsb.ByteIterator;
import site.ycsb.Status;
import site.ycsb.StringByteIterator;

/** Runs the YCSB binding and the unmodified YCSB client on a real cluster. */
class YcsbTest {
  private static ProcessCluster cluster;
  private static SealstoreBinding binding;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = ProcessCluster.startCluster(directory, 0);
    var properties = new Properties();
    properties.setProperty("sealstore.config", cluster.getClusterFile().toString());
    properties.setProperty("fieldcount", "1");
    binding = new SealstoreBinding();
    binding.setProperties(properties);
    binding.init();
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void passesIntegrityCheckInAllWorkloads() throws Exception {
    Path script = Path.of(System.getProperty("sealstore.launcher"), "../../scripts/benchmark");
    var command =
        new ProcessBuilder(
            script.normalize().toString(),
            "ycsb",
            "--config",
            cluster.getClusterFile().toString(),
            "--records",
            "2000",
            "--operations",
            "1000",
            "--duration",
            "120",
            "--threads",
            "4",
            "--classpath",
            System.getProperty("java.class.path"));

    String table = CommandResult.runProcess(command).assertSuccess().replace(" ", "");

    for (String workload : List.of("a", "b", "c", "d", "f")) {
      assertThat(table).containsPattern("\\|" + workload + "\\|\\d+\\|[1-9]\\d*\\|0\\|");
    }
    // The duration is only a timeout: a run that it ends has fewer verified reads.
    assertThat(table).containsPattern("\\|c\\|\\d+\\|1000\\|0\\|");
    assertThat(table).containsPattern("\\|e\\|\\d+\\|0\\|0\\|.*scan");
  }

  /** YCSB's integrity check does not cover scans. */
  @Test
  void scansInKeyOrderAcrossPartitions() {
    List<String> keys = List.of("user1", "user10", "user109", "user11", "user5", "user990");
    keys.reversed().forEach(key -> binding.insert("ordered", key, toFields(Map.of("key", key))));

    assertThat(scanKeys("user1", 100)).isEqualTo(keys);
    assertThat(scanKeys("user100", 3)).containsExactly("user109", "user11", "user5");
  }

  @Test
  void updatesOnlyGivenFields() {
    binding.insert("fields", "user1", toFields(Map.of("a", "1", "b", "2", "c", "3")));
    binding.update("fields", "user1", toFields(Map.of("b", "4")));

    Map<String, ByteIterator> result = new HashMap<>();
    assertThat(binding.read("fields", "user1", Set.of("a", "b"), result)).isEqualTo(Status.OK);
    assertThat(StringByteIterator.getStringMap(result)).isEqualTo(Map.of("a", "1", "b", "4"));
    binding.delete("fields", "user1");
    assertThat(binding.read("fields", "user1", null, result)).isEqualTo(Status.NOT_FOUND);
  }

  @SuppressWarnings("JdkObsolete") // YCSB's interface requires a Vector.
  private static List<String> scanKeys(String startKey, int recordCount) {
    var rows = new Vector<HashMap<String, ByteIterator>>();
    assertThat(binding.scan("ordered", startKey, recordCount, null, rows)).isEqualTo(Status.OK);
    return rows.stream().map(row -> row.get("key").toString()).toList();
  }

  private static Map<String, ByteIterator> toFields(Map<String, String> fields) {
    return StringByteIterator.getByteIteratorMap(fields);
  }
}
