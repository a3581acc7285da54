package io.sealstore.cli;

import io.sealstore.Position;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code sealstore outcome}. */
@Command(
    name = "outcome",
    description = "Print the final outcome of a transaction; cancel it if it is not in the log.")
final class OutcomeCommand implements Callable<Integer> {
  @Mixin ConfigOption config;
  @Mixin OutputOption output;

  @Parameters(paramLabel = "TRANSACTION_ID", description = "The id from an unknown outcome.")
  String transactionId;

  @Override
  public Integer call() throws IOException {
    config.runWithClient(
        Access.READ_WRITE,
        client -> {
          Optional<Position> position = client.resolveOutcome(transactionId);
          if (position.isPresent()) {
            long value = position.get().value();
            output.printResult(
                Map.of("committed", true, "position", value),
                "Committed at position " + position.get() + ".");
          } else {
            output.printResult(Map.of("committed", false), "Not applied, and it never will be.");
          }
        });
    return ExitCode.OK;
  }
}
