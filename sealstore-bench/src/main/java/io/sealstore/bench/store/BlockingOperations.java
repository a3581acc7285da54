package io.sealstore.bench.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.Key;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;

/**
 * Runs the idempotent transactions of loading and auditing, which may block and may be repeated.
 */
public final class BlockingOperations {
  private static final long TIMEOUT_SECONDS = 100;
  private static final long BACKOFF_MILLIS = 100;

  private final Store.Connection connection;
  private final Store.Client client;

  public BlockingOperations(Store store) {
    this.connection = store.createConnection();
    this.client = connection.createClient();
  }

  public BlockingOperations(Store.Connection connection, Store.Client client) {
    this.connection = connection;
    this.client = client;
  }

  /** Returns the count in the first of {@code values}, or 0 if that is absent. */
  public static int decodeCount(List<Optional<byte[]>> values) {
    return values.getFirst().map(value -> ByteBuffer.wrap(value).getInt()).orElse(0);
  }

  public static byte[] encodeCount(int count) {
    return ByteBuffer.allocate(Integer.BYTES).putInt(count).array();
  }

  /** Returns the current values of {@code keys}. */
  public List<Optional<byte[]>> readValues(List<Key> keys) {
    return runTransaction(keys, (_, _) -> {});
  }

  /** Runs {@code decision} until it succeeds, and returns the values that it last read. */
  public List<Optional<byte[]>> runTransaction(
      List<Key> readKeys, BiConsumer<List<Optional<byte[]>>, Store.Writes> decision) {
    return startTransaction(readKeys, decision).join();
  }

  /** As {@link #runTransaction}, without waiting. */
  public CompletableFuture<List<Optional<byte[]>>> startTransaction(
      List<Key> readKeys, BiConsumer<List<Optional<byte[]>>, Store.Writes> decision) {
    var result = new CompletableFuture<List<Optional<byte[]>>>();
    long deadlineNanos = System.nanoTime() + SECONDS.toNanos(TIMEOUT_SECONDS);
    var operation =
        new Store.Operation() {
          private List<Optional<byte[]>> lastValues = List.of();

          @Override
          public List<Key> getReadKeys() {
            return readKeys;
          }

          @Override
          public void decide(List<Optional<byte[]>> values, Store.Writes writes) {
            lastValues = values;
            decision.accept(values, writes);
          }

          @Override
          public void handleResult(Store.Result outcome, int conflictCount) {
            if (outcome == Store.Result.COMMITTED || outcome == Store.Result.DECLINED) {
              result.complete(lastValues);
            } else if (System.nanoTime() - deadlineNanos < 0) {
              long delayMillis = ThreadLocalRandom.current().nextLong(2 * BACKOFF_MILLIS);
              var _ =
                  connection
                      .getEventLoop()
                      .schedule(() -> client.runOperation(this), delayMillis, MILLISECONDS);
            } else {
              handleError(
                  new IllegalStateException(
                      "result=" + outcome + " after timeoutSeconds=" + TIMEOUT_SECONDS));
            }
          }

          @Override
          public void handleError(Throwable error) {
            result.completeExceptionally(error);
          }
        };
    connection.getEventLoop().execute(() -> client.runOperation(operation));
    return result;
  }
}
