package io.sealstore.checks.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.ChangeFilter;
import io.sealstore.Position;
import io.sealstore.client.Change;
import io.sealstore.client.ChangeFeed;
import io.sealstore.client.ChangePage;
import io.sealstore.client.CommittedTransaction;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import tools.jackson.databind.JsonNode;

/** Change feed subscribers, table scans and outcome lookups. */
final class Observers {
  static volatile long mainFeedPosition;

  /**
   * A table name that starts with # selects counters, and must be the only one. Returns null after
   * a failure.
   */
  static History.TableScan scanTables(
      SealstoreClient client, List<String> tables, int pageDelayMillis) {
    History.Call call = JavaWorker.createCall("java", "tableScan");
    Map<History.RecordKey, History.Row> rows = new HashMap<>();
    BiConsumer<History.RecordKey, History.Row> addRow =
        (key, row) -> {
          if (rows.put(key, row) != null) {
            Main.reportViolation("TABLE_SCAN_DUPLICATE", "key=" + key);
          }
        };
    try {
      call.position =
          (tables.getFirst().startsWith("#")
                  ? client.scanCounterTable(
                      TransactionOptions.DEFAULT,
                      tables.getFirst().substring(1),
                      page ->
                          page.forEach(counter ->
                              addRow.accept(
                                  History.RecordKey.fromKey(counter.key()).toCounter(),
                                  new History.Row(
                                      History.RecordKey.fromKey(counter.key()).sortKey(),
                                      "" + counter.value(),
                                      -1,
                                      -1))))
                  : client.scanTables(
                      TransactionOptions.DEFAULT,
                      tables,
                      page -> {
                        page.forEach(record ->
                            addRow.accept(
                                History.RecordKey.fromKey(record.key()),
                                JavaWorker.convertRecord(record)));
                        if (Main.isRunning
                            && System.currentTimeMillis() < call.startMillis + 10_000) {
                          Main.sleepMillis(pageDelayMillis);
                        }
                      }))
              .value();
    } catch (RuntimeException e) {
      JavaWorker.finishCall(call, JavaWorker.recordFailure(call, e));
      return null;
    }
    JavaWorker.finishCall(call, History.Outcome.READ_ONLY);
    History.TableScan scan = new History.TableScan(call, tables, rows);
    Main.HISTORY.scans.add(scan);
    return scan;
  }

  static boolean readPage(
      String subscriber, ChangeFeed feed, Set<String> tables, String partitionPrefix) {
    return readPage(
        subscriber, feed.getPosition().value(), feed::readPage, tables, partitionPrefix);
  }

  /** Returns false if the position is trimmed. */
  static boolean readPage(
      String subscriber,
      long after,
      Supplier<ChangePage> feed,
      Set<String> tables,
      String partitionPrefix) {
    ChangePage page;
    try {
      page = feed.get();
    } catch (NotAppliedException e) {
      Main.countEvent("feed " + subscriber + " " + e.getReason());
      if (e.getReason() == NotAppliedException.Reason.POSITION_TRIMMED) {
        if (subscriber.equals("main")) {
          Main.printLine("main feed: " + e.getMessage());
        }
        return false;
      }
      if (e.getReason() != NotAppliedException.Reason.TIMEOUT
          && e.getReason() != NotAppliedException.Reason.OVERLOADED) {
        Main.reportViolation("FEED_ERROR", "after=" + after + " " + e);
      }
      Main.sleepMillis(50);
      return true;
    }
    List<History.FeedCommit> commits = new ArrayList<>();
    for (CommittedTransaction transaction : page.transactions()) {
      Map<History.RecordKey, History.FeedChange> changes = new HashMap<>();
      for (Change change : transaction.changes()) {
        History.RecordKey key = History.RecordKey.fromKey(change.key());
        boolean isCounter = change.kind() == Change.Kind.COUNTER;
        String value =
            isCounter
                ? change.counterValue() == 0 ? null : "" + change.counterValue()
                : change.kind() == Change.Kind.PUT ? History.summarizeValue(change.value()) : null;
        if (changes.put(
                isCounter ? key.toCounter() : key,
                new History.FeedChange(
                    value,
                    change.expiryTime().map(Instant::toEpochMilli).orElse(0L),
                    change.isExpired()))
            != null) {
          Main.reportViolation("FEED_DUPLICATE_KEY", "key=" + key);
        }
      }
      commits.add(
          new History.FeedCommit(
              transaction.position().value(),
              transaction.commitTime().map(Instant::toEpochMilli).orElse(0L),
              System.currentTimeMillis(),
              Map.copyOf(changes)));
    }
    Main.HISTORY.pages.add(
        new History.FeedPage(
            subscriber,
            tables,
            partitionPrefix,
            after,
            page.resumePosition().value(),
            commits,
            page.logTime().map(Instant::toEpochMilli).orElse(0L),
            System.currentTimeMillis()));
    return true;
  }

