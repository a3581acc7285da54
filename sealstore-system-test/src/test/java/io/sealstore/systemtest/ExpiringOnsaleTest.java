package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

class ExpiringOnsaleTest {
  @Test
  void passesAuditWithExpiringHoldsAndIdempotentPayments(@TempDir Path directory) throws Exception {
    try (var cluster = ProcessCluster.startCluster(directory, 0)) {
      String arguments =
          "onsale --expiring-holds --idempotent-payments --scale 0.002 --clients 32 --warm-up 0 --duration 13 --json";

      JsonNode report = cluster.runSubcommand("bench", (Object[]) arguments.split(" ")).parseJson();

      assertThat(report.get("form").asString())
          .isEqualTo("interactive+expiring-holds+idempotent-payments");
      assertThat(report.get("violations")).isEmpty();
      assertThat(report.get("commitsPerSecond").asDouble()).isPositive();
    }
  }
}
