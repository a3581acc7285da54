package io.sealstore.bench;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;

import io.sealstore.Key;
import io.sealstore.bench.store.BlockingOperations;
import io.sealstore.bench.store.Store;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Synchronizes the generators of a run through records in the store under test. Each record starts
 * with a random token, so that those of an earlier or interrupted run are ignored and overwritten.
 * Followers exchange records only with the leader, so the work is linear in their number.
 */
final class Rendezvous {
  /** Covers the leader's loading or auditing of a large data set. */
  private static final long TIMEOUT_MINUTES = 30;

  private static final long MIN_POLL_INTERVAL_MILLIS = 5;

  /** The start is this many of a follower's poll intervals after its announcement. */
  private static final int START_DELAY_POLL_COUNT = 50;

  /** Limits the polls of all followers together. */
  private static final int MAX_POLLS_PER_MILLISECOND = 10;

  private static final int LEADER_THREAD_COUNT = 32;
  private static final int CHUNK_BYTES = 32 * 1024;

  private interface FollowerCall<T> {
    T callFollower(int index) throws InterruptedException;
  }

  private final BlockingOperations operations;
  private final Generator generator;
  private final long ownToken = new SecureRandom().nextLong();

  /** The leader's token, once this generator has joined. */
  private long runToken = ownToken;

  Rendezvous(Store store, Generator generator) {
    this.operations = new BlockingOperations(store);
    this.generator = generator;
  }

  /**
   * Returns once the leader has called this too, and on the leader once all generators have.
   *
   * @param runDescription the options, which must equal the leader's
   */
  void joinRun(String runDescription) throws InterruptedException {
    if (generator.isLeader()) {
      var _ = callForFollowers(index -> admitFollower(index, runDescription));
      return;
    }
    writeRecord(createKey("request", generator.index()), ownToken, ByteBuffer.allocate(0));
    Key replyKey = createKey("reply", generator.index());
    ByteBuffer reply = waitUntilPresent("generator=0", () -> readRecord(replyKey, ownToken));
    runToken = reply.getLong();
    String expectedDescription = UTF_8.decode(reply).toString();
    if (!runDescription.equals(expectedDescription)) {
      throw new IllegalArgumentException(
          "generator=%d has options=%s, but generator=0 has options=%s"
              .formatted(generator.index(), runDescription, expectedDescription));
    }
    writeRecord(createKey("joined", generator.index()), runToken, ByteBuffer.allocate(0));
  }

  /**
   * Returns at the same time on all generators, once all have called this. The leader announces
   * that time ahead, because polls that are frequent enough to synchronize would overload the
   * store. A follower whose clock is wrong deviates by at most the announcement's delay.
   */
  void waitForStart() throws InterruptedException {
    if (generator.count() == 1) {
      return;
    }
    long delayMillis = START_DELAY_POLL_COUNT * getFollowerPollIntervalMillis();
    if (generator.isLeader()) {
      var _ = collectData("ready");
      long startMillis = System.currentTimeMillis() + delayMillis;
      publishData("start", ByteBuffer.allocate(Long.BYTES).putLong(startMillis).array());
    } else {
      publishData("ready", new byte[1]);
    }
    long startMillis = ByteBuffer.wrap(waitForData("start", 0)).getLong();
    MILLISECONDS.sleep(Math.min(delayMillis, startMillis - System.currentTimeMillis()));
  }

  /** Returns what each follower publishes as {@code name}, by index. */
  List<byte[]> collectData(String name) throws InterruptedException {
    return callForFollowers(index -> waitForData(name, index));
  }

  /** Writes {@code data}, which must not be empty, in chunks that start with its total length. */
  void publishData(String name, byte[] data) {
    for (int offset = 0; offset < data.length; offset += CHUNK_BYTES) {
      int length = Math.min(CHUNK_BYTES, data.length - offset);
      var chunk = ByteBuffer.allocate(Integer.BYTES + length);
      chunk.putInt(data.length).put(data, offset, length).flip();
      writeRecord(createKey(name + "-" + offset, generator.index()), runToken, chunk);
    }
  }