  static void followMainFeed(SealstoreClient client) {
    Set<String> tables = new HashSet<>();
    if (Main.OPTIONS.containsKey("filler")
        || Main.OPTIONS.containsKey("keyfiller")
        || Nemesis.usesSingleFaults()) {
      tables.addAll(Generator.TABLES);
      tables.add("mark");
    }
    while (true) {
      ChangeFeed feed = client.openChangeFeed(new Position(mainFeedPosition), tables);
      while (readPage("main", feed, tables, "")) {
        mainFeedPosition = feed.getPosition().value();
      }
      History.TableScan scan;
      do {
        scan = scanTables(client, List.of("ttl"), 0);
      } while (scan == null);
      Main.HISTORY.gaps.add(new History.FeedGap(mainFeedPosition, scan.call().position, scan));
      mainFeedPosition = scan.call().position;
    }
  }

  /** Starts at the version of a recently read record, which is often inside an entry. */
  static void replayFeed(SealstoreClient client, Generator generator) {
    History.Row row = Generator.RECENT_ROWS.get(generator.createKey("kv"));
    Set<String> tables =
        new HashSet<>(
            List.of(
                generator.selectElement(List.of("hot", "kv", "big")),
                generator.selectElement(List.of("ttl", "cold", "hot", "lease"))));
    String partitionPrefix = generator.selectElement(List.of("", "", "p", "p1", "p22"));
    ChangeFeed feed =
        client.openChangeFeed(
            TransactionOptions.DEFAULT,
            new Position(
                row == null || row.version() <= 0 ? Generator.recentPosition : row.version()),
            new ChangeFilter(List.copyOf(tables), partitionPrefix));
    for (int count = 0;
        count < 12 && Main.isRunning && readPage("replay", feed, tables, partitionPrefix);
        count++) {
      Main.sleepMillis(generator.random.nextInt(40));
    }
  }

  static void followEvents(Generator generator) {
    Set<String> tables = Set.of("hot", "ttl", "kv");
    long position = 0;
    while (Main.isRunning) {
      HttpURLConnection connection = null;
      try {
        connection =
            (HttpURLConnection)
                URI.create(
                        generator.selectElement(Main.cluster.listHttpUrls())
                            + "/v1/changes?table=hot&table=ttl&table=kv&after=0")
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
        connection.setRequestProperty("Last-Event-ID", "" + position);
        connection.setConnectTimeout(1000);
        connection.setReadTimeout(2500);
        if (connection.getResponseCode() == 410) {
          position = Math.max(position, mainFeedPosition);
          Main.countEvent("feed events 410");
        } else if (connection.getResponseCode() != 200 && connection.getResponseCode() != 503) {
          Main.reportViolation(
              "FEED_ERROR", new String(connection.getErrorStream().readAllBytes(), UTF_8));
        }
        BufferedReader reader =
            new BufferedReader(
                new InputStreamReader(connection.getInputStream(), StandardCharsets.UTF_8));
        String id = null;
        String data = null;
        int remainingCount = generator.random.nextInt(20000);
        for (String line;
            remainingCount-- > 0
                && (line = reader.readLine()) != null
                && !line.equals("event: failure"); ) {
          if (line.startsWith("id: ")) {
            id = line.substring(4);
          }
          if (line.startsWith("data: ")) {
            data = line.substring(6);
          }
          if (!line.isEmpty() || id == null) {
            continue;
          }
          Main.HISTORY.pages.add(
              new History.FeedPage(
                  "events",
                  tables,
                  "",
                  position,
                  Long.parseLong(id),
                  data == null ? List.of() : List.of(decodeEvent(Main.JSON.readTree(data))),
                  0,
                  System.currentTimeMillis()));
          position = Long.parseLong(id);
          id = data = null;
        }
      } catch (IOException e) {
        Main.sleepMillis(100);
      } finally {
        if (connection != null) {
          connection.disconnect();
        }
      }
    }
  }

