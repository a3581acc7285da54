package io.sealstore.checks.history;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.sealstore.Key;
import io.sealstore.client.ScanQuery;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.zip.CRC32C;

/**
 * Every request and reply. Bytes are stored as ISO-8859-1 strings, whose order is the unsigned byte
 * order.
 */
final class History {
  enum Outcome {
    PENDING,
    COMMITTED,
    READ_ONLY,
    THROWN,
    DUPLICATE,
    NOT_APPLIED,
    UNKNOWN,
    ABANDONED,
    ERROR
  }

  enum ReadKind {
    GET,
    SCAN,
    COUNTER,
    COUNTER_SCAN,
    DELETE_RANGE
  }

  enum ConditionKind {
    VERSION,
    VALUE,
    PREFIX,
    ABSENCE,
    PRESENCE,
    EMPTY_RANGE,
    UNCHANGED_RANGE
  }

  /** A table name that starts with # holds counters. */
  record Partition(String table, String name) {
    boolean hasExpiry() {
      return table.equals("ttl") || table.equals("lease");
    }

    Partition toCounters() {
      return new Partition("#" + table, name);
    }

    @Override
    public String toString() {
      return table + "/" + name;
    }
  }

  record RecordKey(Partition partition, String sortKey) {
    static RecordKey fromKey(Key key) {
      return new RecordKey(
          new Partition(key.getTable().intern(), key.getPartitionKey().intern()),
          decodeBytes(key.getSortKeyBytes()));
    }

    Key toKey() {
      return Key.of(partition.table, encodeBytes(partition.name), encodeBytes(sortKey));
    }

    RecordKey toCounter() {
      return new RecordKey(partition.toCounters(), sortKey);
    }

    @Override
    public String toString() {
      return partition + "/" + sortKey;
    }
  }

  record Range(
      Partition partition, String from, String to, String prefix, int limit, boolean isReverse) {
    boolean contains(String sortKey) {
      return prefix != null
          ? sortKey.startsWith(prefix)
          : sortKey.compareTo(from) >= 0 && (to.isEmpty() || sortKey.compareTo(to) < 0);
    }

    ScanQuery toQuery() {
      ScanQuery query = ScanQuery.ofPartition(partition.table, partition.name);
      query =
          prefix != null
              ? query.withPrefix(encodeBytes(prefix))
              : query.withRange(encodeBytes(from), encodeBytes(to));
      if (limit != Integer.MAX_VALUE) {
        query = query.withLimit(limit);
      }
      return isReverse ? query.withReverseOrder() : query;
    }
  }

  /** A null value is a delete or an absent record. A version or expiry of -1 was not observed. */
  record Row(String sortKey, String value, long version, long expiryMillis) {}

  record Write(String value, long timeToLiveMillis, long expiryMillis) {}

  record Addition(RecordKey key, long delta, long minimum, long maximum) {}

  /** hasNext is null if the interface does not report it. */
  record Read(
      ReadKind kind,
      RecordKey key,
      Range range,
      boolean isTracked,
      Map<RecordKey, Write> ownWrites,
      List<Addition> ownAdditions,
      List<Row> rows,
      int deletedCount,
      Boolean hasNext) {
    Partition getPartition() {
      Partition partition = key != null ? key.partition : range.partition;
      return kind == ReadKind.COUNTER || kind == ReadKind.COUNTER_SCAN
          ? partition.toCounters()
          : partition;
    }

    Read withRows(List<Row> newRows) {
      return new Read(
          kind, key, range, isTracked, ownWrites, ownAdditions, newRows, deletedCount, hasNext);
    }
  }

  record Condition(ConditionKind kind, RecordKey key, Range range, long version, String value) {}

  record Failure(int index, long version, String value) {}

  static final class Attempt {
    final List<Read> reads = Collections.synchronizedList(new ArrayList<>());
    final Map<RecordKey, Write> writes = new LinkedHashMap<>();
    final List<Addition> additions = new ArrayList<>();
    String id;
    String storedResult;

    /** The time before which the commit was not sent. */
    long endMillis;

    RecordKey marker;
    Range deletedRange;

    @Override
    public String toString() {
      return "{id="
          + id
          + " reads="
          + reads
          + " writes="
          + writes
          + " additions="
          + additions
          + " deletedRange="
          + deletedRange
          + "}";
    }
  }

  static final class Call {
    long id;
    long startNanos;
    long endNanos = Long.MAX_VALUE;
    long startMillis;
    long endMillis;
    long timeoutMillis;
    long minimumPosition;
    long ownPosition;
    long position;
    long lifetimeMillis;
    long resolvedNanos;
    long deadlineMillis;
    long forgottenResolutionMillis;
    long clientId;

    /** When a Java function had its first reply from the cluster, or 0. */
    volatile long firstReplyMillis;

    /** The position at which HTTP reads with atPosition ran, or 0. */
    long snapshotPosition;

