package io.sealstore.checks.history;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;

/** Generates random keys, ranges, conditions and transaction programs. */
final class Generator {
  enum StepKind {
    GET,
    SCAN,
    COUNTER,
    COUNTER_SCAN,
    PUT,
    DELETE,
    ADD,
    DELETE_RANGE,
    SLEEP,
    THROW,
    AWAIT
  }

  record Step(
      StepKind kind,
      List<History.RecordKey> keys,
      History.Range range,
      boolean isTracked,
      int size,
      long timeToLiveMillis,
      History.Addition addition) {
    static Step ofKeys(StepKind kind, List<History.RecordKey> keys) {
      return new Step(kind, keys, null, true, 0, 0, null);
    }

    static Step ofRange(StepKind kind, History.Range range) {
      return new Step(kind, null, range, true, 0, 0, null);
    }

    static Step ofSize(StepKind kind, int size) {
      return new Step(kind, null, null, true, size, 0, null);
    }

    boolean isWrite() {
      return kind == StepKind.PUT
          || kind == StepKind.DELETE
          || kind == StepKind.ADD
          || kind == StepKind.DELETE_RANGE;
    }
  }

  static final List<String> TABLES =
      List.of("hot", "kv", "wide", "ttl", "big", "cold", "lease", "shelf", "archive");

  /** The partitions of the preloaded tables, which hold about cold= MiB together. */
  static final int ARCHIVE_PARTITION_COUNT = Math.max(200, Main.getOption("cold", 0) * 80);

  static final int SHELF_PARTITION_COUNT =
      Math.max(4, Main.getOption("cold", 0) * 350 / Main.getOption("shelfbytes", 700));
  private static final int EXPIRING_PERCENT = Main.getOption("expiring", 0);
  static final int LEASE_PARTITION_COUNT = 1500;
  static final int WIDE_KEY_COUNT = 6000;
  private static final List<String> SORT_KEYS =
      List.of(
          "",
          "\0",
          "\0\0",
          "a",
          "a\0",
          "aa",
          "ab",
          "a\377",
          "a\377\377",
          "b",
          "ba",
          "b\200",
          "c",
          "\177",
          "\200",
          "\377",
          "\377\377",
          "prefix-of-16-byte-1",
          "prefix-of-16-byte-2",
          "z".repeat(1023),
          "z".repeat(1024));
  static final List<String> ARCHIVE_SORT_KEYS = List.of("", "a", "ab", "b", "\377");

  /** The last record that any client has read, from which conditions are built. */
  static final Map<History.RecordKey, History.Row> RECENT_ROWS = new ConcurrentHashMap<>();

  static volatile long recentPosition;
  final Random random;
  private List<History.RecordKey> lastWrittenKeys = List.of();

  /**
   * The last call of this worker with an idempotency key and an unknown outcome, until it is
   * repeated.
   */
  History.Call unknownCall;

  final ProfilePrograms profilePrograms = new ProfilePrograms(this);

  Generator(long seed) {
    random = new Random(seed);
  }

  boolean drawPercent(int percent) {
    return random.nextInt(100) < percent;
  }

  <T> T selectElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  String selectTable() {
    if (EXPIRING_PERCENT > 0 && drawPercent(EXPIRING_PERCENT)) {
      return drawPercent(70) ? "ttl" : "lease";
    }
    return selectElement(
        List.of(
            "hot",
            "hot",
            "kv",
            "kv",
            "kv",
            "kv",
            "ttl",
            "ttl",
            "wide",
            "cold",
            "archive",
            "archive",
            "archive",
            "lease",
            "lease",
            drawPercent(10) ? "shelf" : "cold"));
  }

  private static boolean isWide(String table) {
    return table.equals("wide") || table.equals("shelf");
  }

  History.Partition createPartition(String table) {
    return new History.Partition(
        table,
        ("p"
                + random.nextInt(
                    switch (table) {
                      case "hot", "wide" -> 3;
                      case "big" -> 4;
                      case "cold" -> 3000;
                      case "archive" -> ARCHIVE_PARTITION_COUNT;
                      case "shelf" -> SHELF_PARTITION_COUNT;
                      case "lease" -> LEASE_PARTITION_COUNT;
                      default -> 24;
                    }))
            .intern());
  }

