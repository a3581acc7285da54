package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.SimpleFileServer;
import io.sealstore.Key;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.tools.admin.Polling;
import io.sealstore.tools.local.LocalTopology;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The status page in a real browser. It leaves a screenshot in {@code target/status-page.png}. */
@ExtendWith(SharedCluster.class)
class StatusPageTest {
  private static final String MARKUP = "<img src=x onerror=\"document.title='changed'\"></td>&amp;";
  private static final Key HOT_KEY = Key.of("<b>seat</b>", MARKUP, "<script>alert(1)</script>");

  /** Equals {@code FETCH_TIMEOUT_MILLIS} of status.js. */
  private static final Duration PAGE_FETCH_TIMEOUT = Duration.ofSeconds(8);

  @TempDir Path directory;
  private final ProcessCluster cluster;

  StatusPageTest(ProcessCluster cluster) {
    this.cluster = cluster;
  }

  @Test
  void showsLoadAndKeepsKeysAsText() throws Exception {
    var isStopping = new AtomicBoolean();
    try (SealstoreClient client = cluster.connectClient();
        var executor = Executors.newVirtualThreadPerTaskExecutor();
        var browser = new Browser(directory)) {
      List<Future<?>> writers = new ArrayList<>();
      for (int index = 0; index < 8; index++) {
        writers.add(executor.submit(() -> updateHotKey(client, isStopping)));
      }
      try {
        checkStatusPage(browser);
      } finally {
        isStopping.set(true);
      }
      for (Future<?> writer : writers) {
        writer.get();
      }
      checkWriteFromOtherOrigin(browser, client);
    }
  }

  @Test
  void showsNoHealthyStateWhileServingNodeIsSilent() throws Exception {
    try (var browser = new Browser(directory)) {
      openHealthyPage(browser);

      String state =
          browser.evaluateExpression(
              """
              new Promise(resolve => window.fetch = path => new Promise(() => {
                if (path === 'status.json') setTimeout(resolve, 4000);
              })).then(() => document.getElementById('state').innerText)
              """);

      assertThat(state).isEqualTo("Unknown");
    }
  }

  @Test
  void showsMissingEpochHistoryAsUnknown() throws Exception {
    try (var browser = new Browser(directory)) {
      openHealthyPage(browser);

      rewriteDocument(
          browser,
          "status.json",
          "({...body, status: body.status && {...body.status, epochChanges: []}})");

      browser.waitForText("epochs", "Unknown|No epoch");
      assertThat(browser.evaluateExpression("document.getElementById('epochs').innerText"))
          .contains("Unknown");
    }
  }

  @Test
  void escapesInvisibleCharactersOfKeys() throws Exception {
    try (var browser = new Browser(directory)) {
      openHealthyPage(browser);

      rewriteDocument(
          browser,
          "hot-keys.json",
          """
          [{conflictCount: 987654, key: {
            table: ' a b ', partitionKey: 'a  b', sortKey: String.fromCharCode(0x202e, 0x5c)}}]
          """);

      browser.waitForText("hot-keys", "987,654");
      assertThat(browser.evaluateExpression("document.getElementById('hot-keys').innerText"))
          .contains("\\x{20}a b\\x{20}\ta\\x{20} b\t\\x{202e}\\x{5c}\t");
    }
  }

  /** The cluster has a small heap, and a memory limit that a few puts exceed. */
  @Test
  void showsEveryDegradation() throws Exception {
    try (var ownCluster =
            new ProcessCluster(
                directory.resolve("cluster"), new LocalTopology(1, 0, 1, 0, 1, 2, 2));
        var browser = new Browser(directory)) {
      ProcessBuilder start = CommandResult.createCommand(ownCluster.getStartArguments());
      start
          .environment()
          .put("SEALSTORE_JAVA_OPTIONS", "-Xmx256m -Dsealstore.readerMemoryLimitMiB=16");
      String layoutUrl = "http://127.0.0.1:" + (ownCluster.getBasePort() + 1);
      assertThat(CommandResult.runProcess(start).assertSuccess())
          .contains("Status page: " + layoutUrl);
      ownCluster.runSubcommand("status", "--wait", "--check").assertSuccess();
      browser.openPage(HttpEndpoint.ofNode(ownCluster, "gateway-1").url());
      browser.waitForText("state", "^Available, fully replicated$");
      browser.evaluateExpression(
          "getSelection().selectAllChildren(document.querySelector('#nodes td'))");

      ownCluster.getNodeProcess("reader-2").sendSignal("STOP");
      ownCluster.killNode("gateway-2");
      browser.waitForText("problems", "No heartbeat arrives from nodes=.reader-2, gateway-2");
      browser.waitForText("state", "^Available, with problems$");
      assertThat(ownCluster.runSubcommand("status", "--check").exitCode()).isEqualTo(3);
      assertThat(new HttpEndpoint(layoutUrl).getPath("/metrics").body())
          .contains(
              "cluster_available 1.0", "cluster_fully_replicated 1.0", "cluster_problems 1.0");

      checkRefusals(ownCluster, browser);
      browser.waitForText("nodes", "reader-2\tdown\treader\t\t[1-9]");

      ownCluster.killNode("layout-1");
      browser.waitForText("problems", "No layout server answers.*Start nodes=.layout-1");
      browser.waitForText("commit-rate", "^[0–]$");
      assertThat(browser.evaluateExpression("getSelection().toString()")).isEqualTo("layout-1");
      assertThat(ownCluster.runSubcommand("status", "--check").exitCode()).isEqualTo(3);
    }
  }

