package io.sealstore.systemtest;

import static com.example.booking.BookingService.PaymentResult.NOT_HELD;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.example.booking.BookingService;
import com.example.booking.BookingService.Hold;
import io.sealstore.Key;
import io.sealstore.client.ClientConfig;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.Transaction;
import io.sealstore.client.TransactionOptions;
import io.sealstore.tools.bulk.BulkRecord;
import io.sealstore.tools.bulk.BulkWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Commits that reach the log only after their caller has repeated the call elsewhere. */
@ExtendWith(SharedCluster.class)
@Execution(ExecutionMode.CONCURRENT)
class LateCommitTest {
  private static final Instant START_TIME = Instant.parse("2030-01-01T10:00:00Z");

  private final String section = UUID.randomUUID().toString();

  /** Only a commit contains this. */
  private final String triggerText = UUID.randomUUID().toString();

  private final ProcessCluster cluster;
  private final SealstoreClient client;
  private DelayingProxy proxy;

  LateCommitTest(ProcessCluster cluster) {
    this.cluster = cluster;
    this.client = cluster.connectClient();
  }

  @AfterEach
  void closeConnections() throws Exception {
    client.close();
    proxy.close();
  }

  @Test
  void keepsSaleAfterLateImportBatch() throws Exception {
    proxy = new DelayingProxy(cluster, triggerText);
    Key seat = Key.of("seat", section, "A1");
    var writer = new BulkWriter(ClientConfig.ofGateways(proxy.getAddress()), (_, _) -> {});
    writer.addRecord(new BulkRecord(seat, triggerText.getBytes(UTF_8)));
    String transactionId = abandonCommit(writer::finishWrites, writer);

    client.commitConditionally(Map.of(), writes -> writes.put(seat, "sold".getBytes(UTF_8)));

    assertThat(proxy.releaseCommit(transactionId)).isFalse();
  }

  @Test
  void keepsNewRecordAfterLateDeletionPage() throws Exception {
    proxy = new DelayingProxy(cluster, triggerText);
    Key seat = Key.of("seat", section, triggerText);
    ScanQuery query = ScanQuery.ofPartition(seat);
    client.commitConditionally(Map.of(), writes -> writes.put(seat, new byte[1]));
    String transactionId =
        abandonCall(first -> first.deleteRange(TransactionOptions.DEFAULT, query));

    assertThat(client.deleteRange(TransactionOptions.DEFAULT, query)).isOne();
    client.commitConditionally(Map.of(), writes -> writes.put(seat, new byte[1]));

    assertThat(proxy.releaseCommit(transactionId)).isFalse();
  }

  @Test
  void keepsRefusalOfPaymentAfterLateCommit() throws Exception {
    var hold = new Hold(section, section, List.of("A1"));
    createService(client, 0).createSeats(section, hold.seats());
    createService(client, 0).holdSeats(hold);
    proxy = new DelayingProxy(cluster, "SOLD");
    String transactionId =
        abandonCall(first -> createService(first, 0).recordPayment(hold, section));

    assertThat(createService(client, 1).recordPayment(hold, section)).isEqualTo(NOT_HELD);

    assertThat(proxy.releaseCommit(transactionId)).isFalse();
    assertThat(createService(client, 0).recordPayment(hold, section)).isEqualTo(NOT_HELD);
  }

  /** Only the first server's clock says that the other customer's hold has expired. */
  @Test
  void keepsRefusalOfHoldAfterLateCommit() throws Exception {
    var hold = new Hold(section, section, List.of("A1"));
    createService(client, 0).createSeats(section, hold.seats());
    createService(client, 0).holdSeats(new Hold("other", section, hold.seats()));
    proxy = new DelayingProxy(cluster, "HELD");
    String transactionId = abandonCall(first -> createService(first, 1).holdSeats(hold));

    assertThat(createService(client, 0).holdSeats(hold)).isFalse();

    assertThat(proxy.releaseCommit(transactionId)).isFalse();
  }

  @Test
  void keepsRefusalOfRepeatInOtherClient() throws Exception {
    proxy = new DelayingProxy(cluster, triggerText);
    Key sold = Key.of("sold", triggerText);
    TransactionOptions options = TransactionOptions.DEFAULT.withIdempotencyKey(section);
    Function<Transaction, Boolean> purchase =
        tx -> {
          tx.addToCounter(sold, 1, /* minimum= */ 0, /* maximum= */ 1);
          return true;
        };
    String transactionId = abandonCall(first -> first.runTransaction(options, purchase));
    client.runTransaction(purchase);

    assertThatThrownBy(() -> client.runTransaction(options, purchase))
        .hasMessageContaining("OUT_OF_BOUNDS");
    client.commitConditionally(Map.of(), refund -> refund.addToCounter(sold, -1, /* minimum= */ 0));

    assertThat(proxy.releaseCommit(transactionId)).isFalse();
  }

  @Test
  void exitsWithOwnCodeIfOutcomeIsUnknown(@TempDir Path directory) throws Exception {
    proxy = new DelayingProxy(cluster, triggerText);
    Path file =
        Files.writeString(
            directory.resolve("cluster.toml"),
            Files.readString(cluster.getClusterFile())
                .replace(
                    "'" + cluster.getNode("gateway-1").address() + "'",
                    "'" + proxy.getAddress() + "'"));

    CommandResult result =
        CommandResult.runCommand("put", "--config", file, "seat", section, "--value", triggerText);

    result.assertFailure("is unknown");
    assertThat(result.exitCode()).isEqualTo(3);
  }

  private static BookingService createService(SealstoreClient client, int elapsedHoldCount) {
    return new BookingService(
        client,
        InstantSource.fixed(
            START_TIME.plus(BookingService.HOLD_DURATION.multipliedBy(elapsedHoldCount))));
  }

  private String abandonCall(Consumer<SealstoreClient> call) throws Exception {
    var first = SealstoreClient.connect(ClientConfig.ofGateways(proxy.getAddress()));
    return abandonCommit(() -> call.accept(first), first);
  }

  /** Closes {@code caller} while its commit is delayed, and returns the id of that commit. */
  private String abandonCommit(Runnable call, AutoCloseable caller) throws Exception {
    var result = CompletableFuture.runAsync(call, Thread::startVirtualThread);
    try (caller) {
      proxy.awaitDelayedRequest();
    }
    return ((OutcomeUnknownException) catchThrowable(result::join).getCause()).getTransactionId();
  }
}