  String createSortKey(String table) {
    return switch (table) {
      case "hot", "big", "cold", "lease" -> selectElement(List.of("", "a", "b"));
      case "archive" -> selectElement(ARCHIVE_SORT_KEYS);
      case "wide", "shelf" -> "%05d".formatted(random.nextInt(WIDE_KEY_COUNT));
      default -> SORT_KEYS.get(random.nextInt(SORT_KEYS.size() - (drawPercent(90) ? 2 : 0)));
    };
  }

  History.RecordKey createKey(String table) {
    return new History.RecordKey(createPartition(table), createSortKey(table));
  }

  History.RecordKey createKey(History.Partition partition) {
    return new History.RecordKey(partition, createSortKey(partition.table()));
  }

  History.Range createRange(History.Partition partition, boolean isPrefixOnly) {
    String table = partition.table();
    String from = createSortKey(table);
    String to = createSortKey(table);
    int limit = drawPercent(50) ? 1 + random.nextInt(4) : Integer.MAX_VALUE;
    boolean isReverse = !isPrefixOnly && drawPercent(40);
    if (isPrefixOnly || drawPercent(30)) {
      return new History.Range(
          partition,
          "",
          "",
          isWide(table)
              ? from.substring(0, 4)
              : from.substring(
                  0, drawPercent(50) ? from.length() : random.nextInt(from.length() + 1)),
          limit,
          isReverse);
    }
    if (isWide(table) && limit == Integer.MAX_VALUE) {
      to = "%05d".formatted(Integer.parseInt(from) + 1 + random.nextInt(30));
    }
    if (from.equals(to)) {
      to = "";
    }
    return !to.isEmpty() && from.compareTo(to) > 0
        ? new History.Range(partition, to, from, null, limit, isReverse)
        : new History.Range(partition, from, to, null, limit, isReverse);
  }

  History.Addition createAddition(History.RecordKey key) {
    return drawPercent(50)
        ? new History.Addition(key, random.nextInt(5) - 2, Long.MIN_VALUE, Long.MAX_VALUE)
        : drawPercent(50)
            ? new History.Addition(key, -1 - random.nextInt(2), 0, Long.MAX_VALUE)
            : new History.Addition(key, 1 + random.nextInt(2), Long.MIN_VALUE, 2);
  }

  Step createWrite(History.RecordKey key) {
    if (drawPercent(25)) {
      return Step.ofKeys(StepKind.DELETE, List.of(key));
    }
    int size =
        drawPercent(3)
            ? -1
            : drawPercent(85) ? 0 : drawPercent(93) ? random.nextInt(600) : random.nextInt(20000);
    String table = key.partition().table();
    if (table.equals("archive") && drawPercent(90)) {
      size = 1500 + random.nextInt(2000);
    }
    return new Step(
        StepKind.PUT,
        List.of(key),
        null,
        true,
        size,
        !key.partition().hasExpiry() || drawPercent(25)
            ? 0
            : table.equals("ttl") ? 1 + random.nextInt(1500) : 500 + random.nextInt(45_000),
        null);
  }

  List<Step> createProgram(boolean hasReads, boolean hasWrites, boolean isPython) {
    List<Step> steps = new ArrayList<>();
    List<History.RecordKey> usedKeys = new ArrayList<>();
    List<History.RecordKey> writtenKeys = new ArrayList<>();
    History.Partition mainPartition = createPartition(selectTable());
    if (hasReads && drawPercent(40)) {
      // A read-modify-write, often of the keys of this client's last commit.
      List<History.RecordKey> keys =
          !lastWrittenKeys.isEmpty() && drawPercent(65)
              ? lastWrittenKeys
              : drawPercent(50)
                  ? List.of(createKey(selectTable()))
                  : List.of(createKey(selectTable()), createKey(selectTable()));
      if (drawPercent(50)) {
        steps.add(Step.ofKeys(StepKind.GET, keys));
      } else {
        for (var key : keys) {
          steps.add(Step.ofKeys(StepKind.GET, List.of(key)));
        }
      }
      if (drawPercent(80)) {
        steps.add(Step.ofSize(StepKind.AWAIT, 0));
      }
      if (hasWrites) {
        for (var key : keys) {
          steps.add(createWrite(key));
          writtenKeys.add(key);
        }
      }
      usedKeys.addAll(keys);
    }
    for (int count =
            steps.isEmpty() ? 1 + random.nextInt(6) : drawPercent(65) ? 0 : 1 + random.nextInt(2);
        count > 0;
        count--) {
      History.RecordKey key =
          !usedKeys.isEmpty() && drawPercent(25)
              ? selectElement(usedKeys)
              : drawPercent(50) ? createKey(mainPartition) : createKey(selectTable());
      usedKeys.add(key);
      boolean isTracked = isPython || drawPercent(92);
      if (hasWrites && (!hasReads || drawPercent(45))) {
        if (drawPercent(25)) {
          steps.add(new Step(StepKind.ADD, null, null, true, 0, 0, createAddition(key)));
        } else {
          steps.add(createWrite(key));
          writtenKeys.add(key);
        }
      } else {
        addReadStep(isPython, steps, key, isTracked);
      }
    }
    if (hasReads
        && hasWrites
        && !isPython
        && !mainPartition.table().equals("lease")
        && drawPercent(8)) {
      steps.add(Step.ofRange(StepKind.DELETE_RANGE, createRange(mainPartition, false)));
    } else if (hasReads && drawPercent(5)) {
      steps.add(Step.ofSize(StepKind.THROW, 0));
    }
    if (!writtenKeys.isEmpty()) {
      lastWrittenKeys = writtenKeys.stream().distinct().limit(3).toList();
    }
    return steps;
  }

