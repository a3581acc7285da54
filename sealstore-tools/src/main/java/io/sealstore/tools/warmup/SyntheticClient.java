package io.sealstore.tools.warmup;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.Precondition;
import io.sealstore.client.ReadMode;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.transaction.Priority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/**
 * Runs random transactions of every kind and of varied sizes. The compiler omits a branch that it
 * has never seen taken, and discards the method when it is, so variety matters more than realism.
 */
final class SyntheticClient {
  private static final List<String> TABLES = List.of("a", "table", "a-table-with-a-long-name");
  private static final int PARTITION_COUNT = 64;
  private static final int SORT_KEY_COUNT = 128;
  private static final int HOT_KEY_COUNT = 16;
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(2));

  private final AsyncSealstoreClient client;
  private final RandomGenerator random;
  private List<Key> keys = List.of();

  SyntheticClient(AsyncSealstoreClient client, RandomGenerator random) {
    this.client = client;
    this.random = random;
  }

  /** Must run on the client's event loop. */
  CompletableFuture<?> startTransaction() {
    if (keys.isEmpty() || !drawOneIn(3)) {
      keys = drawKeys();
    }
    List<Key> readKeys = keys;
    TransactionOptions options = drawOptions();
    return switch (random.nextInt(32)) {
      case 0, 1 -> client.runReadOnly(options, snapshot -> snapshot.getAll(readKeys));
      case 2 -> client.runReadOnly(options, snapshot -> snapshot.scan(drawScan()));
      case 3 ->
          client.runTransaction(
              options,
              transaction ->
                  transaction.scan(drawScan()).thenRun(() -> writeKeys(transaction, readKeys)));
      case 4, 5, 6, 7 ->
          client.commitConditionally(
              options, drawPreconditions(), writes -> writeKeys(writes, readKeys));
      case 8 -> updateCounter(options, drawKey());
      case 9 -> runRareTransaction(options);
      default -> updateKeys(options, readKeys);
    };
  }

  private CompletableFuture<?> updateKeys(TransactionOptions options, List<Key> readKeys) {
    return client.runTransaction(
        options,
        transaction ->
            transaction
                .getAll(readKeys)
                .thenRun(() -> writeKeys(transaction, drawOneIn(6) ? List.of() : readKeys)));
  }

  private CompletableFuture<?> updateCounter(TransactionOptions options, Key key) {
    return drawOneIn(4)
        ? client.runReadOnly(options, snapshot -> snapshot.getCounter(key))
        : client.commitConditionally(
            options, List.of(), writes -> writes.addToCounter(key, random.nextLong(-2, 3), 0));
  }

  private CompletableFuture<?> runRareTransaction(TransactionOptions options) {
    return switch (random.nextInt(128)) {
      case 0 ->
          client
              .fetchLatestPosition(options)
              .thenCompose(position -> client.readChanges(options, position, Set.of("a")));
      case 1 -> updateKeys(options, drawKeys(200));
      case 2 -> client.scanTable(options, "a", CompletableFuture::completedFuture);
      case 3 ->
          client.commitConditionally(
              options, List.of(), writes -> writes.put(Key.of("a", "large"), new byte[300 << 10]));
      case 4, 5 ->
          client.commitConditionally(
              options, List.of(), writes -> writeKeys(writes, drawKeys(200)));
      default -> updateKeys(options.withIdempotencyKey("key-" + random.nextInt(4096)), keys);
    };
  }

  private void writeKeys(WriteOperations writes, List<Key> writtenKeys) {
    for (Key key : writtenKeys) {
      Key writtenKey = drawOneIn(8) ? drawKey() : key;
      switch (random.nextInt(16)) {
        case 0, 1, 2 -> writes.delete(writtenKey);
        case 3 -> writes.put(writtenKey, drawValue(), Duration.ofMillis(random.nextLong(1, 2000)));
        default -> writes.put(writtenKey, drawValue());
      }
    }
  }

  private TransactionOptions drawOptions() {
    return switch (random.nextInt(16)) {
      case 0 -> OPTIONS.withReadMode(ReadMode.STALE).withPriority(Priority.LOW);
      case 1 -> OPTIONS.withMaxAttemptCount(2);
      case 2, 3, 4, 5 -> OPTIONS.withPriority(Priority.HIGH);
      case 6, 7, 8, 9, 10 -> OPTIONS.withReadMode(ReadMode.BARRIER);
      default -> OPTIONS;
    };
  }

  private List<Precondition> drawPreconditions() {
    List<Precondition> preconditions = new ArrayList<>();
    for (Key key : keys) {
      preconditions.add(
          switch (random.nextInt(16)) {
            case 0 -> Precondition.ofAbsence(key);
            case 1 -> Precondition.ofValue(key, drawValue());
            case 2 -> Precondition.ofEmptyRange(drawScan());
            case 3, 4, 5 -> Precondition.ofPresence(key);
            default -> Precondition.ofPrefix(key, new byte[random.nextInt(1, 12)]);
          });
    }
    return preconditions;
  }

  private ScanQuery drawScan() {
    ScanQuery query = ScanQuery.ofPartition(keys.getFirst());
    return switch (random.nextInt(4)) {
      case 0 -> query;
      case 1 -> query.withReverseOrder().withLimit(random.nextInt(1, 16));
      default -> query.withPrefix("sort-key/" + random.nextInt(10));
    };
  }

  private List<Key> drawKeys() {
    return drawOneIn(16)
        ? List.of(Key.of("table", "hot", "sort-key/" + random.nextInt(HOT_KEY_COUNT)))
        : drawKeys(1 + drawSize(3));
  }

  /** Neighbors often share their partition. */
  private List<Key> drawKeys(int keyCount) {
    List<Key> newKeys = new ArrayList<>(List.of(drawKey()));
    while (newKeys.size() < keyCount) {
      Key last = newKeys.getLast();
      newKeys.add(
          last.getSortKey().isEmpty() || drawOneIn(3)
              ? drawKey()
              : Key.of(last.getTable(), last.getPartitionKey(), drawSortKey()));
    }
    return newKeys.stream().distinct().toList();
  }

  private Key drawKey() {
    String table = TABLES.get(random.nextInt(TABLES.size()));
    if (drawOneIn(3)) {
      return Key.of(table, Integer.toString(random.nextInt(4096)).repeat(1 + table.length() / 4));
    }
    int index = random.nextInt(PARTITION_COUNT);
    return Key.of(table, "partition".repeat(index % 4) + index, drawSortKey());
  }

  private String drawSortKey() {
    int index = random.nextInt(SORT_KEY_COUNT);
    return index % 16 == 0 ? "" + index : "sort-key/" + index + "/suffix".repeat(index % 3);
  }

  /** Starts with zeros, so that most prefix conditions hold, and ends incompressible. */
  private byte[] drawValue() {
    byte[] value = new byte[drawOneIn(256) ? drawSize(14) : 16 + drawSize(8)];
    for (int index = Math.max(12, value.length / 2); index < value.length; index++) {
      value[index] = (byte) random.nextInt();
    }
    return value;
  }

  /** Returns a number below 2 to the power of {@code maxBitCount}, each magnitude equally often. */
  private int drawSize(int maxBitCount) {
    return random.nextInt(1 << random.nextInt(maxBitCount + 1));
  }

  private boolean drawOneIn(int count) {
    return random.nextInt(count) == 0;
  }
}
