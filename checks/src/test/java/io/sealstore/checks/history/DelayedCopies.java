package io.sealstore.checks.history;

import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.Precondition;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.SealstoreException;
import io.sealstore.client.TransactionOptions;
import io.sealstore.client.WriteOperations;
import io.sealstore.protocol.transaction.Priority;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Commits whose first copy or resend a proxy delays until the client table has evicted generations,
 * or until after a restore.
 */
final class DelayedCopies {
  enum Mode {
    DELAYED_ORIGINAL,
    DELAYED_RESEND,
    DELAYED_AFTER_CANCELLATION,
    RESEND_AFTER_RESTORE,
    UNSENT_AFTER_RESTORE
  }

  final class Probe {
    final int index = probes.size();
    final int kind = index / Mode.values().length % 4;
    final Mode mode = List.of(Mode.values()).get(index % Mode.values().length);
    final Key key = Key.of("probe", "p" + index, "");
    final long startClientCount = RateLoad.NEW_CLIENT_COUNT.get();
    final ServerSocket server = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    final CountDownLatch release = new CountDownLatch(1);
    volatile int connectionCount;
    volatile int faultyConnectionCount;
    volatile String outcome;
    volatile String transactionId;
    volatile boolean hasDelayedBytes;
    long delayClientCount;

    Probe() throws IOException {}

    void acceptConnections() {
      while (true) {
        try {
          Socket client = server.accept();
          if (faultyConnectionCount > 0
              && mode != Mode.DELAYED_ORIGINAL
              && release.getCount() > 0) {
            client.close();
            continue;
          }
          Cluster.Node gateway =
              cluster.findNodes("gateway").get(ThreadLocalRandom.current().nextInt(3));
          Socket upstream;
          try {
            upstream = new Socket(gateway.host, gateway.getPort());
          } catch (IOException e) {
            client.close();
            continue;
          }
          // Only the accepting thread writes connectionCount.
          int number = connectionCount + 1;
          connectionCount = number;
          boolean dropsReplies = mode == Mode.DELAYED_RESEND || mode == Mode.RESEND_AFTER_RESTORE;
          Thread.startVirtualThread(() -> {
            ByteArrayOutputStream delayed = new ByteArrayOutputStream();
            byte[] buffer = new byte[65536];
            try {
              for (int size; (size = client.getInputStream().read(buffer)) > 0; ) {
                (number <= faultyConnectionCount && !dropsReplies
                        ? delayed
                        : upstream.getOutputStream())
                    .write(buffer, 0, size);
              }
            } catch (IOException e) {
              // A peer has closed the connection, which ends the forwarding.
            }
            try (upstream;
                client) {
              if (delayed.size() > 0 && mode != Mode.UNSENT_AFTER_RESTORE) {
                release.await();
                delayed.writeTo(upstream.getOutputStream());
                hasDelayedBytes = true;
                Thread.sleep(5000);
              }
            } catch (IOException | InterruptedException e) {
              // A peer has closed the connection, which ends the forwarding.
            }
          });
          Thread.startVirtualThread(() -> {
            byte[] buffer = new byte[65536];
            try (client) {
              for (int size; (size = upstream.getInputStream().read(buffer)) > 0; ) {
                if (number > faultyConnectionCount) {
                  client.getOutputStream().write(buffer, 0, size);
                }
              }
            } catch (IOException e) {
              // A peer has closed the connection, which ends the forwarding.
            }
          });
        } catch (IOException e) {
          return;
        }
      }
    }

