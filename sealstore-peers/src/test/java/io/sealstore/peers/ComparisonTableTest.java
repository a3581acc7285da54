package io.sealstore.peers;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class ComparisonTableTest {
  @Test
  void comparesMedianRunWithBestPeerRun() {
    String table =
        ComparisonTable.formatTable(
            List.of(
                formatRun("sealstore", 900, true),
                formatRun("sealstore", 500, true),
                formatRun("sealstore", 600, true),
                formatRun("etcd", 100, true),
                formatRun("valkey", 200, false),
                formatRun("valkey", 50, true)));

    assertThat(table.replaceAll(" +", " "))
        .contains("| sealstore | 8 | 600 | 900 | 500 | 1.0 | 2.0 | 3.0 | 0.5 | passed |")
        .contains("| valkey | 8 | 50 | 200 | 50 | 1.0 | 2.0 | 3.0 | 0.5 | FAILED |")
        .contains("3.0x the best run of the best peer (valkey)");
  }

  private static String formatRun(String store, int commitsPerSecond, boolean auditPassed) {
    return """
    {"store":"%s","stealPercent":0.5,"report":{"clientCount":8,"commitsPerSecond":%d,\
    "coldP99Millis":1,"hotP99Millis":2,"serverCpuMicrosPerCommit":3,"auditPassed":%b}}\
    """
        .formatted(store, commitsPerSecond, auditPassed);
  }
}
