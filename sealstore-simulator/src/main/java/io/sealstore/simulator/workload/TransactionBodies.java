package io.sealstore.simulator.workload;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.sealstore.Key;
import io.sealstore.client.AsyncReadTransaction;
import io.sealstore.client.AsyncTransaction;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.simulator.runtime.Simulation;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;

/** Performs random reads and writes, and records them in an {@link Attempt}. */
final class TransactionBodies {
  static final long MAX_SHORT_TIME_TO_LIVE_MILLIS = 1000;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final KeySpace keys;
  private final double scanRate;
  private final double counterRate;
  private final double expiryRate;
  private final long maxValueBytes;

  TransactionBodies(Simulation simulation, KeySpace keys) {
    this.simulation = simulation;
    this.random = simulation.getRandom();
    this.keys = keys;
    this.scanRate = simulation.drawElement(List.of(0.0, 0.1, 0.4));
    this.counterRate = simulation.drawElement(List.of(0.0, 0.1, 0.4));
    this.expiryRate = simulation.drawElement(List.of(0.0, 0.2, 0.7));
    this.maxValueBytes = simulation.drawElement(List.of(16, 100, 100, 1500));
  }

  /** Reads once or twice, one read after the other or both at once. */
  CompletableFuture<?> readState(AsyncReadTransaction transaction, Attempt attempt) {
    CompletableFuture<?> first = readOnce(transaction, attempt);
    return switch (random.nextInt(4)) {
      case 0 -> first.thenCompose(_ -> readOnce(transaction, attempt));
      case 1 -> CompletableFuture.allOf(first, readOnce(transaction, attempt));
      default -> first;
    };
  }

  /** Ends with a put, by whose value the {@link HistoryOracle} recognizes the attempt. */
  void writeState(WriteOperations writes, Attempt attempt) {
    if (simulation.drawBoolean(counterRate)) {
      Key counter = keys.drawCounter();
      long delta = random.nextInt(-3, 4);
      long maximum = random.nextBoolean() ? Long.MAX_VALUE : random.nextInt(2, 8);
      writes.addToCounter(counter, delta, 0, maximum);
      attempt.counterUpdates.add(new CounterUpdate(counter.toCounterKey(), delta, 0, maximum));
    }
    for (Key key : keys.drawKeys(random.nextInt(3))) {
      putOrDelete(writes, attempt, key);
    }
    if (attempt.operation.idempotencyKey != null) {
      writes.setStoredResult(ByteBuffer.allocate(Long.BYTES).putLong(attempt.operation.id).array());
    }
    putValue(writes, attempt, keys.drawKey());
  }

  /** Reads {@code updatedKeys} together or in turn, and sometimes other records as well. */
  CompletableFuture<?> readForUpdate(
      AsyncReadTransaction transaction, Attempt attempt, List<Key> updatedKeys) {
    int splitIndex = random.nextInt(updatedKeys.size()) + 1;
    List<Key> laterKeys = updatedKeys.subList(splitIndex, updatedKeys.size());
    return readKeys(transaction, attempt, updatedKeys.subList(0, splitIndex))
        .thenCompose(_ -> readKeys(transaction, attempt, laterKeys))
        .thenCompose(_ ->
            simulation.drawBoolean(0.3)
                ? readState(transaction, attempt).thenApply(_ -> true)
                : completedFuture(true));
  }

  /** Writes each of {@code updatedKeys}. Like {@link #writeState}, it ends with a put. */
  void writeUpdate(WriteOperations writes, Attempt attempt, List<Key> updatedKeys) {
    for (Key key : updatedKeys.subList(1, updatedKeys.size())) {
      putOrDelete(writes, attempt, key);
    }
    putValue(writes, attempt, updatedKeys.getFirst());
  }

  private void putOrDelete(WriteOperations writes, Attempt attempt, Key key) {
    if (random.nextBoolean()) {
      writes.delete(key);
      attempt.mutations.put(key, Mutation.ofDelete(key));
    } else {
      putValue(writes, attempt, key);
    }
  }

  private void putValue(WriteOperations writes, Attempt attempt, Key key) {
    byte[] value = new byte[(int) simulation.drawLogUniform(Integer.BYTES, maxValueBytes)];
    random.nextBytes(value);
    ByteBuffer.wrap(value).putInt(attempt.id);
    if (simulation.drawBoolean(expiryRate)) {
      Duration timeToLive = drawTimeToLive(simulation);
      writes.put(key, value, timeToLive);
      attempt.mutations.put(key, Mutation.ofPut(key, value, timeToLive));
    } else {
      writes.put(key, value);
      attempt.mutations.put(key, Mutation.ofPut(key, value));
    }
  }

  /** Returns a time that passes within a run, or one that only a wrong clock sees pass. */
  static Duration drawTimeToLive(Simulation simulation) {
    return simulation.drawBoolean(0.3)
        ? Duration.ofHours(1)
        : Duration.ofMillis(simulation.drawLogUniform(1, MAX_SHORT_TIME_TO_LIVE_MILLIS));
  }

  /** Sometimes deletes a range. It must precede the attempt's other writes. */
  CompletableFuture<?> deleteRange(AsyncTransaction transaction, Attempt attempt) {
    if (!simulation.drawBoolean(scanRate / 2)) {
      return completedFuture(true);
    }
    ScanQuery query = keys.drawQuery();
    return transaction
        .deleteRange(query)
        .thenAccept(deletion -> {
          attempt.deletedRange = query;
          attempt.observations.add(new Observation.OfRangeSize(query, deletion.deletedCount()));
        });
  }

  private CompletableFuture<?> readOnce(AsyncReadTransaction transaction, Attempt attempt) {
    List<Observation> observations = attempt.observations;
    if (simulation.drawBoolean(scanRate)) {
      ScanQuery query = keys.drawQuery();
      return transaction
          .scan(query)
          .thenAccept(page -> observations.add(new Observation.OfScan(query, page.records())));
    }
    if (simulation.drawBoolean(counterRate / 2)) {
      Key counter = keys.drawCounter();
      if (random.nextBoolean()) {
        ScanQuery query = ScanQuery.ofPartition(counter);
        return transaction
            .scanCounters(query)
            .thenAccept(
                page -> observations.add(new Observation.OfCounters(counter, page.counters())));
      }
      return transaction
          .getCounter(counter)
          .thenAccept(value -> observations.add(new Observation.OfCounter(counter, value)));
    }
    return readKeys(transaction, attempt, keys.drawKeys(random.nextInt(1, 4)));
  }

  private static CompletableFuture<?> readKeys(
      AsyncReadTransaction transaction, Attempt attempt, List<Key> readKeys) {
    return transaction
        .getRecords(readKeys)
        .thenAccept(records -> {
          for (int index = 0; index < readKeys.size(); index++) {
            attempt.observations.add(
                new Observation.OfRecord(readKeys.get(index), records.get(index)));
          }
        });
  }
}