    void runCommit() {
      String address = "127.0.0.1:" + server.getLocalPort();
      try (SealstoreClient client =
          SealstoreClient.connect(
              Cluster.usesTls()
                  ? ClientConfig.ofGateways(address, Main.workDirectory.resolve("credentials"))
                  : ClientConfig.ofGateways(address))) {
        TransactionOptions options =
            TransactionOptions.DEFAULT
                .withPriority(Priority.HIGH)
                .withTimeout(
                    Duration.ofSeconds(mode == Mode.DELAYED_AFTER_CANCELLATION ? 3 : 1500));
        client.runTransaction(
            TransactionOptions.DEFAULT
                .withPriority(Priority.HIGH)
                .withTimeout(Duration.ofSeconds(60)),
            tx -> {
              tx.put(Key.of("probe", "first", ""), new byte[1]);
              return true;
            });
        Key unwrittenKey = Key.of("probe", "unwritten", "");
        Consumer<WriteOperations> writer =
            writes -> {
              writes.addToCounter(key, 1, 0);
              writes.put(key, new byte[kind == 3 ? 600_000 : 1]);
              if (faultyConnectionCount == 0) {
                faultyConnectionCount = connectionCount;
              }
            };
        try {
          if (kind == 2) {
            client.commitConditionally(
                options,
                List.of(Precondition.ofAbsence(index % 2 == 0 ? key : unwrittenKey)),
                writer);
          } else {
            client.runTransaction(
                options,
                tx -> {
                  if (kind == 1) {
                    tx.get(unwrittenKey);
                  }
                  writer.accept(tx);
                  return true;
                });
          }
          outcome = "committed";
        } catch (NotAppliedException e) {
          outcome = "not applied";
        } catch (OutcomeUnknownException e) {
          transactionId = e.getTransactionId();
          outcome =
              mode == Mode.DELAYED_AFTER_CANCELLATION
                  ? resolveOutcome(resolver, transactionId)
                  : "unknown";
        }
      } catch (SealstoreException e) {
        outcome = "not applied";
      }
    }
  }

  final List<Probe> probes = new CopyOnWriteArrayList<>();
  final Cluster cluster;
  final SealstoreClient resolver;

  static String resolveOutcome(SealstoreClient client, String id) {
    try {
      return client
              .resolveOutcome(TransactionOptions.DEFAULT.withPriority(Priority.HIGH), id)
              .isPresent()
          ? "committed"
          : "not applied";
    } catch (OutcomeUnknownException e) {
      return "unknown";
    }
  }

  DelayedCopies(Cluster cluster) {
    this.cluster = cluster;
    resolver = SealstoreClient.connect(ClientConfig.load(cluster.clusterFile));
    Thread.ofPlatform()
        .daemon()
        .start(() -> {
          try {
            while (Main.isRunning) {
              if (RateLoad.NEW_CLIENT_COUNT.get()
                  < probes.size() * (Main.getOption("clients", 0) / 240L)) {
                Main.sleepMillis(20);
                continue;
              }
              Probe probe = new Probe();
              probes.add(probe);
              Thread.startVirtualThread(probe::acceptConnections);
              Thread.startVirtualThread(probe::runCommit);
              Main.sleepMillis(20);
            }
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  void releaseAndCheck(SealstoreClient client, boolean isRestored) {
    Main.sleepMillis(5000);
    List<Probe> selected =
        probes.stream()
            .filter(probe -> isRestored == probe.mode.name().endsWith("RESTORE"))
            .toList();
    for (Probe probe : selected) {
      probe.delayClientCount = RateLoad.NEW_CLIENT_COUNT.get() - probe.startClientCount;
      probe.release.countDown();
    }
    for (int count = 0;
        count < 400 && selected.stream().anyMatch(probe -> probe.outcome == null);
        count++) {
      Main.sleepMillis(100);
    }
    Main.sleepMillis(4000);
    Map<String, LongSummaryStatistics> results = new TreeMap<>();
    for (Probe probe : selected) {
      long effectCount = client.runReadOnly(tx -> tx.getCounter(probe.key)).value();
      String lookup =
          probe.transactionId == null ? probe.outcome : resolveOutcome(client, probe.transactionId);
      String result =
          probe.mode
              + " outcome="
              + probe.outcome
              + " lookup="
              + lookup
              + " effectCount="
              + effectCount
              + " hasDelayedBytes="
              + probe.hasDelayedBytes;
      results
          .computeIfAbsent(result, _ -> new LongSummaryStatistics())
          .accept(probe.delayClientCount);
      for (String answer : Arrays.asList(probe.outcome, lookup)) {
        if (answer == null
            || effectCount > 1
            || (answer.equals("committed") && effectCount != 1)
            || (answer.equals("not applied") && effectCount != 0)) {
          Main.reportViolation("DELAYED_COPY", result + " kind=" + probe.kind);
        }
      }
    }
    results.forEach((result, delays) ->
        Main.printLine(
            result
                + " count="
                + delays.getCount()
                + " laterClients="
                + delays.getMin()
                + ".."
                + delays.getMax()));
  }
}
