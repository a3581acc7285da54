package io.sealstore.checks.history;

import io.sealstore.client.NamedFeed;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import tools.jackson.databind.JsonNode;

/**
 * Consumers of named feeds, which pause, acknowledge and start again at the stored position. No
 * feed may be overtaken.
 */
final class NamedFeeds {
  private final String name;
  private final String partitionPrefix;
  private final Set<String> tables;
  private final Generator generator;
  private long confirmedPosition;
  private long sentPosition;
  private long previousSentPosition;

  private NamedFeeds(String name, Set<String> tables, String partitionPrefix, long seed)
      throws Exception {
    this.name = name;
    this.tables = tables;
    this.partitionPrefix = partitionPrefix;
    generator = new Generator(seed);
    List<String> arguments = new ArrayList<>(List.of("feed", "create", name));
    for (String table : tables) {
      arguments.addAll(List.of("--table", table));
    }
    if (!partitionPrefix.isEmpty()) {
      arguments.addAll(List.of("--partition-prefix", partitionPrefix));
    }
    JsonNode result = Main.cluster.runCommand(60, arguments.toArray(String[]::new));
    if (!result.has("position")) {
      throw new IOException("feed create failed: " + result);
    }
    confirmedPosition = sentPosition = result.get("position").asLong();
  }

  static void startConsumers(SealstoreClient client, Random seeds) throws Exception {
    NamedFeeds javaFeed =
        new NamedFeeds("java", Set.of("kv", "ttl", "archive", "big"), "", seeds.nextLong());
    NamedFeeds httpFeed =
        new NamedFeeds("http", Set.of("hot", "lease", "cold"), "p1", seeds.nextLong());
    Main.startThread(() -> {
      while (Main.isRunning) {
        javaFeed.consumeInJava(client);
      }
    });
    Main.startThread(() -> {
      while (Main.isRunning) {
        httpFeed.consumeAsJson(null);
      }
    });
    if (!Main.usesTypescript()) {
      return;
    }
    NamedFeeds typescriptFeed =
        new NamedFeeds("typescript", Set.of("kv", "lease"), "p2", seeds.nextLong());
    ScriptWorker worker = new ScriptWorker(0, "typescript");
    Main.startThread(() -> {
      while (Main.isRunning) {
        typescriptFeed.consumeAsJson(worker);
      }
    });
  }

  private void pauseSometimes() {
    Main.sleepMillis(
        generator.drawPercent(15) ? generator.random.nextInt(Main.getOption("lag", 15_000)) : 50);
  }

  /**
   * An acknowledgement with an unknown outcome can arrive late, and release the log above position.
   * 0 stands for the stored position.
   */
  private void reportOvertaken(long position, Object detail) {
    boolean isAllowed =
        (position != 0 && position < sentPosition)
            || Main.OPTIONS.containsKey("disk")
            || Main.OPTIONS.containsKey("capacity");
    Main.reportViolation(
        isAllowed ? "NOTE_FEED_OVERTAKEN" : "FEED_OVERTAKEN",
        "feed="
            + name
            + " position="
            + position
            + " confirmedPosition="
            + confirmedPosition
            + " sentPosition="
            + sentPosition
            + " "
            + detail);
    Main.sleepMillis(5000);
  }

  private void consumeInJava(SealstoreClient client) {
    pauseSometimes();
    try {
      NamedFeed feed = client.openNamedFeed(name);
      Main.HISTORY.feedStarts.add(
          new History.FeedStart(name, feed.getPosition().value(), confirmedPosition, sentPosition));
      for (int count = 1 + generator.random.nextInt(60); count > 0 && Main.isRunning; count--) {
        if (!Observers.readPage(
            "named java", feed.getPosition().value(), feed::readPage, tables, partitionPrefix)) {
          reportOvertaken(feed.getPosition().value(), "");
          return;
        }
        Main.sleepMillis(generator.random.nextInt(100));
        if (generator.drawPercent(70)) {
          continue;
        }
        acknowledgeInJava(feed);
      }
    } catch (SealstoreException e) {
      if (e instanceof NotAppliedException refusal
          && refusal.getReason() == NotAppliedException.Reason.INVALID_REQUEST) {
        Main.reportViolation("FEED_ERROR", "feed=" + name + " " + e);
      }
    }
  }

