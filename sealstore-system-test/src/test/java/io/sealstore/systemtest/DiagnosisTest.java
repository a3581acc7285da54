package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.tools.admin.Polling;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The probe address and the log of slow requests, on a cluster of processes with TLS. */
class DiagnosisTest {
  private static final String TRACE_ID = "0af7651916cd43dd8448eb211c80319c";

  @TempDir static Path directory;
  private static SecureCluster secure;

  @BeforeAll
  static void startCluster() throws Exception {
    secure = SecureCluster.startCluster(directory);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    secure.close();
  }

  @Test
  void servesOnlyProbesWithoutCertificate() throws Exception {
    ProcessCluster cluster = secure.cluster();
    String address = "127.0.0.1:" + PortRanges.reserveRange();
    cluster.killNode("gateway-2");
    String text = Files.readString(cluster.getClusterFile());
    Files.writeString(
        cluster.getClusterFile(),
        text.replaceFirst("id = .gateway-2.\n", "$0probe_address = '" + address + "'\n"));
    cluster.startNodes();

    var probe = new HttpEndpoint("http://" + address);
    assertThat(probe.getPath("/health").parseJson(200).get("node").asString())
        .isEqualTo("gateway-2");
    assertThat(probe.getPath("/ready").parseJson(200).get("ready").asBoolean()).isTrue();
    for (String path : List.of("/", "/metrics", "/status.json", "/hot-keys.json", "/v1/changes")) {
      assertThat(probe.getPath(path).status()).as(path).isEqualTo(404);
    }
    assertThat(probe.postJson("/v1/read", "{}").status()).isEqualTo(404);
  }

  @Test
  void logsStagesOfSlowRequestsWithTraceIdOfEachClient() throws Exception {
    try (SealstoreClient client = secure.connectClient("read-write")) {
      TransactionOptions options = TransactionOptions.DEFAULT.withTraceId("java-1");
      Key key = Key.of("seat", "A1");
      pauseUntilLogged(
          "kind=COMMIT traceId=java-1 durationMillis=\\d+ stageMillis=\\[[^]]*log=\\d{3}.* result=COMMITTED",
          () -> client.commitConditionally(options, Map.of(), writes -> writes.delete(key)));
      pauseUntilLogged(
          "kind=READ traceId=java-1 durationMillis=\\d+ stageMillis=\\[barrier=\\d{3}",
          () -> client.runReadOnly(options, tx -> tx.get(key)));
    }
    String header = "-Htraceparent:00-" + TRACE_ID + "-b7ad6b7169203331-01";
    String body = "{'keys':[{'table':'seat','partitionKey':'A1'}]}";
    pauseUntilLogged(
        "traceId=" + TRACE_ID,
        () -> secure.postJsonTo("gateway-1", "read-only", "/v1/read", body, header));
    String program =
        """
        import sys
        from sealstore import Client, Key, use_trace_id
        client = Client(sys.argv[1], sys.argv[2])
        with use_trace_id("python-1"):
            for _ in range(20):
                client.run_transaction(lambda tx: tx.get(Key("seat", "A1")))
        """;
    String url = secure.getUrl("gateway-1");
    String credentials = directory.resolve("credentials").toString();
    pauseUntilLogged(
        "traceId=python-1",
        () -> PythonClientTest.runPython(url, "-c", program, url, credentials).assertSuccess());
  }

  /** Repeats {@code request}, and pauses the storage node until a pause has delayed it. */
  private static void pauseUntilLogged(String regex, Callable<?> request) throws Exception {
    String pid = Long.toString(secure.cluster().findProcess("storage-1").orElseThrow().pid());
    var pauseCommand =
        new ProcessBuilder("sh", "-c", "kill -STOP $0; sleep 0.3; kill -CONT $0", pid);
    var isStopping = new AtomicBoolean();
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      Future<?> load =
          executor.submit(() -> {
            while (!isStopping.get()) {
              request.call();
            }
            return true;
          });
      try {
        Polling.waitUntil(
            ProcessCluster.TIMEOUT,
            () -> {
              CommandResult.runProcess(pauseCommand).assertSuccess();
              return load.isDone() || Pattern.compile(regex).matcher(secure.readLogs()).find()
                  ? Optional.empty()
                  : Optional.of("no log has regex=" + regex);
            });
      } finally {
        isStopping.set(true);
      }
      load.get();
    }
  }
}
