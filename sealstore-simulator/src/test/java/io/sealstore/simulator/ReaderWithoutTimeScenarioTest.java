package io.sealstore.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.Precondition;
import io.sealstore.client.ScanQuery;
import io.sealstore.client.TransactionOptions;
import io.sealstore.server.NodeSettings;
import io.sealstore.simulator.runtime.Host;
import io.sealstore.simulator.runtime.MessageRule;
import io.sealstore.simulator.runtime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Readers restart, pause or are suspended, while no tick advances log time. */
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
    MessageRule expiryMessages = ExpiryFaults.holdTicksAndPurges(cluster);
    cluster.runFor(Duration.ofMillis(500));
    for (String readerId : List.of("reader-0", "reader-1")) {
      cluster.getNode(readerId).kill();
      cluster.getNode(readerId).start();
    }
    cluster.runFor(Duration.ofSeconds(10));

    var overdueRead = client.runReadOnly(view -> view.get(OVERDUE_HOLD));
    var validRead = client.runReadOnly(view -> view.get(VALID_HOLD));
    assertThat(cluster.waitForResult(validRead).value()).isPresent();
    cluster.runFor(Duration.ofSeconds(1));
    expiryMessages.dropMessages();

    assertThat(cluster.waitForResult(overdueRead).value()).isEmpty();
  }

  @Test
  void withholdsOverdueHoldInFirstSecondAfterPause() {
    MessageRule expiryMessages = interruptReaders(SimulatedProcess::pause, Duration.ZERO);

    checkReadOfOverdueHold(expiryMessages, Duration.ofMillis(300));
  }

  @Test
  void withholdsOverdueHoldOverOneSecondAfterPause() {
    MessageRule expiryMessages = interruptReaders(SimulatedProcess::pause, Duration.ZERO);

    checkReadOfOverdueHold(expiryMessages, Duration.ofMillis(1800));
  }

  @Test
  void withholdsOverdueHoldAfterPauseOfGatewaysToo() {
    MessageRule expiryMessages =
        interruptNodes("(reader|gateway).*", SimulatedProcess::pause, Duration.ZERO);

    checkReadOfOverdueHold(expiryMessages, Duration.ofMillis(1800));
  }

  @Test
  void withholdsOverdueHoldAfterSuspension() {
    MessageRule expiryMessages =
        interruptReaders(SimulatedProcess::suspend, INTERRUPTION.negated());

    checkReadOfOverdueHold(expiryMessages, Duration.ofMillis(300));
  }

  @Test
  void withholdsOverdueHoldFromScanAndReadOfTwoKeysAfterSuspension() {
    MessageRule expiryMessages =
        interruptReaders(SimulatedProcess::suspend, INTERRUPTION.negated());

    var scan = client.runReadOnly(view -> view.scan(ScanQuery.ofPartition("hold", "1")));
    var read = client.runReadOnly(view -> view.getAll(List.of(OVERDUE_HOLD, VALID_HOLD)));
    cluster.runFor(Duration.ofMillis(300));
    expiryMessages.dropMessages();

    assertThat(cluster.waitForResult(scan).value().records()).isEmpty();
    assertThat(cluster.waitForResult(read).value().getFirst()).isEmpty();
  }

  @Test
  void commitsNoSaleOnOverdueHoldAfterSuspension() {
    MessageRule expiryMessages =
        interruptReaders(SimulatedProcess::suspend, INTERRUPTION.negated());
    Key ticket = Key.of("ticket", "1");

    var sale =
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            List.of(Precondition.ofValue(OVERDUE_HOLD, new byte[1])),
            writes -> writes.put(ticket, new byte[1]));
    cluster.runFor(Duration.ofMillis(300));
    expiryMessages.dropMessages();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(sale).isDone();
    assertThat(cluster.waitForResult(client.runReadOnly(view -> view.get(ticket))).value())
        .isEmpty();
  }

  @Test
  void withholdsOverdueHoldAfterSuspensionOfGatewaysToo() {
    MessageRule expiryMessages =
        interruptNodes("(reader|gateway).*", SimulatedProcess::suspend, INTERRUPTION.negated());

    checkReadOfOverdueHold(expiryMessages, Duration.ofMillis(300));
  }

  @Test
  void returnsValidHoldAfterReadingsResumeIfClockIsCorrect() {
    checkReadOfValidHold(/* wallClockError= */ Duration.ZERO);
  }

  @Test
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
    MessageRule expiryMessages = ExpiryFaults.holdTicksAndPurges(cluster);
    cluster.runFor(Duration.ofMillis(1150));

    var read = client.runReadOnly(view -> view.getAll(List.of(VALID_HOLD, Key.of("seat", "1"))));
    cluster.runFor(Duration.ofMillis(100));
    expiryMessages.dropMessages();
    cluster.runFor(Duration.ofMillis(700));

    assertThat(read).isCompletedWithValueMatching(result -> result.value().getFirst().isPresent());
  }

  private MessageRule interruptReaders(Consumer<SimulatedProcess> fault, Duration wallClockError) {
    return interruptNodes(READER_ID_PATTERN, fault, wallClockError);
  }

  /** Interrupts the nodes until a hold is overdue. Returns the rule that withholds the ticks. */
  private MessageRule interruptNodes(
      String idPattern, Consumer<SimulatedProcess> fault, Duration wallClockError) {
    cluster.waitForResult(
        client.commitConditionally(
            TransactionOptions.DEFAULT,
            Map.of(),
            writes -> writes.put(OVERDUE_HOLD, new byte[1], Duration.ofSeconds(1))));
    MessageRule expiryMessages = ExpiryFaults.holdTicksAndPurges(cluster);
    cluster.runFor(Duration.ofMillis(150));
    var hosts =
        cluster.getNetwork().getHostIds().stream()
            .filter(id -> id.matches(idPattern))
            .map(cluster.getNetwork()::getHost)
            .toList();
    hosts.forEach(host -> fault.accept(requireNonNull(host.findProcess())));
    cluster.runFor(INTERRUPTION);
    for (Host host : hosts) {
      host.setWallClockError(wallClockError);
      requireNonNull(host.findProcess()).resume();
    }
    return expiryMessages;
  }

  /** The read starts {@code tickDelay} before log time can advance again. */
  private void checkReadOfOverdueHold(MessageRule expiryMessages, Duration tickDelay) {
    var read = client.runReadOnly(view -> view.get(OVERDUE_HOLD));
    cluster.runFor(tickDelay);
    expiryMessages.dropMessages();

    assertThat(cluster.waitForResult(read).value()).isEmpty();
  }
}
