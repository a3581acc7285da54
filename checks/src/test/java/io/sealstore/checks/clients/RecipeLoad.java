package io.sealstore.checks.clients;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.SealstoreClient;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Calls the class {@code Recipes} of the class path with overlapping holds and purchases of each
 * order, and prints every call. The arguments are the cluster file and the duration in seconds.
 */
public final class RecipeLoad {
  private static final int ORDERS_PER_SECTION = 24;
  private static final AtomicInteger ORDER_COUNT = new AtomicInteger();

  private record Order(String id, String event, String section, String customer, int holdMillis) {}

  private RecipeLoad() {}

  public static void main(String[] arguments) throws Exception {
    var config = ClientConfig.load(Path.of(arguments[0]));
    long endMillis = System.currentTimeMillis() + 1000 * Long.parseLong(arguments[1]);
    try (var first = SealstoreClient.connect(config);
        var second = SealstoreClient.connect(config)) {
      runThreads(
          32,
          () -> {
            while (System.currentTimeMillis() < endMillis) {
              runOrder(List.of(first, second));
            }
          });
    }
  }

  private static void runOrder(List<SealstoreClient> clients) {
    int index = ORDER_COUNT.getAndIncrement();
    int sectionIndex = index / ORDERS_PER_SECTION;
    String event = "event-" + sectionIndex / 2;
    var order =
        new Order(
            "order-" + index,
            event,
            event + "/section-" + sectionIndex,
            event + "/customer-" + chooseInt(12),
            100 + chooseInt(1500));
    int row = chooseInt(20);
    int firstSeat = chooseInt(3);
    List<String> seats =
        IntStream.rangeClosed(firstSeat, firstSeat + chooseInt(3))
            .mapToObj(seat -> "row-%02d/seat-%02d".formatted(row, seat))
            .toList();
    try {
      clients
          .get(0)
          .runTransaction(transaction -> {
            for (String seat : seats) {
              Key key = Key.of("seat", order.section(), seat);
              if (transaction.get(key).isEmpty()) {
                transaction.put(key, "free".getBytes(UTF_8));
              }
            }
            return true;
          });
    } catch (NotAppliedException | OutcomeUnknownException e) {
      return;
    }
    runCall(clients.get(0), order, seats, /* isHold= */ true);
    runThreads(
        3,
        () -> {
          for (int count = 0; count < 3; count++) {
            LockSupport.parkNanos(
                (900_000L + chooseInt(200_000)) * chooseInt(2) * order.holdMillis());
            runCall(
                clients.get(chooseInt(2)),
                order,
                chooseInt(10) == 0 ? seats.subList(0, 1) : seats,
                chooseInt(3) == 0);
          }
        });
  }

  private static void runCall(
      SealstoreClient client, Order order, List<String> seats, boolean isHold) {
    long startMillis = System.currentTimeMillis();
    var timeToLive = Duration.ofMillis(order.holdMillis());
    Object outcome;
    try {
      outcome =
          isHold
              ? client
                  .runTransaction(transaction ->
                      callRecipe(
                          "holdSeats", transaction, order.section(), seats, order.id(), timeToLive))
                  .value()
              : callRecipe(
                  "purchaseSeats",
                  client,
                  order.event(),
                  order.section(),
                  seats,
                  order.id(),
                  order.customer());
    } catch (NotAppliedException e) {
      outcome = "not_applied:" + e.getReason();
    } catch (RuntimeException e) {
      outcome = e.getClass().getSimpleName();
    }
    System.out.println(
        String.join(
            " ",
            isHold ? "hold" : "purchase",
            order.id(),
            order.section(),
            order.customer(),
            String.join(",", seats),
            outcome.toString(),
            startMillis + " " + System.currentTimeMillis() + " " + order.holdMillis()));
  }

  private static Object callRecipe(String name, Object... arguments) {
    try {
      var method =
          Arrays.stream(Class.forName("Recipes").getDeclaredMethods())
              .filter(candidate -> candidate.getName().equals(name))
              .findFirst()
              .orElseThrow();
      method.setAccessible(true);
      return method.invoke(null, arguments);
    } catch (InvocationTargetException e) {
      throw (RuntimeException) e.getCause();
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("name=" + name + " is no method of Recipes", e);
    }
  }

  private static int chooseInt(int bound) {
    return ThreadLocalRandom.current().nextInt(bound);
  }

  private static void runThreads(int threadCount, Runnable task) {
    List<Thread> threads = new ArrayList<>();
    for (int index = 0; index < threadCount; index++) {
      threads.add(Thread.ofVirtual().start(task));
    }
    for (Thread thread : threads) {
      try {
        thread.join();
      } catch (InterruptedException e) {
        throw new IllegalStateException(e);
      }
    }
  }
}