  private void addReadStep(
      boolean isPython, List<Generator.Step> steps, History.RecordKey key, boolean isTracked) {
    int choice = random.nextInt(isPython ? 75 : 100);
    if (choice < 40) {
      steps.add(
          new Step(
              StepKind.GET,
              drawPercent(60)
                  ? List.of(key)
                  : List.of(key, createKey(selectTable()), createKey(selectTable())),
              null,
              isTracked,
              0,
              0,
              null));
    } else if (choice < 75) {
      steps.add(
          new Step(
              StepKind.SCAN,
              null,
              createRange(key.partition(), isPython),
              isTracked,
              random.nextInt(3),
              0,
              null));
    } else if (choice < 87) {
      steps.add(new Step(StepKind.COUNTER, List.of(key), null, isTracked, 0, 0, null));
    } else {
      steps.add(
          new Step(
              StepKind.COUNTER_SCAN,
              null,
              createRange(key.partition(), false),
              isTracked,
              random.nextInt(3),
              0,
              null));
    }
    if (drawPercent(40)) {
      steps.add(Step.ofSize(StepKind.AWAIT, 0));
    }
  }

  String selectColdTable() {
    return selectElement(List.of("cold", "archive", "archive", "lease", "lease", "shelf"));
  }

  List<History.Condition> createConditions() {
    List<History.Condition> conditions = new ArrayList<>();
    for (int count = drawPercent(10) ? 0 : drawPercent(60) ? 1 : 2 + random.nextInt(2);
        count > 0;
        count--) {
      History.RecordKey key =
          !lastWrittenKeys.isEmpty() && drawPercent(40)
              ? selectElement(lastWrittenKeys)
              : createKey(selectTable());
      History.Row row = RECENT_ROWS.getOrDefault(key, new History.Row("", null, 0, 0));
      History.ConditionKind kind = selectElement(List.of(History.ConditionKind.values()));
      String value = row.value() == null || row.value().contains("~") ? "1" : row.value();
      History.Range range = createRange(key.partition(), isWide(key.partition().table()));
      range =
          new History.Range(
              range.partition(),
              range.from(),
              range.to(),
              range.prefix(),
              Integer.MAX_VALUE,
              false);
      conditions.add(
          switch (kind) {
            case EMPTY_RANGE -> new History.Condition(kind, null, range, 0, null);
            case UNCHANGED_RANGE ->
                new History.Condition(
                    kind,
                    null,
                    range,
                    drawPercent(60) || row.version() <= 0 ? recentPosition : row.version(),
                    null);
            case PREFIX ->
                new History.Condition(
                    kind,
                    key,
                    null,
                    0,
                    value.substring(0, Math.min(value.length(), random.nextInt(6))));
            default -> new History.Condition(kind, key, null, Math.max(0, row.version()), value);
          });
    }
    return conditions;
  }

  /** A size of -1 is the empty value. */
  static byte[] createValue(String id, int size) {
    if (size < 0) {
      return new byte[0];
    }
    byte[] header = History.encodeBytes(id);
    byte[] value = new byte[Math.max(size, header.length)];
    // Checkpoint files are compressed, so the bytes are pseudorandom.
    long state = id.hashCode();
    for (int index = 0; index < value.length; index++) {
      value[index] =
          index < header.length
              ? header[index]
              : (byte)
                  ('0' + ((state = state * 6364136223846793005L + 1442695040888963407L) >>> 58));
    }
    return value;
  }
}
