package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.tools.local.LocalTopology;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Stale reads at a gateway with two HTTP threads, which take new connections in turn. */
@Timeout(180)
class HttpStaleReadTest {
  @Test
  void answersNewConnectionsDuringOutage(@TempDir Path directory) throws Exception {
    try (var cluster = new ProcessCluster(directory, LocalTopology.createDefault(0))) {
      ProcessBuilder command = CommandResult.createCommand(cluster.getStartArguments());
      command.environment().put("SEALSTORE_JAVA_OPTIONS", "-XX:ActiveProcessorCount=4 -Xmx512m");
      CommandResult.runProcess(command).assertSuccess();
      String url = HttpEndpoint.ofNode(cluster, "gateway-1").url();
      int firstStatus = readOnNewConnection(url, /* timeoutMillis= */ 60_000);
      if (firstStatus != 200) {
        throw new IllegalStateException("the read before the outage got status=" + firstStatus);
      }

      cluster.getNodeProcess("storage-1").sendSignal("STOP");
      try {
        assertThat(List.of(readOnNewConnection(url, 2000), readOnNewConnection(url, 2000)))
            .containsOnly(200);
      } finally {
        cluster.getNodeProcess("storage-1").sendSignal("CONT");
      }
    }
  }

  /** Returns the status of the response. */
  private static int readOnNewConnection(String url, int timeoutMillis) throws Exception {
    String body =
        """
        {"keys": [{"table": "seat", "partitionKey": "A"}],
         "options": {"stale": true, "timeoutMillis": %d}}
        """
            .formatted(timeoutMillis);
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(url + "/v1/read"))
            .header("Content-Type", "application/json")
            .POST(BodyPublishers.ofString(body))
            .build();
    try (var client = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return client.send(request, BodyHandlers.discarding()).statusCode();
    }
  }
}
