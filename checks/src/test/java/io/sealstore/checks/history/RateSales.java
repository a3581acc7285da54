package io.sealstore.checks.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.TransactionResult;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;

/** Runs payments with idempotency keys, and {@link RateHold}s, beside the {@link RateLoad}. */
final class RateSales {
  static final Map<String, LongAdder> COUNTS = new ConcurrentSkipListMap<>();
  private static final long LIFETIME_MILLIS = 60_000;
  private static final Set<String> FINAL_REASONS = Set.of("ALREADY_REFUSED", "READ_ONLY");

  /** Each call writes its own record. The outcome is a result's kind, a reason or UNKNOWN. */
  private record Answer(
      int callIndex, String outcome, long position, String storedResult, long endMillis) {}

  /** deadlineMillis is 0 for a key with a lifetime. */
  private record Payment(int id, long startMillis, long deadlineMillis, Queue<Answer> answers) {}

  private record Marker(int callIndex, long position) {}

  private final Queue<Payment> payments = new ConcurrentLinkedQueue<>();
  private final Map<Integer, List<Marker>> markers = new HashMap<>();
  private final AtomicInteger lastPaymentId = new AtomicInteger();
  private final List<SealstoreClient> clients = new ArrayList<>();
  private final List<Thread> workers = new ArrayList<>();

  RateSales(ClientConfig config) {
    for (int index = 0; index < Main.getOption("threads", 2); index++) {
      clients.add(SealstoreClient.connect(config));
    }
    for (int index = 0; index < Main.getOption("payers", 0); index++) {
      startWorker(this::runPayment);
    }
    for (int index = 0; index < Main.getOption("holders", 0); index++) {
      List<RateHold> holds = new ArrayList<>();
      for (int number = 0; number < 2 << index % 7; number++) {
        holds.add(new RateHold(Key.of("hold", "h" + index, "" + number)));
      }
      startWorker(() ->
          holds.get(ThreadLocalRandom.current().nextInt(holds.size())).runCall(selectClient()));
    }
  }

  static LongAdder getCounter(String name) {
    return COUNTS.computeIfAbsent(name, _ -> new LongAdder());
  }

