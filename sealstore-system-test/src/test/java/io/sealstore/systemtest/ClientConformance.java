package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;

/**
 * The cases that every client must pass. Each client has a driver that runs these operations:
 *
 * <pre>
 * get KEY... | scan PREFIX LIMIT | counter KEY (outside of the transaction)
 * put KEY VALUE [TIME_TO_LIVE_MILLIS] | delete KEY | add KEY DELTA MINIMUM MAXIMUM
 * key NAME FINGERPRINT [later | lifetime] (first, an idempotency key) | result VALUE
 * call OPERATION, ... (another transaction, in the first attempt, whose failure the function throws)
 * interfere KEY VALUE (another transaction's put, in the first attempt) | sleep MILLIS | throw
 * </pre>
 *
 * <p>All idempotency keys have one deadline, or a {@code later} one, or a {@code lifetime} if the
 * client supports that. Keys are sort keys. Bytes are percent-encoded; {@code ~} is empty, and
 * {@code -} is absent.
 */
final class ClientConformance {
  static final Path DIRECTORY = Path.of("src/test/resources/conformance").toAbsolutePath();

  /** Runs the transactions in order, and returns the result of each. */
  @FunctionalInterface
  interface Driver {
    List<String> runCases(String partition, List<String> transactions) throws Exception;
  }

  private ClientConformance() {}

  static void checkDriver(Driver driver) throws Exception {
    List<String> cases =
        Files.readAllLines(DIRECTORY.resolve("cases.txt")).stream()
            .filter(line -> !line.isEmpty() && !line.startsWith("#"))
            .toList();
    List<String> transactions =
        cases.stream().map(line -> line.substring(0, line.indexOf(" => "))).toList();

    List<String> results = driver.runCases(UUID.randomUUID().toString(), transactions);

    assertThat(results).isNotEmpty().hasSameSizeAs(cases);
    assertThat(
            IntStream.range(0, cases.size())
                .mapToObj(index -> transactions.get(index) + " => " + results.get(index)))
        .containsExactlyElementsOf(cases);
  }

  /** Checks the driver that {@code builder} starts, which gets its cases as arguments. */
  static void checkProcess(ProcessBuilder builder) throws Exception {
    checkDriver((partition, transactions) -> {
      builder.command().add(partition);
      builder.command().addAll(transactions);
      return CommandResult.runProcess(builder).assertSuccess().lines().toList();
    });
  }
}
