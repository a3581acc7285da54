package io.sealstore.simulator.conformance;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** A Promela process that calls a model's actions in a fixed order (spec/trace.pml). */
final class Driver {
  private static final Path SPEC_DIRECTORY = Path.of("..", "spec").toAbsolutePath();
  private static final String STEP_PREFIX = "step ";

  private final StringBuilder header = new StringBuilder();
  private final Set<String> actionDeclarations = new TreeSet<>();
  private final StringBuilder body = new StringBuilder();
  private final List<String> steps = new ArrayList<>();

  void addDefine(String name, long value) {
    header.append("#define %s %d\n".formatted(name, value));
  }

  void addInclude(String fileName) {
    header.append("#include \"%s\"\n".formatted(SPEC_DIRECTORY.resolve(fileName)));
  }

  void addDeclaration(String declaration) {
    header.append(declaration).append(";\n");
  }

  /** Adds a call of an action, which must be enabled. */
  void addAction(String name, long... arguments) {
    List<String> parameters = List.of("argument0", "argument1", "argument2");
    actionDeclarations.add(
        "TRACE_ACTION(%s, %s)\n"
            .formatted(name, String.join(", ", parameters.subList(0, arguments.length))));
    body.append(
        "  TRACE_CALL(%d, %s, %s)\n"
            .formatted(
                steps.size(), name, joinValues(Arrays.copyOf(arguments, parameters.size()))));
    steps.add(name + "(" + joinValues(arguments) + ")");
  }

  /** Adds a condition on the model's state, which must hold. */
  void addExpectation(String condition) {
    addStatements("(" + condition + ")");
  }

  void addStatements(String statements) {
    body.append("  TRACE_STEP(%d, %s)\n".formatted(steps.size(), statements));
    steps.add(statements);
  }

  /** Notes in the file why it ends before the trace does. */
  void setTruncationReason(String reason) {
    header.append("/* Truncated: %s */\n".formatted(reason));
  }

  List<String> getSteps() {
    return steps;
  }

  /** Writes this driver to {@code file}, runs SPIN and returns the first step that it rejects. */
  Optional<String> findRejectedStep(Path file) {
    List<String> lines = runSpin(file).lines().toList();
    if (lines.contains("accepted")) {
      return Optional.empty();
    }
    int number =
        lines.reversed().stream()
            .filter(line -> line.startsWith(STEP_PREFIX))
            .map(line -> Integer.parseInt(line.substring(STEP_PREFIX.length())))
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("spin cannot run " + file + ": " + lines));
    return Optional.of("step " + number + " of " + file + ": " + steps.get(number));
  }

  private String formatSource() {
    return "%s#include \"%s\"\n%s\ninit {\n%s  TRACE_END\n}\n"
        .formatted(
            header, SPEC_DIRECTORY.resolve("trace.pml"), String.join("", actionDeclarations), body);
  }

  private static String joinValues(long[] values) {
    return Arrays.stream(values).mapToObj(Long::toString).collect(Collectors.joining(", "));
  }

  /** A driver has no choices, so one run of SPIN's interpreter covers all of its behavior. */
  private String runSpin(Path file) {
    try {
      // SPIN writes temporary files with fixed names, so each driver has its own directory.
      Path directory = Files.createDirectories(file.getParent());
      Files.writeString(file, formatSource());
      Process process =
          new ProcessBuilder("spin", "-T", "-n1", file.getFileName().toString())
              .directory(directory.toFile())
              .redirectErrorStream(true)
              .start();
      return new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