  /** Records a page in the format of /v1/read-feed, and returns its position. */
  static long recordJsonPage(
      String subscriber, Set<String> tables, String partitionPrefix, long after, JsonNode page) {
    long position = HttpJson.decodeLong(page, "position");
    Main.HISTORY.pages.add(
        new History.FeedPage(
            subscriber,
            tables,
            partitionPrefix,
            after,
            position,
            page.get("transactions").valueStream().map(Observers::decodeEvent).toList(),
            HttpJson.decodeLong(page, "logTimeMillis"),
            System.currentTimeMillis()));
    return position;
  }

  /**
   * Follows readChanges of the TypeScript client, and continues at the main subscriber's position
   * after a trim.
   */
  static void followTypescriptFeed(ScriptWorker worker, long logId) throws IOException {
    Set<String> tables = Set.of("kv", "lease", "hot");
    boolean isOpen = false;
    for (long position = mainFeedPosition; Main.isRunning; ) {
      JsonNode page =
          worker.exchangeMessage(
              Map.of(
                  "readChanges",
                  tables,
                  "partitionPrefix",
                  "p1",
                  "after",
                  "" + position,
                  "logId",
                  "" + logId,
                  "isOpen",
                  isOpen));
      isOpen = page.has("transactions");
      if (isOpen) {
        position = recordJsonPage("typescript", tables, "p1", position, page);
      } else if (page.path("reason").asString("").equals("POSITION_TRIMMED")) {
        position = Math.max(position, mainFeedPosition);
      } else if (page.get("outcome").asString().equals("ERROR")) {
        Main.reportViolation("FEED_ERROR", "" + page);
      }
      if (!isOpen) {
        Main.sleepMillis(100);
      }
    }
  }

  static void recordForgottenResolution(History.Call call) {
    Main.countEvent("forgotten resolutions");
    if (call.forgottenResolutionMillis == 0) {
      call.forgottenResolutionMillis = System.currentTimeMillis();
    }
    if (call.idempotencyKey == null) {
      Main.reportViolation("OUTCOME_FORGOTTEN", "" + call);
    }
  }

  private static History.FeedCommit decodeEvent(JsonNode event) {
    Map<History.RecordKey, History.FeedChange> changes = new HashMap<>();
    for (JsonNode put : event.get("puts")) {
      changes.put(
          HttpJson.decodeKey(put.get("key")),
          new History.FeedChange(
              HttpJson.decodeValue(put, "value"),
              HttpJson.decodeLong(put, "expiryTimeMillis"),
              false));
    }
    for (JsonNode key : event.get("deletes")) {
      changes.put(HttpJson.decodeKey(key), new History.FeedChange(null, 0, false));
    }
    for (JsonNode key : event.get("expired")) {
      changes.replace(HttpJson.decodeKey(key), new History.FeedChange(null, 0, true));
    }
    for (JsonNode counter : event.get("counters")) {
      changes.put(
          HttpJson.decodeKey(counter.get("key")).toCounter(),
          new History.FeedChange(
              HttpJson.decodeLong(counter, "value") == 0 ? null : counter.get("value").asString(),
              0,
              false));
    }
    return new History.FeedCommit(
        HttpJson.decodeLong(event, "position"),
        HttpJson.decodeLong(event, "commitTimeMillis"),
        System.currentTimeMillis(),
        Map.copyOf(changes));
  }

  /**
   * Records the commit's position, or 0 if the transaction has no effect. Returns false after a
   * failure.
   */
  static boolean resolveOutcome(SealstoreClient client, History.Call call, boolean usesHttp)
      throws InterruptedException {
    try {
      if (usesHttp) {
        List<String> urls = Main.cluster.listHttpUrls();
        var response =
            HttpWorker.postRequest(
                urls.get(ThreadLocalRandom.current().nextInt(urls.size())),
                "outcome",
                Map.of("transactionId", call.transactionId),
                2000);
        if (response.statusCode() == 504
            && Main.JSON.readTree(response.body()).path("forgotten").asBoolean(false)) {
          recordForgottenResolution(call);
          return true;
        }
        if (response.statusCode() != 200) {
          return false;
        }
        call.resolutions.add(HttpJson.decodeLong(Main.JSON.readTree(response.body()), "position"));
      } else {
        call.resolutions.add(
            client.resolveOutcome(call.transactionId).map(Position::value).orElse(0L));
      }
      if (call.resolvedNanos == 0) {
        call.resolvedNanos = System.nanoTime();
      }
      return true;
    } catch (OutcomeUnknownException | IOException e) {
      if (e instanceof OutcomeUnknownException unknown && unknown.isForgotten()) {
        recordForgottenResolution(call);
        return true;
      }
      if (!Main.isRunning) {
        call.message += " resolution: " + e;
      }
      return false;
    }
  }
}
