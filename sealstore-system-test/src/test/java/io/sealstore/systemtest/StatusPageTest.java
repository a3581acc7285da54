package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.SimpleFileServer;
import io.sealstore.Key;
import io.sealstore.client.SealstoreClient;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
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