  /** Returns what the generator with {@code index} publishes as {@code name}. */
  byte[] waitForData(String name, int index) throws InterruptedException {
    ByteBuffer firstChunk = readChunk(name, index, 0);
    var data = ByteBuffer.allocate(firstChunk.getInt()).put(firstChunk);
    while (data.hasRemaining()) {
      ByteBuffer chunk = readChunk(name, index, data.position());
      data.put(chunk.position(chunk.position() + Integer.BYTES));
    }
    return data.array();
  }

  /** Answers every request, since only a running follower can tell that one is current. */
  private ByteBuffer admitFollower(int index, String runDescription) throws InterruptedException {
    byte[] description = runDescription.getBytes(UTF_8);
    Key replyKey = createKey("reply", index);
    var reply = ByteBuffer.allocate(Long.BYTES + description.length);
    reply.putLong(runToken).put(description).flip();
    return waitUntilPresent(
        "generator=" + index,
        () -> {
          operations
              .readValues(List.of(createKey("request", index)))
              .getFirst()
              .map(request -> ByteBuffer.wrap(request).getLong())
              .filter(token -> !readRecord(replyKey, token).equals(Optional.of(reply)))
              .ifPresent(token -> writeRecord(replyKey, token, reply));
          return readRecord(createKey("joined", index), runToken);
        });
  }

  private <T> List<T> callForFollowers(FollowerCall<T> call) throws InterruptedException {
    ExecutorService executor = Executors.newFixedThreadPool(LEADER_THREAD_COUNT);
    try {
      List<Future<T>> futures =
          IntStream.range(1, generator.count())
              .mapToObj(index -> executor.submit(() -> call.callFollower(index)))
              .toList();
      List<T> results = new ArrayList<>();
      for (Future<T> future : futures) {
        results.add(future.get());
      }
      return results;
    } catch (ExecutionException e) {
      throw new IllegalStateException(e.getMessage(), e);
    } finally {
      executor.shutdownNow();
    }
  }

  private ByteBuffer readChunk(String name, int index, int offset) throws InterruptedException {
    Key key = createKey(name + "-" + offset, index);
    return waitUntilPresent(
        "the " + name + " of generator=" + index, () -> readRecord(key, runToken));
  }

  private void writeRecord(Key key, long token, ByteBuffer content) {
    var value = ByteBuffer.allocate(Long.BYTES + content.remaining());
    value.putLong(token).put(content.duplicate());
    // The PostgreSQL adapters can overwrite only a record that they have read.
    operations.runTransaction(List.of(key), (_, writes) -> writes.put(key, value.array()));
  }

  private Optional<ByteBuffer> readRecord(Key key, long token) {
    return openRecord(operations.readValues(List.of(key)).getFirst(), token);
  }

  private static Optional<ByteBuffer> openRecord(Optional<byte[]> value, long token) {
    return value.map(ByteBuffer::wrap).filter(buffer -> buffer.getLong() == token);
  }

  private static Key createKey(String name, int generatorIndex) {
    return Key.of("bench", "generator-" + generatorIndex + "/" + name);
  }

  private long getFollowerPollIntervalMillis() {
    return Math.max(MIN_POLL_INTERVAL_MILLIS, generator.count() / MAX_POLLS_PER_MILLISECOND);
  }

  private <T> T waitUntilPresent(String subject, Supplier<Optional<T>> query)
      throws InterruptedException {
    long intervalMillis =
        generator.isLeader() ? MIN_POLL_INTERVAL_MILLIS : getFollowerPollIntervalMillis();
    long deadlineNanos = System.nanoTime() + MINUTES.toNanos(TIMEOUT_MINUTES);
    while (System.nanoTime() - deadlineNanos < 0) {
      Optional<T> result = query.get();
      if (result.isPresent()) {
        return result.get();
      }
      MILLISECONDS.sleep(intervalMillis);
    }
    throw new IllegalStateException(
        "waited for " + subject + " for timeoutMinutes=" + TIMEOUT_MINUTES);
  }
}
