package io.sealstore.simulator.oracle;

import static io.sealstore.simulator.runtime.Property.EXPIRY;
import static java.util.Objects.requireNonNull;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.transaction.format.MutationSink;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;

/** Checks the log times, expiry times and expiries in the log against the true time (rule 13). */
public final class ExpiryOracle {
  /** Exceeds what clock drift adds up to in a run, and is far below the error of a wrong clock. */
  private static final long MAX_DRIFT_MILLIS = 60_000;

  private record Write(long position, Key key) {}

  private final Simulation simulation;
  private final Map<Key, Long> expiryTimes = new HashMap<>();
  private final Map<Write, Long> expiryTimesByWrite = new HashMap<>();
  private final Map<Write, Long> replacedExpiryTimes = new HashMap<>();
  private final Set<TransactionId> sweepIds = new HashSet<>();
  private final Map<TransactionId, Long> sendTimes = new HashMap<>();

  ExpiryOracle(Simulation simulation) {
    this.simulation = simulation;
  }

  /** Returns whether a live record expires at or before {@code timeMillis}. */
  public boolean hasRecordExpiringBy(long timeMillis) {
    return expiryTimes.values().stream().anyMatch(expiryMillis -> expiryMillis <= timeMillis);
  }

  /** Returns the expiry time that the commit at {@code position} gave {@code key}, or 0. */
  public long getExpiryMillis(long position, Key key) {
    return expiryTimesByWrite.getOrDefault(new Write(position, key), Mutation.NO_EXPIRY);
  }

  void observeTransaction(TransactionId id) {
    sendTimes.putIfAbsent(id, simulation.getWallClockMillis());
  }

  /** Marks a transaction as that of a reader. A client may delete any record at any time. */
  public void observeSweep(TransactionId id) {
    sweepIds.add(id);
  }

  void checkLogTime(long timeMillis) {
    EXPIRY.check(
        timeMillis <= simulation.getWallClockMillis() + MAX_DRIFT_MILLIS,
        "timeMillis=%s of a batch has not passed",
        timeMillis);
  }

  /** A {@link MutationSink} for the committed writes of the log. */
  void applyMutation(
      long position,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    Key key = MutationSink.copyKey(bytes, prefixOffset, sortKeyOffset, sortKeySize);
    Long previous = expiryTimes.remove(key);
    if (valueSize == 1 + Long.BYTES
        && Key.isInSystemTable(bytes, prefixOffset)
        && bytes[valueOffset] == 1) {
      // An idempotency record of version 1.
      expiryTimes.put(
          key, ByteBuffer.wrap(bytes).getLong(valueOffset + 1) + Duration.ofDays(1).toMillis());
    }
    if (expiryMillis != Mutation.NO_EXPIRY) {
      expiryTimes.put(key, expiryMillis);
      expiryTimesByWrite.put(new Write(position, key), expiryMillis);
    } else if (previous != null) {
      expiryTimesByWrite.remove(new Write(position, key));
      replacedExpiryTimes.put(new Write(position, key), previous);
    }
  }

  /** Compares the expiry times in the log with what the client asked for. */
  void checkCommit(TransactionRecord transaction, long position) {
    long sendMillis = requireNonNull(sendTimes.get(transaction.id()));
    // No client library writes a key twice in one record, but the last mutation would count.
    Map<Key, Mutation> lastMutations = new LinkedHashMap<>();
    transaction.mutations().forEach(mutation -> lastMutations.put(mutation.key(), mutation));
    for (Mutation mutation : lastMutations.values()) {
      if (sweepIds.contains(transaction.id())) {
        simulation.countPath("oracle_expiries", 1);
        Long replaced = replacedExpiryTimes.get(new Write(position, mutation.key()));
        EXPIRY.check(
            replaced != null && replaced <= simulation.getWallClockMillis(),
            "key=%s with expiryMillis=%s expires at position=%s",
            mutation.key(),
            String.valueOf(replaced),
            new Position(position));
      }
      Long actual = expiryTimesByWrite.get(new Write(position, mutation.key()));
      EXPIRY.check(
          mutation.hasExpiry()
              ? actual != null && actual >= mutation.computeExpiryMillis(sendMillis)
              : actual == null,
          "%s, sent at timeMillis=%s, got expiryMillis=%s",
          mutation,
          sendMillis,
          String.valueOf(actual));
    }
  }
}
