package io.sealstore.systemtest;

import io.sealstore.tools.admin.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;

/** A headless Chromium, driven through the WebDriver protocol of {@code chromedriver} on PATH. */
final class Browser implements AutoCloseable {
  private static final Pattern STARTED_LINE = Pattern.compile("successfully on port (\\d+)");

  private final Process driver;
  private final HttpEndpoint session;

  Browser(Path directory) throws IOException, InterruptedException {
    Path logFile = directory.resolve("chromedriver.log");
    // With port 0, the driver selects a free IPv6 port and exits if IPv4 uses that number.
    driver =
        new ProcessBuilder("chromedriver", "--port=" + PortRanges.reserveRange())
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    try {
      session = createSession(waitForDriver(logFile), directory);
    } catch (IOException | InterruptedException | AssertionError e) {
      driver.destroyForcibly();
      throw e;
    }
  }

  void openPage(String url) throws IOException, InterruptedException {
    session.postJson("/url", Map.of("url", url)).parseJson(200);
  }

  /** Returns the value of a JavaScript expression or promise, as text. */
  String evaluateExpression(String expression) throws IOException, InterruptedException {
    var command = Map.of("script", "return " + expression, "args", List.of());
    return session.postJson("/execute/sync", command).parseJson(200).get("value").asString();
  }

  /** Waits until the text of the element with {@code id} contains a match of {@code regex}. */
  void waitForText(String id, String regex) throws IOException, InterruptedException {
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> {
          String text = evaluateExpression("document.getElementById('" + id + "').innerText");
          return Pattern.compile(regex).matcher(text).find()
              ? Optional.empty()
              : Optional.of("id=" + id + " has text=" + text);
        });
  }

  void saveScreenshot(Path file) throws IOException, InterruptedException {
    String image = session.getPath("/screenshot").parseJson(200).get("value").asString();
    Files.write(file, Base64.getDecoder().decode(image));
  }

  @Override
  public void close() throws IOException, InterruptedException {
    try {
      session.deletePath("").parseJson(200);
    } finally {
      driver.descendants().forEach(ProcessHandle::destroyForcibly);
      driver.destroyForcibly().waitFor();
    }
  }

  private static HttpEndpoint waitForDriver(Path logFile) throws IOException, InterruptedException {
    Matcher matcher = STARTED_LINE.matcher("");
    Polling.waitUntil(
        ProcessCluster.TIMEOUT,
        () -> {
          String log = Files.readString(logFile);
          return matcher.reset(log).find() ? Optional.empty() : Optional.of(log);
        });
    return new HttpEndpoint("http://127.0.0.1:" + matcher.group(1));
  }

  private static HttpEndpoint createSession(HttpEndpoint endpoint, Path directory)
      throws IOException, InterruptedException {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "--headless",
                "--disable-gpu",
                "--disable-quic",
                "--disable-dev-shm-usage",
                "--no-first-run",
                "--disable-background-networking",
                "--disable-component-update",
                "--disable-sync",
                "--window-size=1200,900",
                "--user-data-dir=" + directory.resolve("profile")));
    // Chromium's sandbox does not start as root.
    if (System.getProperty("user.name").equals("root")) {
      arguments.add("--no-sandbox");
    }
    var capabilities =
        Map.of("alwaysMatch", Map.of("goog:chromeOptions", Map.of("args", arguments)));
    JsonNode reply =
        endpoint.postJson("/session", Map.of("capabilities", capabilities)).parseJson(200);
    return new HttpEndpoint(endpoint.url() + "/session/" + reply.at("/value/sessionId").asString());
  }
}
