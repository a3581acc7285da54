package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;

/** Runs the methods of docs/data-modelling.md as one Java 17 class. */
@ExtendWith(SharedCluster.class)
class DataModellingTest {
  private static final String JAVA_TEMPLATE =
      """
      import io.sealstore.*;
      import io.sealstore.client.*;
      import io.sealstore.protocol.transaction.Priority;
      import java.nio.charset.*;
      import java.nio.file.*;
      import java.time.*;
      import java.util.*;
      import java.util.concurrent.*;

      class Recipes {
        static final String EVENT = "recipes", SECTION = "recipes/section-A";
        static final Duration HOUR = Duration.ofHours(1);

        public static void main(String[] arguments) throws Exception {
          try (var client = SealstoreClient.connect(ClientConfig.load(Path.of(arguments[0])))) {
            client.runTransaction(tx -> {
              for (int index = 0; index < 24; index++) {
                String seat = "row-%02d/seat-%02d".formatted(index / 3, index % 3);
                tx.put(Key.of("seat", SECTION, seat), encodeText("free"));
              }
              return true;
            });
            List<String> allSeats = readSeatMap(client, SECTION);
            client.runTransaction(tx -> holdSeats(tx, SECTION, allSeats, "expiring", HOUR));
            System.out.println("free=" + readSeatMap(client, SECTION).size());
            System.out.println(client.runTransaction(tx -> holdSeats(tx, SECTION, allSeats, "other", HOUR)).value());
            client.runTransaction(tx -> holdSeats(tx, SECTION, allSeats, "expiring", Duration.ofMillis(1)));
            while (!readSeatMap(client, SECTION).equals(allSeats)) {
              Thread.sleep(10);
            }
            System.out.println(purchaseSeats(client, EVENT, SECTION, allSeats, "expiring", "ada"));

            // Twelve buyers compete for the eight pairs of adjacent seats, one in each row.
            Map<String, List<String>> seatsByOrder = new ConcurrentSkipListMap<>();
            List<Thread> buyers = new ArrayList<>();
            for (int index = 0; index < 12; index++) {
              String orderId = "recipes-" + (char) ('a' + index);
              buyers.add(new Thread(() -> seatsByOrder.put(
                  orderId, client.runTransaction(tx -> holdBestSeats(tx, SECTION, 2, orderId, HOUR)).value())));
              buyers.get(index).start();
            }
            for (Thread buyer : buyers) {
              buyer.join();
            }
            seatsByOrder.values().removeIf(List::isEmpty);
            System.out.println("holds=" + seatsByOrder.size() + " free=" + readSeatMap(client, SECTION).size());

            List<String> orderIds = List.copyOf(seatsByOrder.keySet());
            for (int index : new int[] {0, 0, 1, 2, 3}) {
              String orderId = orderIds.get(index);
              System.out.println(purchaseSeats(client, EVENT, SECTION, seatsByOrder.get(orderId), orderId, "ada"));
            }

            // A delayed commit of the refused order has read the same records as this transaction.
            String refusedId = orderIds.get(4);
            Transaction delayed = client.beginTransaction();
            delayed.get(Key.of("order", refusedId, SECTION));
            delayed.getAll(listKeys("hold", SECTION, seatsByOrder.get(refusedId)));
            delayed.put(Key.of("order", refusedId, SECTION), encodeText("late"));
            System.out.println(purchaseSeats(client, EVENT, SECTION, seatsByOrder.get(refusedId), refusedId, "ada"));
            client.commitConditionally(Map.of(), refund -> refund.addToCounter(Key.of("purchased", EVENT, "ada"), -2, 0));
            try {
              delayed.commit();
            } catch (NotAppliedException e) {
              System.out.println(e.getReason());
            }
            System.out.println(purchaseSeats(client, EVENT, SECTION, seatsByOrder.get(refusedId), refusedId, "ada"));

            Locale.setDefault(Locale.forLanguageTag("ar-EG"));
            System.out.println("isAscii=" + createIndexKey("ada", "").getSortKey().matches("[0-9]+/"));
            List<String> orders = listRecentOrders(client, "ada", 10);
            String lastSeats = String.join(",", seatsByOrder.get(orderIds.get(2)));
            System.out.println("orders=" + orders.size() + " isNewestFirst=" + orders.get(0).endsWith(lastSeats));
            buyInTwoSections(client);
            System.out.println(raceWithNewHold(client, "recipes/section-D", false));
            System.out.println(raceWithNewHold(client, "recipes/section-E", true));
          }
        }

        static void buyInTwoSections(SealstoreClient client) throws Exception {
          List<String> sections = List.of("recipes/section-B", "recipes/section-C");
          List<String> seats = List.of("row-01/seat-01"), otherSeats = List.of("row-01/seat-02");
          for (String section : sections) {
            client.runTransaction(tx -> {
              tx.put(Key.of("seat", section, seats.get(0)), encodeText("free"));
              tx.put(Key.of("seat", section, otherSeats.get(0)), encodeText("free"));
              return holdSeats(tx, section, seats, "recipes-z", Duration.ofMillis(1));
            });
            while (readSeatMap(client, section).size() < 2) {
              Thread.sleep(10);
            }
            System.out.print(purchaseSeats(client, EVENT, section, seats, "recipes-z", "bob") + " ");
            client.runTransaction(tx -> holdSeats(tx, section, seats, "recipes-z", HOUR));
            System.out.print(purchaseSeats(client, EVENT, section, seats, "recipes-z", "bob") + " ");
            System.out.print(decodeText(client.runReadOnly(tx -> tx.get(Key.of("seat", section, seats.get(0)))).value().get()));
            System.out.println(" " + client.runTransaction(tx -> holdSeats(tx, section, otherSeats, "recipes-z", HOUR)).value());
          }
          try {
            purchaseSeats(client, EVENT, sections.get(0), otherSeats, "recipes-z", "bob");
          } catch (IllegalStateException e) {
            System.out.println("other seats are refused; orders=" + listRecentOrders(client, "bob", 10).size());
          }
        }

        /** Another call holds a further seat, and may buy, when the purchase has read its deadline and lists its keys. */
        static PurchaseOutcome raceWithNewHold(SealstoreClient client, String section, boolean isSoldByOtherCall) {
          List<String> seats = List.of("row-01/seat-01", "row-01/seat-02");
          client.runTransaction(tx -> {
            seats.forEach(seat -> tx.put(Key.of("seat", section, seat), encodeText("free")));
            return holdSeats(tx, section, seats.subList(0, 1), "recipes-y", HOUR);
          });
          var hasRaced = new java.util.concurrent.atomic.AtomicBoolean();
          List<String> racingSeats = new ArrayList<>(seats) {
            @Override
            public java.util.stream.Stream<String> stream() {
              if (!hasRaced.getAndSet(true)) {
                client.runTransaction(tx -> holdSeats(tx, section, seats, "recipes-y", HOUR));
                if (isSoldByOtherCall) {
                  purchaseSeats(client, EVENT, section, seats, "recipes-y", "eve");
                }
              }
              return seats.stream();
            }
          };
          return purchaseSeats(client, EVENT, section, racingSeats, "recipes-y", "eve");
        }

        METHODS
      }
      """;

  @Test
  void runsRecipes(ProcessCluster cluster, @TempDir Path directory) throws Exception {
    String methods =
        String.join("", DocumentationTest.readCodeBlocks("docs/data-modelling.md", "java"));
    Files.writeString(directory.resolve("Recipes.java"), JAVA_TEMPLATE.replace("METHODS", methods));

    String output =
        DocumentationTest.runJava(
            directory, "--source", "17", "Recipes.java", cluster.getClusterFile().toString());

    assertThat(output.lines())
        .containsExactly(
            "free=0",
            "false",
            "HOLD_EXPIRED",
            "holds=8 free=8",
            "SOLD",
            "SOLD",
            "SOLD",
            "SOLD",
            "LIMIT_EXCEEDED",
            "LIMIT_EXCEEDED",
            "CONFLICT",
            "LIMIT_EXCEEDED",
            "isAscii=true",
            "orders=3 isNewestFirst=true",
            "HOLD_EXPIRED SOLD sold:recipes-z false",
            "HOLD_EXPIRED SOLD sold:recipes-z false",
            "other seats are refused; orders=2",
            "SOLD",
            "SOLD");
  }
}