  private void acknowledgeInJava(NamedFeed feed) {
    recordAcknowledgement(feed.getPosition().value());
    try {
      confirmedPosition = Math.max(confirmedPosition, feed.acknowledge(feed.getPosition()).value());
    } catch (NotAppliedException e) {
      discardAcknowledgement();
      throw e;
    }
  }

  private void recordAcknowledgement(long position) {
    previousSentPosition = sentPosition;
    sentPosition = Math.max(sentPosition, position);
  }

  /** A refused acknowledgement must never be stored, nor release any log. */
  private void discardAcknowledgement() {
    sentPosition = previousSentPosition;
    Main.countEvent("refused acknowledgements");
  }

  /** Returns null after a failure. A null worker selects HTTP. */
  private JsonNode sendRequest(
      ScriptWorker worker, String path, Map<String, Object> body, Map<String, Object> message)
      throws Exception {
    JsonNode reply;
    if (worker != null) {
      reply = worker.exchangeMessage(message);
    } else {
      try {
        reply =
            Main.JSON.readTree(
                HttpWorker.postRequest(
                        generator.selectElement(Main.cluster.listHttpUrls()), path, body, 5000)
                    .body());
      } catch (IOException e) {
        return null;
      }
    }
    String reason =
        reply.path(worker != null ? "reason" : "error").asString("").toUpperCase(Locale.ROOT);
    if (reason.equals("POSITION_TRIMMED")) {
      reportOvertaken(Long.parseLong("" + body.getOrDefault("after", 0)), reply);
    }
    if (reason.equals("INVALID_REQUEST") || reply.path("outcome").asString("").equals("ERROR")) {
      Main.reportViolation("FEED_ERROR", "feed=" + name + " " + reply);
    }
    if (path.equals("acknowledge-feed")
        && reply.path("outcome").asString("").equalsIgnoreCase("not_applied")) {
      discardAcknowledgement();
    }
    return reply.has("outcome") ? null : reply;
  }

  private void consumeAsJson(ScriptWorker worker) throws Exception {
    pauseSometimes();
    // The first page does not say where it starts, so it is checked only above the highest position
    // that can be stored.
    long position = 0;
    for (int count = 1 + generator.random.nextInt(60); count > 0 && Main.isRunning; count--) {
      JsonNode page =
          sendRequest(
              worker,
              "read-feed",
              position == 0 ? Map.of("feed", name) : Map.of("feed", name, "after", "" + position),
              Map.of("feed", name, "isOpen", position != 0));
      if (page == null) {
        return;
      }
      if (position == 0 && confirmedPosition != sentPosition) {
        position = HttpJson.decodeLong(page, "position");
      } else {
        position =
            Observers.recordJsonPage(
                "named " + name,
                tables,
                partitionPrefix,
                position == 0 ? confirmedPosition : position,
                page);
      }
      Main.sleepMillis(generator.random.nextInt(100));
      if (generator.drawPercent(70)) {
        continue;
      }
      recordAcknowledgement(position);
      JsonNode reply =
          sendRequest(
              worker,
              "acknowledge-feed",
              Map.of("feed", name, "position", "" + position),
              Map.of("feed", name, "isOpen", true, "acknowledge", "" + position));
      if (reply == null) {
        return;
      }
      confirmedPosition = Math.max(confirmedPosition, position);
      if (worker == null) {
        Main.HISTORY.feedStarts.add(
            new History.FeedStart(
                name, HttpJson.decodeLong(reply, "position"), confirmedPosition, sentPosition));
      }
    }
  }
}
