package io.sealstore.transaction.replay;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;

/** Generates holds, payments and releases of 1 to 4 adjacent seats among 30 million. */
final class OnsaleRecords {
  private static final int EVENT_COUNT = 600;
  private static final int CLIENT_COUNT = 60_000;
  private static final byte[] SEAT_VALUE = new byte[64];
  private static final byte[] HOLD_VALUE = new byte[96];
  private static final byte[] PAYMENT_VALUE = new byte[128];

  private record Hold(Key key, List<Key> seats) {}

  private final SplittableRandom random = new SplittableRandom(1);
  private final long[] clientIds = random.longs(CLIENT_COUNT).toArray();
  private final double[] cumulativeWeights = new double[EVENT_COUNT];
  private final Queue<Hold> openHolds = new ArrayDeque<>();
  private final int openHoldCount;
  private long sequence;

  /** A hold ends about {@code 2 * openHoldCount} transactions after it was made. */
  OnsaleRecords(int openHoldCount) {
    this.openHoldCount = openHoldCount;
    Arrays.setAll(cumulativeWeights, event -> Math.pow(event + 1, -0.8));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  TransactionRecord createRecord(long snapshot) {
    List<Key> readKeys = new ArrayList<>();
    List<Mutation> mutations = new ArrayList<>();
    Hold hold;
    if (openHolds.size() < openHoldCount) {
      hold = new Hold(Key.of("hold", Long.toHexString(random.nextLong())), pickSeats());
      openHolds.add(hold);
      mutations.add(Mutation.ofPut(hold.key(), HOLD_VALUE));
    } else {
      hold = openHolds.remove();
      readKeys.add(hold.key());
      if (random.nextInt(10) < 7) {
        mutations.add(Mutation.ofPut(hold.key(), HOLD_VALUE));
        mutations.add(
            Mutation.ofPut(Key.of("payment", hold.key().getPartitionKey()), PAYMENT_VALUE));
      } else {
        mutations.add(Mutation.ofDelete(hold.key()));
      }
    }
    readKeys.addAll(hold.seats());
    hold.seats().forEach(seat -> mutations.add(Mutation.ofPut(seat, SEAT_VALUE)));
    var id =
        new TransactionId(clientIds[random.nextInt(CLIENT_COUNT)], random.nextInt(2), ++sequence);
    ReadSet reads = TestRecords.readKeys(readKeys.toArray(Key[]::new));
    return new TransactionRecord(id, snapshot, snapshot, reads, mutations, List.of());
  }

  /** Draws the event by Zipf(0.8), and the section uniformly. */
  private String pickSection() {
    double weight = random.nextDouble(cumulativeWeights[EVENT_COUNT - 1]);
    int event = Math.abs(Arrays.binarySearch(cumulativeWeights, weight) + 1);
    return "event-" + event + "/section-" + random.nextInt(100);
  }

  static Key createSeat(String section, int seatIndex) {
    return Key.of(
        "seat", section, "row-" + (10 + seatIndex / 25) + "/seat-" + (10 + seatIndex % 25));
  }

  private List<Key> pickSeats() {
    String section = pickSection();
    int seatCount = 1 + random.nextInt(4);
    int firstSeat = random.nextInt(501 - seatCount);
    List<Key> seats = new ArrayList<>();
    for (int index = 0; index < seatCount; index++) {
      seats.add(createSeat(section, firstSeat + index));
    }
    return seats;
  }
}