  @Test
  void answersHotKeysWithinTimeoutOfPageWhileReaderAndLayoutServerArePaused() throws Exception {
    try (var ownCluster =
        new ProcessCluster(directory.resolve("cluster"), new LocalTopology(1, 1, 1, 0, 1, 2, 1))) {
      ownCluster.startNodes();
      ownCluster.getNodeProcess("layout-3").sendSignal("STOP");
      ownCluster.getNodeProcess("reader-2").sendSignal("STOP");
      long startNanos = System.nanoTime();

      HttpEndpoint.ofNode(ownCluster, "gateway-1").getPath("/hot-keys.json").parseJson(200);

      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(PAGE_FETCH_TIMEOUT);
    }
  }

  private void openHealthyPage(Browser browser) throws Exception {
    browser.openPage(HttpEndpoint.ofNode(cluster, "storage-1").url());
    browser.waitForText("state", "^Available, fully replicated$");
  }

  /**
   * Gives the page the value of {@code expression} instead of each {@code body} of {@code path}.
   */
  private static void rewriteDocument(Browser browser, String path, String expression)
      throws Exception {
    browser.evaluateExpression(
        """
        String(window.fetch = (original => async (path, options) => {
          const response = await original(path, options);
          const body = await response.clone().json();
          return path === '%s' ? Response.json(%s) : response;
        })(window.fetch))
        """
            .formatted(path, expression));
  }

  private static void checkRefusals(ProcessCluster ownCluster, Browser browser) throws Exception {
    try (SealstoreClient client = ownCluster.connectClient()) {
      Polling.waitUntil(
          ProcessCluster.TIMEOUT,
          () -> {
            try {
              // The partition becomes too large to be evicted.
              Key key = Key.of("blob", "p", UUID.randomUUID().toString());
              client.commitConditionally(Map.of(), writes -> writes.put(key, new byte[500_000]));
            } catch (NotAppliedException e) {
              assertThat(e.getReason()).isEqualTo(NotAppliedException.Reason.MEMORY_FULL);
            }
            return Optional.of(browser.evaluateExpression("document.body.innerText"))
                .filter(text ->
                    !text.contains("memory full: ")
                        || !text.contains("Available, refusing requests"));
          });
    }
  }

  private void checkStatusPage(Browser browser) throws Exception {
    browser.openPage(HttpEndpoint.ofNode(cluster, "storage-1").url());
    browser.waitForText("state", "^Available, fully replicated$");
    browser.waitForText("nodes", "storage-1\tup\tstorage\tstripe 0");
    browser.waitForText("nodes", "reader-1\tup\treader\t\t\\d+");
    browser.waitForText("epochs", "1\tbootstrap\t");
    browser.waitForText("commit-rate", "^[1-9][\\d,]*$");
    browser.waitForText("commit-latency", "^[\\d.]+ / [\\d.]+ ms$");
    browser.waitForText("read-latency", "^[\\d.]+ / [\\d.]+ ms$");
    browser.waitForText(
        "hot-keys",
        Pattern.quote(String.join("\t", HOT_KEY.getTable(), MARKUP, HOT_KEY.getSortKey())));
    browser.saveScreenshot(Path.of("target/status-page.png"));

    assertThat(browser.evaluateExpression("document.querySelectorAll('td *').length"))
        .isEqualTo("0");
    assertThat(browser.evaluateExpression("document.title")).isEqualTo("Sealstore status");
  }

  /** The test's own page, on another port, has no content security policy to stop the requests. */
  private void checkWriteFromOtherOrigin(Browser browser, SealstoreClient client) throws Exception {
    var server =
        SimpleFileServer.createFileServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            Files.createDirectory(directory.resolve("site")),
            SimpleFileServer.OutputLevel.NONE);
    server.start();
    try {
      browser.openPage("http://127.0.0.1:" + server.getAddress().getPort());
      String results =
          browser.evaluateExpression(
              """
              Promise.allSettled(['no-cors', 'cors'].map(mode => fetch('%s/v1/commit', {
                mode, method: 'POST', headers: {'Content-Type': 'application/json'},
                body: '{"puts": [{"key": {"table": "origin", "partitionKey": "p"}, "value": ""}]}'
              }))).then(results => results.map(result => result.status).join())
              """
                  .formatted(HttpEndpoint.ofNode(cluster, "gateway-1").url()));

      assertThat(results).isEqualTo("fulfilled,rejected");
      assertThat(client.runReadOnly(tx -> tx.get(Key.of("origin", "p"))).value()).isEmpty();
    } finally {
      server.stop(0);
    }
  }

  private static void updateHotKey(SealstoreClient client, AtomicBoolean isStopping) {
    while (!isStopping.get()) {
      client.runTransaction(tx -> {
        tx.put(HOT_KEY, new byte[] {(byte) (tx.get(HOT_KEY).orElse(new byte[1])[0] + 1)});
        return true;
      });
    }
  }
}
