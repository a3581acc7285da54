package io.sealstore.bench.contention;

import io.sealstore.client.TransactionOptions;
import java.time.Duration;
import java.util.Locale;

/** A way in which transactions compete. */
public enum Shape {
  /** One client increments a key, and then four times its rate is offered with a 1 s timeout. */
  OVERLOADED_KEY,
  /** The same, but one in twenty transactions takes five times as long. */
  SLOW_CLIENTS,
  /** Transactions with one attempt beside slow ones that retry. It counts the false aborts. */
  SINGLE_ATTEMPTS,
  /** A transaction of 200 ms scans a busy prefix, while others write the rest of the partition. */
  SLOW_SCAN,
  /** A transaction of 700 ms loses four attempts, and then returns without a write. */
  UNUSED_RESERVATION,
  /** A transaction of 2.5 s reads a busy key. */
  LONG_ATTEMPTS,
  /** 200 clients each scan one section three times, and hold its first two free seats. */
  BEST_AVAILABLE,
  /** The same, with at most three attempts. */
  BEST_AVAILABLE_RECIPE,
  /** Transactions of 200 ms read a key that is rewritten ten times a second. */
  SHARED_KEY,
  /** The same, but they read the key through the snapshot view. */
  SHARED_KEY_RECIPE,
  /** 800 visits per second and seat hold one or two of 10 seats if free, and release them. */
  HOT_SEATS,
  /** The same with a timeout of 1 s, so that slow visits reserve seats. */
  HOT_SEATS_SHORT_TIMEOUT;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  void startTraffic(ContentionRun run) {
    var keys = new KeyShapes(run);
    var seats = new SeatShapes(run);
    switch (this) {
      case OVERLOADED_KEY -> keys.startOverload(0);
      case SLOW_CLIENTS -> keys.startOverload(0.05);
      case SINGLE_ATTEMPTS -> keys.startSingleAttempts();
      case SLOW_SCAN -> keys.startSlowScan();
      case UNUSED_RESERVATION -> keys.startSlowIncrement(700, 4, Duration.ofSeconds(10));
      case LONG_ATTEMPTS ->
          keys.startSlowIncrement(2500, Integer.MAX_VALUE, Duration.ofSeconds(20));
      case BEST_AVAILABLE -> seats.startBestAvailable(Integer.MAX_VALUE);
      case BEST_AVAILABLE_RECIPE -> seats.startBestAvailable(3);
      case SHARED_KEY -> keys.startSharedKey(/* isTracked= */ true);
      case SHARED_KEY_RECIPE -> keys.startSharedKey(/* isTracked= */ false);
      case HOT_SEATS -> seats.startHotSeats(TransactionOptions.DEFAULT.timeout());
      case HOT_SEATS_SHORT_TIMEOUT -> seats.startHotSeats(Duration.ofSeconds(1));
    }
  }
}