  static TransactionOptions createOptions() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return TransactionOptions.DEFAULT.withTimeout(
        Duration.ofMillis(random.nextInt(10) == 0 ? 5 + random.nextInt(500) : 10_000));
  }

  private SealstoreClient selectClient() {
    return clients.get(ThreadLocalRandom.current().nextInt(clients.size()));
  }

  private static Thread startVirtualThread(Main.Task task) {
    return Thread.startVirtualThread(() -> {
      try {
        task.run();
      } catch (Exception e) {
        Main.reportViolation("UNEXPECTED_EXCEPTION", "" + e);
      }
    });
  }

  private void startWorker(Main.Task task) {
    workers.add(
        startVirtualThread(() -> {
          while (Main.isRunning) {
            task.run();
          }
        }));
  }

  void waitForWorkers() throws InterruptedException {
    long deadlineMillis = System.currentTimeMillis() + 90_000;
    for (Thread worker : workers) {
      if (!worker.join(Duration.ofMillis(deadlineMillis - System.currentTimeMillis()))) {
        Main.reportViolation("CALLS_HANG", "a payment or a hold has not ended");
      }
    }
  }

  /** Makes a call, often beside a concurrent one, and repeats it until the outcome is known. */
  private void runPayment() throws InterruptedException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    long nowMillis = System.currentTimeMillis();
    long deadlineMillis =
        random.nextInt(4) == 0
            ? 0
            : nowMillis + (random.nextInt(10) == 0 ? random.nextInt(500) : LIFETIME_MILLIS);
    Payment payment =
        new Payment(
            lastPaymentId.incrementAndGet(),
            nowMillis,
            deadlineMillis,
            new ConcurrentLinkedQueue<>());
    payments.add(payment);
    Thread rival = random.nextInt(3) == 0 ? startVirtualThread(() -> sendCall(payment, 0)) : null;
    for (int callIndex = 1; callIndex < 50; callIndex++) {
      if (!sendCall(payment, callIndex).equals("UNKNOWN") && random.nextInt(5) > 0) {
        break;
      }
      Thread.sleep(20);
    }
    if (rival != null) {
      rival.join();
    }
  }

  private String sendCall(Payment payment, int callIndex) {
    IdempotencyKey key = IdempotencyKey.of("payment-" + payment.id);
    key =
        payment.deadlineMillis > 0
            ? key.withDeadline(Instant.ofEpochMilli(payment.deadlineMillis))
            : key.withLifetime(Duration.ofMillis(LIFETIME_MILLIS));
    boolean hasRead = ThreadLocalRandom.current().nextBoolean();
    boolean hasWrite = ThreadLocalRandom.current().nextInt(7) > 0;
    Key marker = Key.of("payment", "p" + payment.id / 100, payment.id + "/" + callIndex);
    String outcome;
    long position = 0;
    String storedResult = null;
    try {
      TransactionResult<Boolean> result =
          selectClient()
              .runTransaction(
                  createOptions().withIdempotencyKey(key),
                  tx -> {
                    if (hasRead) {
                      var _ = tx.get(RateLoad.KEYS[payment.id % RateLoad.KEY_COUNT]);
                    }
                    if (hasWrite) {
                      tx.put(marker, new byte[0]);
                      tx.setStoredResult(("" + callIndex).getBytes(UTF_8));
                    }
                    return hasWrite;
                  });
      outcome = result.kind().name();
      position = result.position().value();
      storedResult =
          result.storedResult().map(bytes -> new String(bytes, UTF_8).intern()).orElse(null);
    } catch (OutcomeUnknownException e) {
      outcome = e.isForgotten() ? "FORGOTTEN" : "UNKNOWN";
    } catch (NotAppliedException e) {
      outcome = e.getReason().name();
    }
    payment.answers.add(
        new Answer(callIndex, outcome, position, storedResult, System.currentTimeMillis()));
    getCounter("payment " + outcome).increment();
    getCounter("commits").add(outcome.equals("COMMITTED") ? 1 : 0);
    return outcome;
  }

  /** Compares every answer with the records of the table payment. */
  void checkPayments(SealstoreClient client) {
    markers.clear();
    client.scanTable(
        TransactionOptions.DEFAULT.withTimeout(Duration.ofSeconds(60)),
        "payment",
        page ->
            page.forEach(record -> {
              String[] parts = new String(record.key().getSortKeyBytes(), UTF_8).split("/", -1);
              markers
                  .computeIfAbsent(Integer.parseInt(parts[0]), _ -> new ArrayList<>(1))
                  .add(new Marker(Integer.parseInt(parts[1]), record.version()));
            }));
    for (Payment payment : payments) {
      List<Marker> commits = markers.getOrDefault(payment.id, List.of());
      for (Answer answer : payment.answers) {
        String kind = findViolation(payment, answer, commits);
        if (kind != null) {
          Main.reportViolation(kind, payment + " commits=" + commits);
        }
      }
    }
    Main.printLine("paymentCount=" + payments.size() + " appliedCount=" + markers.size());
  }

  /** Requires a violation for a lost commit, a second one, and one beside a refusal. */
  void checkDetection() {
    List<Marker> otherCommits = List.of(new Marker(99, 1));
    for (Payment payment : payments) {
      List<Marker> commits = new ArrayList<>(markers.getOrDefault(payment.id, List.of()));
      commits.addAll(otherCommits);
      for (Answer answer : payment.answers) {
        boolean isApplied =
            answer.outcome.equals("COMMITTED") || answer.outcome.equals("DUPLICATE");
        if (payment.deadlineMillis > 0
            && (isApplied || FINAL_REASONS.contains(answer.outcome))
            && (findViolation(payment, answer, otherCommits) == null
                || findViolation(payment, answer, commits) == null)) {
          Main.reportViolation("PLANTED_ANOMALY_MISSED", "" + payment);
        }
      }
    }
  }

  /** Returns null if answer agrees with commits. */
  private static String findViolation(Payment payment, Answer answer, List<Marker> commits) {
    boolean hasDeadline = payment.deadlineMillis > 0;
    long endMillis = hasDeadline ? payment.deadlineMillis : payment.startMillis + LIFETIME_MILLIS;
    if (commits.size() > 1
        && (hasDeadline
            || payment.answers.stream().allMatch(other -> other.endMillis < endMillis))) {
      return "PAYMENT_APPLIED_TWICE";
    }
    return switch (answer.outcome) {
      case "COMMITTED" ->
          commits.contains(new Marker(answer.callIndex, answer.position)) ? null : "COMMIT_LOST";
      case "DUPLICATE" ->
          answer.storedResult != null
                  && commits.contains(
                      new Marker(Integer.parseInt(answer.storedResult), answer.position))
              ? null
              : "WRONG_DUPLICATE";
      case "UNKNOWN" -> null;
      // A call with a lifetime key may outlast the conflict table, which no client can observe.
      case "FORGOTTEN" ->
          answer.endMillis < endMillis - (hasDeadline ? 0 : 1000)
              ? hasDeadline ? "FORGOTTEN_BEFORE_DEADLINE" : "NOTE_FORGOTTEN_WITHIN_LIFETIME"
              : null;
      default -> {
        if (hasDeadline) {
          yield !FINAL_REASONS.contains(answer.outcome)
              ? "DEADLINE_KEY_REFUSED_FOR_CAPACITY"
              : commits.isEmpty() ? null : "REFUSED_REQUEST_APPLIED";
        }
        yield commits.stream().anyMatch(commit -> commit.callIndex == answer.callIndex)
            ? "NOT_APPLIED_BUT_COMMITTED"
            : answer.outcome.equals("READ_ONLY")
                    && answer.endMillis < endMillis
                    && commits.stream().anyMatch(commit -> commit.position <= answer.position)
                ? "REPEAT_NOT_RECOGNIZED"
                : null;
      }
    };
  }
}
