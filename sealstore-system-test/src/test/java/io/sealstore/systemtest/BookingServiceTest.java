package io.sealstore.systemtest;

import static com.example.booking.BookingService.PaymentResult.NOT_HELD;
import static com.example.booking.BookingService.PaymentResult.PAID;
import static com.example.booking.Seat.State.FREE;
import static com.example.booking.Seat.State.HELD;
import static com.example.booking.Seat.State.SOLD;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.example.booking.BookingDemo;
import com.example.booking.BookingService;
import com.example.booking.BookingService.Hold;
import io.sealstore.client.SealstoreClient;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** The example application in {@code examples/booking-service}. */
@ExtendWith(SharedCluster.class)
class BookingServiceTest {
  private static final List<String> SEATS = List.of("A1", "A2", "A3");

  private final String section = UUID.randomUUID().toString();
  private final ProcessCluster cluster;
  private final SealstoreClient client;
  private final BookingService service;
  private Instant now = Instant.parse("2030-01-01T10:00:00Z");

  BookingServiceTest(ProcessCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.connectClient();
    this.service = new BookingService(client, () -> now);
    service.createSeats(section, SEATS);
  }

  @AfterEach
  void closeClient() {
    client.close();
  }

  @Test
  void releasesExpiredHold() {
    var firstHold = new Hold("first", section, List.of("A1", "A2"));
    var secondHold = new Hold("second", section, List.of("A2", "A3"));
    assertThat(service.holdSeats(firstHold)).isTrue();
    assertThat(service.holdSeats(secondHold)).isFalse();
    assertThat(service.getSeatMap(section).values()).containsExactly(HELD, HELD, FREE);

    now = now.plus(BookingService.HOLD_DURATION);

    assertThat(service.recordPayment(firstHold, section)).isEqualTo(NOT_HELD);
    assertThat(service.holdSeats(secondHold)).isTrue();
    assertThat(service.getSeatMap(section).values()).containsExactly(FREE, HELD, HELD);
  }

  @Test
  void acceptsRepeatedPaymentOnlyForItsOwnHold() {
    var hold = new Hold("first", section, List.of("A1"));
    var otherHold = new Hold("second", section, List.of("A2"));
    service.holdSeats(hold);
    assertThat(service.recordPayment(hold, section)).isEqualTo(PAID);

    now = now.plus(Duration.ofDays(30));
    service.createSeats(section, SEATS);
    service.holdSeats(otherHold);

    assertThat(service.recordPayment(hold, section)).isEqualTo(PAID);
    assertThat(service.recordPayment(hold, section + "-other")).isEqualTo(NOT_HELD);
    assertThatThrownBy(() -> service.recordPayment(otherHold, section))
        .hasMessageContaining("another hold");
    assertThat(service.getSeatMap(section).values()).containsExactly(SOLD, HELD, FREE);
  }

  /** Each server considers the holds of all servers with earlier clocks expired. */
  @Test
  void sellsSeatOnceAmongServersWithDifferentClocks() throws Exception {
    List<Callable<Boolean>> purchases = new ArrayList<>();
    for (int index = 0; index < 32; index++) {
      var server =
          new BookingService(client, InstantSource.fixed(now.plus(Duration.ofHours(index))));
      var hold = new Hold(section + index, section, List.of("A2", index % 2 == 0 ? "A1" : "A3"));
      purchases.add(() -> server.holdSeats(hold) && server.recordPayment(hold, hold.id()) == PAID);
    }

    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      assertThat(executor.invokeAll(purchases)).filteredOn(Future::resultNow).hasSize(1);
    }
    assertThat(service.getSeatMap(section).values()).filteredOn(SOLD::equals).hasSize(2);
  }

  @Test
  void runsDemo(@TempDir Path directory) throws Exception {
    String clusterFile = cluster.getClusterFile().toString();

    assertThat(DocumentationTest.runJava(directory, BookingDemo.class.getName(), clusterFile))
        .contains("Hold A2, A3: false", "Repeated payment: PAID", "{A1=SOLD, A2=SOLD, A3=FREE}");
  }
}
