package com.example.booking;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.example.booking.Seat.State;
import io.sealstore.Key;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.ReadTransaction;
import io.sealstore.client.ScanPage;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.VersionedRecord;
import io.sealstore.protocol.transaction.Priority;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Sells seats. Any number of threads and processes can use one cluster, and every call can be
 * repeated with the same arguments after an exception. The commit of a failed call can still arrive
 * after its repeat. So a refusal writes a record that such a commit has read, and aborts it. For a
 * payment, that is the record of its idempotency key.
 */
public final class BookingService {
  public static final Duration HOLD_DURATION = Duration.ofMinutes(10);

  /** How long after its first call a hold can be paid for, however often it is renewed. */
  public static final Duration PAYMENT_PERIOD = Duration.ofHours(1);

  private static final byte[] NO_VALUE = {};

  /** A customer's claim to seats of one section. The caller chooses a unique {@code id}. */
  public record Hold(String id, String section, List<String> seats) {
    public Hold {
      seats = List.copyOf(seats);
      if (seats.isEmpty()) {
        throw new IllegalArgumentException("hold id=" + id + " has no seats");
      }
    }
  }

  /** The result of a payment. */
  public enum PaymentResult {
    /** The seats are sold under this payment id, by this call or an earlier one. */
    PAID,
    /**
     * The hold has expired, or another payment has used it. This payment id never pays for the
     * hold.
     */
    NOT_HELD
  }

  private final SealstoreClient client;
  private final InstantSource clock;

  public BookingService(SealstoreClient client, InstantSource clock) {
    this.client = client;
    this.clock = clock;
  }

  /** Puts {@code seats} on sale. Seats that exist keep their state. */
  public void createSeats(String section, List<String> seats) {
    List<Key> keys = createKeys(section, seats);
    client.runTransaction(tx -> {
      List<Optional<byte[]>> values = tx.getAll(keys);
      for (int index = 0; index < keys.size(); index++) {
        if (values.get(index).isEmpty()) {
          tx.put(keys.get(index), Seat.FREE.encodeValue());
        }
      }
      return true;
    });
  }

  /** Returns the state of every seat of {@code section}, at one point in time. */
  public Map<String, State> getSeatMap(String section) {
    ScanPage page =
        client.runReadOnly(tx -> tx.scan(ScanQuery.ofPartition("seat", section))).value();
    Instant now = clock.instant();
    Map<String, State> seatMap = new TreeMap<>();
    for (VersionedRecord record : page.records()) {
      seatMap.put(record.key().getSortKey(), Seat.decodeValue(record.value(), now).state());
    }
    return seatMap;
  }

  /** Holds all seats for {@link #HOLD_DURATION} from now, or returns false and holds none. */
  public boolean holdSeats(Hold hold) {
    List<Key> keys = createKeys(hold.section(), hold.seats());
    Key refusalKey = Key.of("refused-hold", hold.id());
    return client
        .runTransaction(tx -> {
          var unusedRefusal = tx.get(refusalKey);
          for (Seat seat : readSeats(tx, hold)) {
            if (seat.state() != State.FREE && !seat.isHeldBy(hold.id())) {
              tx.put(refusalKey, NO_VALUE, HOLD_DURATION);
              return false;
            }
          }
          var held = new Seat(State.HELD, hold.id(), clock.instant().plus(HOLD_DURATION));
          keys.forEach(key -> tx.put(key, held.encodeValue()));
          if (tx.get(createDeadlineKey(hold)).isEmpty()) {
            // The cluster compares the deadline with its own time.
            Instant deadline = Instant.now().plus(PAYMENT_PERIOD);
            tx.put(createDeadlineKey(hold), deadline.toString().getBytes(UTF_8), deadline);
          }
          return true;
        })
        .value();
  }

  /** Sells the seats of {@code hold} and records the payment, at most once per payment id. */
  public PaymentResult recordPayment(Hold hold, String paymentId) {
    // When demand exceeds capacity, the cluster refuses browsing and new holds first.
    TransactionOptions options = TransactionOptions.DEFAULT.withPriority(Priority.HIGH);
    Optional<byte[]> deadline =
        client.runReadOnly(options, tx -> tx.get(createDeadlineKey(hold))).value();
    if (deadline.isPresent()) {
      IdempotencyKey key =
          IdempotencyKey.of("payment/" + hold.id() + "/" + paymentId)
              .withDeadline(Instant.parse(new String(deadline.get(), UTF_8)));
      try {
        var result =
            client.runTransaction(
                options.withIdempotencyKey(key), tx -> sellSeats(tx, hold, paymentId));
        return result.isDuplicate() ? PaymentResult.PAID : result.value();
      } catch (NotAppliedException e) {
        if (e.getReason() != NotAppliedException.Reason.ALREADY_REFUSED) {
          throw e;
        }
      }
    }
    // After a refusal or the deadline, no call of this payment can commit.
    return client.runReadOnly(options, tx -> isPaid(tx, hold, paymentId)).value()
        ? PaymentResult.PAID
        : PaymentResult.NOT_HELD;
  }

  private PaymentResult sellSeats(Transaction tx, Hold hold, String paymentId) {
    if (isPaid(tx, hold, paymentId)) {
      return PaymentResult.PAID;
    }
    if (!readSeats(tx, hold).stream().allMatch(seat -> seat.isHeldBy(hold.id()))) {
      return PaymentResult.NOT_HELD;
    }
    var sold = new Seat(State.SOLD, hold.id(), Instant.EPOCH);
    createKeys(hold.section(), hold.seats()).forEach(key -> tx.put(key, sold.encodeValue()));
    tx.put(Key.of("payment", paymentId), hold.id().getBytes(UTF_8));
    return PaymentResult.PAID;
  }

  private static boolean isPaid(ReadTransaction tx, Hold hold, String paymentId) {
    Optional<byte[]> payment = tx.get(Key.of("payment", paymentId));
    if (payment.isPresent() && !Arrays.equals(payment.get(), hold.id().getBytes(UTF_8))) {
      throw new IllegalArgumentException("paymentId=" + paymentId + " has paid for another hold");
    }
    return payment.isPresent();
  }

  private static Key createDeadlineKey(Hold hold) {
    return Key.of("payment-deadline", hold.section(), hold.id());
  }

  private List<Seat> readSeats(Transaction tx, Hold hold) {
    List<Seat> seats = new ArrayList<>();
    for (Optional<byte[]> value : tx.getAll(createKeys(hold.section(), hold.seats()))) {
      if (value.isEmpty()) {
        throw new IllegalArgumentException(hold + " has a seat that does not exist");
      }
      seats.add(Seat.decodeValue(value.get(), clock.instant()));
    }
    return seats;
  }

  private static List<Key> createKeys(String section, List<String> seats) {
    return seats.stream().map(seat -> Key.of("seat", section, seat)).toList();
  }
}
