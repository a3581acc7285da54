package io.sealstore.checks.history;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.ReadMode;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import io.sealstore.client.VersionedRecord;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/** An expiring record with one writer, so that each answer can be checked when it arrives. */
final class RateHold {
  private final Key key;

  /** The position of the last put, or 0 once the record was deleted or seen absent. */
  private long version;

  private long expiryMillis;

  /** Of the last attempt of a purchase. */
  private Optional<VersionedRecord> record = Optional.empty();

  private long sendMillis;
  private int attemptCount;

  RateHold(Key key) {
    this.key = key;
  }

  void runCall(SealstoreClient client) throws InterruptedException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long startMillis = System.currentTimeMillis();
    TransactionOptions options = RateSales.createOptions();
    try {
      switch (random.nextInt(version == 0 ? 4 : 7)) {
        case 0, 1, 2 -> putRecord(client, options, startMillis + random.nextInt(1500));
        case 3, 4 -> {
          record =
              client
                  .runReadOnly(options.withReadMode(ReadMode.BARRIER), tx -> tx.getRecord(key))
                  .value();
          checkRead(startMillis);
        }
        default -> purchaseRecord(client, options, startMillis);
      }
    } catch (NotAppliedException e) {
      RateSales.getCounter("hold " + e.getReason()).increment();
      Thread.sleep(20);
    }
  }

  /** A blind put, whose value is its expiry time. */
  private void putRecord(SealstoreClient client, TransactionOptions options, long timeMillis)
      throws InterruptedException {
    Optional<Position> position;
    try {
      position =
          Optional.of(
              client
                  .runTransaction(
                      options,
                      tx -> {
                        tx.put(
                            key, RateLoad.encodeLong(timeMillis), Instant.ofEpochMilli(timeMillis));
                        return true;
                      })
                  .position());
    } catch (OutcomeUnknownException e) {
      position = resolveOutcome(client, e);
    }
    if (position.isPresent()) {
      version = position.get().value();
      expiryMillis = timeMillis;
      RateSales.getCounter("commits").increment();
      RateSales.getCounter("blind puts of holds").increment();
    }
  }

  private void purchaseRecord(SealstoreClient client, TransactionOptions options, long startMillis)
      throws InterruptedException {
    attemptCount = 0;
    try {
      TransactionResult<Boolean> _ =
          client.runTransaction(
              options,
              tx -> {
                attemptCount++;
                record = tx.getRecord(key);
                record.ifPresent(_ -> tx.delete(key));
                sendMillis = System.currentTimeMillis();
                return true;
              });
    } catch (OutcomeUnknownException e) {
      if (resolveOutcome(client, e).isEmpty()) {
        return;
      }
    }
    checkRead(startMillis);
    if (record.isPresent()) {
      // Only a later attempt can have a reservation, and so a pin.
      if (sendMillis > expiryMillis + 2 + (attemptCount > 1 ? LogTimes.PIN_MILLIS : 0)) {
        reportViolation("COMMIT_ON_EXPIRED_RECORD", startMillis);
      }
      version = 0;
      RateSales.getCounter("commits").increment();
      RateSales.getCounter("purchases of holds").increment();
    }
  }

  private static Optional<Position> resolveOutcome(
      SealstoreClient client, OutcomeUnknownException unknown) throws InterruptedException {
    RateSales.getCounter("hold UNKNOWN").increment();
    for (int count = 0; count < 100; count++) {
      try {
        return client.resolveOutcome(TransactionOptions.DEFAULT, unknown.getTransactionId());
      } catch (NotAppliedException | OutcomeUnknownException e) {
        Thread.sleep(200);
      }
    }
    throw new IllegalStateException("the outcome was not resolved in 100 calls", unknown);
  }

  private void checkRead(long startMillis) {
    RateSales.getCounter("reads of holds").increment();
    if (record.isEmpty()) {
      if (version != 0 && expiryMillis > System.currentTimeMillis() + 1) {
        reportViolation("EXPIRED_EARLY", startMillis);
      }
      RateSales.getCounter("reads of expired holds").add(version != 0 ? 1 : 0);
      version = 0;
    } else if (record.get().version() != version
        || !record.get().expiryTime().equals(Optional.of(Instant.ofEpochMilli(expiryMillis)))) {
      reportViolation("WRONG_HOLD", startMillis);
    } else if (expiryMillis + 1002 < startMillis) {
      reportViolation("EXPIRED_RECORD_READ", startMillis);
    }
  }

  private void reportViolation(String kind, long startMillis) {
    Main.reportViolation(
        kind,
        "key=%s version=%d expiryMillis=%d startMillis=%d sendMillis=%d attemptCount=%d read=%s"
            .formatted(key, version, expiryMillis, startMillis, sendMillis, attemptCount, record));
  }
}
