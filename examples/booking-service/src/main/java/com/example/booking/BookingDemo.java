package com.example.booking;

import com.example.booking.BookingService.Hold;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.UUID;

/** Lets two customers compete for a seat in a new section. */
public final class BookingDemo {
  private BookingDemo() {}

  public static void main(String[] arguments) {
    if (arguments.length != 1) {
      throw new IllegalArgumentException("expected one argument, the path of cluster.toml");
    }
    try (var client = SealstoreClient.connect(ClientConfig.load(Path.of(arguments[0])))) {
      var service = new BookingService(client, InstantSource.system());
      String section = "demo/" + UUID.randomUUID();
      var firstHold = new Hold(UUID.randomUUID().toString(), section, List.of("A1", "A2"));
      var secondHold = new Hold(UUID.randomUUID().toString(), section, List.of("A2", "A3"));
      String paymentId = UUID.randomUUID().toString();

      service.createSeats(section, List.of("A1", "A2", "A3"));
      System.out.println("Hold A1, A2: " + service.holdSeats(firstHold));
      System.out.println("Hold A2, A3: " + service.holdSeats(secondHold));
      System.out.println("Payment: " + service.recordPayment(firstHold, paymentId));
      System.out.println("Repeated payment: " + service.recordPayment(firstHold, paymentId));
      System.out.println("Seat map: " + service.getSeatMap(section));
    }
  }
}
