package io.sealstore.systemtest;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One finished run of {@code bin/sealstore}. */
record CommandResult(int exitCode, String output, String errorOutput) {
  private static final int TIMEOUT_SECONDS = 300;

  /** Returns a builder for {@code bin/sealstore} with the string forms of {@code arguments}. */
  static ProcessBuilder createCommand(Object... arguments) {
    List<String> command = new ArrayList<>(List.of(System.getProperty("sealstore.launcher")));
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    return new ProcessBuilder(command);
  }

  static CommandResult runCommand(Object... arguments) throws IOException, InterruptedException {
    return runProcess(createCommand(arguments));
  }

  static void sendSignal(Process process, String signal) throws Exception {
    runProcess(new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid()))
        .assertSuccess();
  }

  static CommandResult runProcess(ProcessBuilder builder) throws IOException, InterruptedException {
    Path outputFile = Files.createTempFile("sealstore", ".out");
    Path errorFile = Files.createTempFile("sealstore", ".err");
    Process process =
        builder.redirectOutput(outputFile.toFile()).redirectError(errorFile.toFile()).start();
    try {
      assertThat(process.waitFor(TIMEOUT_SECONDS, SECONDS))
          .as("%s exits within timeoutSeconds=%d", builder.command(), TIMEOUT_SECONDS)
          .isTrue();
      return new CommandResult(
          process.exitValue(), Files.readString(outputFile), Files.readString(errorFile));
    } finally {
      process.destroyForcibly();
      Files.delete(outputFile);
      Files.delete(errorFile);
    }
  }

  /** Asserts success and returns the standard output. */
  String assertSuccess() {
    assertThat(exitCode).as("exit code of %s", this).isZero();
    return output;
  }

  /** Asserts that a change is stored but not confirmed by all nodes, and returns the output. */
  String assertUnconfirmed() {
    assertThat(exitCode).as("exit code of %s", this).isEqualTo(3);
    return output;
  }

  /** Asserts success and returns the parsed standard output. */
  JsonNode parseJson() {
    return JsonMapper.shared().readTree(assertSuccess());
  }

  /** Asserts a failure whose message has all {@code expectedParts} and no stack trace. */
  void assertFailure(String... expectedParts) {
    assertThat(exitCode).as("exit code of %s", this).isNotZero();
    assertThat(errorOutput).contains(expectedParts).doesNotContain("\tat ");
  }
}