    boolean isForgotten;
    boolean hasFixedId;
    boolean mayRepeatRequests;
    boolean readsHistory;
    String api;
    String kind;
    String mode = "OPTIMISTIC";
    String priority = "NORMAL";
    String reason;
    String message;
    String transactionId;
    String idempotencyKey;
    String fingerprint;
    String storedResult;
    String firstReason;
    int maxAttemptCount = Integer.MAX_VALUE;
    int retryCount = -1;
    volatile Outcome outcome = Outcome.PENDING;
    final List<Long> resolutions = new CopyOnWriteArrayList<>();
    final List<Attempt> attempts = Collections.synchronizedList(new ArrayList<>(1));
    List<Condition> conditions = List.of();
    List<Failure> failures = List.of();
    RecordKey failedKey;
    Range range;

    Attempt getLastAttempt() {
      return attempts.isEmpty() ? null : attempts.getLast();
    }

    @Override
    public String toString() {
      return "call=%d %s/%s mode=%s priority=%s time=%.3f..%.3f timeoutMillis=%d outcome=%s reason=%s message=%s position=%d minimum=%d own=%d maxAttempts=%d attemptCount=%d idempotencyKey=%s/%s storedResult=%s resolutions=%s failedKey=%s conditions=%s failures=%s range=%s last=%s"
          .formatted(
              id,
              api,
              kind,
              mode,
              priority,
              Main.toSeconds(startNanos),
              Main.toSeconds(endNanos),
              timeoutMillis,
              outcome,
              reason,
              message,
              position,
              minimumPosition,
              ownPosition,
              maxAttemptCount,
              attempts.size(),
              idempotencyKey,
              fingerprint,
              storedResult,
              resolutions,
              failedKey,
              conditions,
              failures,
              range,
              getLastAttempt());
    }
  }

  record FeedChange(String value, long expiryMillis, boolean isExpired) {}

  record FeedCommit(
      long position, long commitMillis, long receiveMillis, Map<RecordKey, FeedChange> changes) {}

  /** logTimeMillis is 0 if the page has none. */
  record FeedPage(
      String subscriber,
      Set<String> tables,
      String partitionPrefix,
      long after,
      long through,
      List<FeedCommit> commits,
      long logTimeMillis,
      long receiveMillis) {}

  record TableScan(Call call, List<String> tables, Map<RecordKey, Row> rows) {}

  /** The main subscriber missed the positions in (after, through], and continued with the scan. */
  record FeedGap(long after, long through, TableScan scan) {}

  final Queue<Call> calls = new ConcurrentLinkedQueue<>();
  final Queue<FeedPage> pages = new ConcurrentLinkedQueue<>();
  final Queue<TableScan> scans = new ConcurrentLinkedQueue<>();
  final Queue<FeedGap> gaps = new ConcurrentLinkedQueue<>();

  /**
   * Per named feed: the stored position that a consumer found, with the highest earlier
   * acknowledgement that succeeded and that was sent.
   */
  record FeedStart(String feed, long storedPosition, long confirmedPosition, long sentPosition) {}

  final Queue<FeedStart> feedStarts = new ConcurrentLinkedQueue<>();

  /**
   * Between these positions and times, the clocks of all storage nodes were ahead, and log time was
   * reset. No later expiry time than maxExpiredMillis was reached.
   */
  record ClockJump(
      long fromPosition,
      long toPosition,
      long startMillis,
      long endMillis,
      long maxExpiredMillis) {}

  static final class Period {
    final long startMillis = System.currentTimeMillis();
    volatile long endMillis = Long.MAX_VALUE;
  }

  /** When a storage clock was wrong, and when a gateway may not have reached all storage nodes. */
  final Queue<Period> wrongClockPeriods = new ConcurrentLinkedQueue<>();

  final Queue<Period> storageFaultPeriods = new ConcurrentLinkedQueue<>();
  final Queue<Period> faultPeriods = new ConcurrentLinkedQueue<>();
  final Queue<ClockJump> jumps = new ConcurrentLinkedQueue<>();
  TableScan finalScan;

  /** A fault counts until 10 s after its end, while its nodes start and load. */
  boolean overlapsFault(long fromMillis, long toMillis) {
    return faultPeriods.stream()
        .anyMatch(
            period -> period.startMillis <= toMillis && period.endMillis >= fromMillis - 10_000);
  }

  static byte[] encodeBytes(String text) {
    return text.getBytes(ISO_8859_1);
  }

  static String decodeBytes(byte[] bytes) {
    return new String(bytes, ISO_8859_1);
  }

  /** Returns a short value itself, and otherwise its prefix, size and checksum. */
  static String summarizeValue(byte[] value) {
    if (value.length <= 40) {
      return decodeBytes(value);
    }
    CRC32C checksum = new CRC32C();
    checksum.update(value);
    return new String(value, 0, 24, ISO_8859_1) + "~" + value.length + "~" + checksum.getValue();
  }
}
