package io.sealstore.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.protocol.message.ReaderMessage.ClockRequest;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.Host;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The readers follow the log, but get no clock readings, so they delete nothing. */
class ReaderWithoutTimeScenarioTest {
  private static final Duration INTERRUPTION = Duration.ofSeconds(5);
  private static final String READER_ID_PATTERN = "reader.*";
  private static final Key OVERDUE_HOLD = Key.of("hold", "1");
  private static final Key VALID_HOLD = Key.of("hold", "2");

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(
          1, ClusterSpec.of(1, 1, 1, 0).withSettings(NodeSettings.DEFAULT));

  private final AsyncSealstoreClient client = cluster.connectClient().getApi();
  private final Set<String> nodeIds = new TreeSet<>();

  @Test
  void withholdsOnlyOverdueHoldAfterRestart() {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> {
              writes.put(OVERDUE_HOLD, new byte[1], Duration.ofSeconds(2));
              writes.put(VALID_HOLD, new byte[1], Duration.ofMinutes(1));
            }));
    MessageRule clockRequests = holdClockRequests(READER_ID_PATTERN);
    cluster.runFor(Duration.ofMillis(500));
    for (String readerId : nodeIds) {
      cluster.getNode(readerId).kill();
      cluster.getNode(readerId).start();
    }
    cluster.runFor(Duration.ofSeconds(10));

    var overdueRead = client.runReadOnly(view -> view.get(OVERDUE_HOLD));
    var validRead = client.runReadOnly(view -> view.get(VALID_HOLD));
    assertThat(cluster.waitForResult(validRead).value()).isPresent();
    cluster.runFor(Duration.ofSeconds(1));
    clockRequests.dropMessages();

    assertThat(cluster.waitForResult(overdueRead).value()).isEmpty();
  }

  @Test
  void withholdsOverdueHoldInFirstSecondAfterPause() {
    MessageRule clockRequests = interruptReaders(SimulatedProcess::pause, Duration.ZERO);

    checkReadOfOverdueHold(clockRequests, Duration.ofMillis(300));
  }

  @Test
  void withholdsOverdueHoldOverOneSecondAfterPause() {
    MessageRule clockRequests = interruptReaders(SimulatedProcess::pause, Duration.ZERO);

    checkReadOfOverdueHold(clockRequests, Duration.ofMillis(1800));
  }

  @Test
  void withholdsOverdueHoldAfterPauseOfGatewaysToo() {
    MessageRule clockRequests =
        interruptNodes("(reader|gateway).*", SimulatedProcess::pause, Duration.ZERO);

    checkReadOfOverdueHold(clockRequests, Duration.ofMillis(1800));
  }

  @Test
  void withholdsOverdueHoldAfterSuspension() {
    MessageRule clockRequests = interruptReaders(SimulatedProcess::suspend, INTERRUPTION.negated());

    checkReadOfOverdueHold(clockRequests, Duration.ofMillis(300));
  }

  @Test
  void withholdsOverdueHoldFromScanAndReadOfTwoKeysAfterSuspension() {
    MessageRule clockRequests = interruptReaders(SimulatedProcess::suspend, INTERRUPTION.negated());

    var scan = client.runReadOnly(view -> view.scan(ScanQuery.ofPartition("hold", "1")));
    var read = client.runReadOnly(view -> view.getAll(List.of(OVERDUE_HOLD, VALID_HOLD)));
    cluster.runFor(Duration.ofMillis(300));
    clockRequests.dropMessages();

    assertThat(cluster.waitForResult(scan).value().records()).isEmpty();
    assertThat(cluster.waitForResult(read).value().getFirst()).isEmpty();
  }

  @Test
  void commitsNoSaleOnOverdueHoldAfterSuspension() {
    MessageRule clockRequests = interruptReaders(SimulatedProcess::suspend, INTERRUPTION.negated());
    Key ticket = Key.of("ticket", "1");

    var sale =
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            List.of(Precondition.ofValue(OVERDUE_HOLD, new byte[1])),
            writes -> writes.put(ticket, new byte[1]));
    cluster.runFor(Duration.ofMillis(300));
    clockRequests.dropMessages();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(sale).isDone();
    assertThat(cluster.waitForResult(client.runReadOnly(view -> view.get(ticket))).value())
        .isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-suspended-gateway-and-reader-return-overdue-hold.md",
      withExceptions = AssertionError.class)
  void withholdsOverdueHoldAfterSuspensionOfGatewaysToo() {
    MessageRule clockRequests =
        interruptNodes("(reader|gateway).*", SimulatedProcess::suspend, INTERRUPTION.negated());

    checkReadOfOverdueHold(clockRequests, Duration.ofMillis(300));
  }

  @Test
  void returnsValidHoldAfterReadingsResumeIfClockIsCorrect() {
    checkReadOfValidHold(/* wallClockError= */ Duration.ZERO);
  }

  @Test
  @ExpectedToFail(
      value = "journal/bug-fast-reader-holds-valid-reads.md",
      withExceptions = AssertionError.class)
  void returnsValidHoldAfterReadingsResumeIfClockIsAhead() {
    checkReadOfValidHold(/* wallClockError= */ Duration.ofMinutes(10));
  }

  private void checkReadOfValidHold(Duration wallClockError) {
    for (String readerId : List.of("reader-0", "reader-1")) {
      cluster.getNetwork().getHost(readerId).setWallClockError(wallClockError);
    }
    cluster.getNode("reader-1").kill();
    cluster.runFor(INTERRUPTION);
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> writes.put(VALID_HOLD, new byte[1], Duration.ofMinutes(5))));
    MessageRule clockRequests = holdClockRequests(READER_ID_PATTERN);
    cluster.runFor(Duration.ofMillis(1150));

    // A reader refuses a read of one key, and holds only those of several.
    var read = client.runReadOnly(view -> view.getAll(List.of(VALID_HOLD, Key.of("seat", "1"))));
    cluster.runFor(Duration.ofMillis(100));
    clockRequests.dropMessages();
    cluster.runFor(Duration.ofMillis(700));

    assertThat(read).isCompletedWithValueMatching(result -> result.value().getFirst().isPresent());
  }

  private MessageRule interruptReaders(Consumer<SimulatedProcess> fault, Duration wallClockError) {
    return interruptNodes(READER_ID_PATTERN, fault, wallClockError);
  }

  /** Interrupts the nodes until a hold is overdue. Returns the rule that withholds their time. */
  private MessageRule interruptNodes(
      String idPattern, Consumer<SimulatedProcess> fault, Duration wallClockError) {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> writes.put(OVERDUE_HOLD, new byte[1], Duration.ofSeconds(1))));
    MessageRule clockRequests = holdClockRequests(idPattern);
    cluster.runFor(Duration.ofMillis(150));
    var hosts = nodeIds.stream().map(cluster.getNetwork()::getHost).toList();
    hosts.forEach(host -> fault.accept(requireNonNull(host.findProcess())));
    cluster.runFor(INTERRUPTION);
    for (Host host : hosts) {
      host.setWallClockError(wallClockError);
      requireNonNull(host.findProcess()).resume();
    }
    return clockRequests;
  }

  /** The read starts {@code clockDelay} before the readers can get the time again. */
  private void checkReadOfOverdueHold(MessageRule clockRequests, Duration clockDelay) {
    var read = client.runReadOnly(view -> view.get(OVERDUE_HOLD));
    cluster.runFor(clockDelay);
    clockRequests.dropMessages();

    assertThat(cluster.waitForResult(read).value()).isEmpty();
  }

  private MessageRule holdClockRequests(String idPattern) {
    return cluster
        .getNetwork()
        .holdMessages(sent -> {
          boolean isHeld =
              sent.message() instanceof ClockRequest && sent.senderId().matches(idPattern);
          if (isHeld) {
            nodeIds.add(sent.senderId());
          }
          return isHeld;
        });
  }
}
