package io.sealstore.simulator.mutation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.simulator.SimulateCommand;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.platform.console.ConsoleLauncher;

/** Runs each mutant's check in a JVM that has the patched class first on its class path. */
final class MutationCheck {
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final Path OUTPUT_DIRECTORY = Path.of("target", "mutants").toAbsolutePath();
  private static final int SEED_COUNT = 200;

  /** A failed seed or test. Any other failure of the JVM catches no mutant. */
  private static final Pattern FAILURE =
      Pattern.compile("(?m)^FAILED (.{1,100})|^  JUnit Jupiter:(.+)");

  private MutationCheck() {}

  /** The arguments are the number of parallel jobs and a pattern that selects mutants by name. */
  public static void main(String[] arguments)
      throws IOException, InterruptedException, ExecutionException {
    Pattern selector = Pattern.compile(arguments[1]);
    List<Mutant> mutants =
        Mutant.loadMutants().stream()
            .filter(mutant -> selector.matcher(mutant.name()).find())
            .toList();
    List<Callable<Boolean>> jobs = new ArrayList<>();
    // The seeds run longest, so they start first.
    mutants.stream()
        .map(Mutant::check)
        .distinct()
        .sorted(Comparator.comparing(check -> !check.equals(Mutant.SEEDS)))
        .forEach(check -> jobs.add(() -> checkOriginal(check)));
    mutants.stream()
        .sorted(Comparator.comparing(mutant -> !mutant.check().equals(Mutant.SEEDS)))
        .forEach(mutant -> jobs.add(() -> checkMutant(mutant)));
    int failureCount = 0;
    try (ExecutorService executor = Executors.newFixedThreadPool(Integer.parseInt(arguments[0]))) {
      for (Future<Boolean> result : executor.invokeAll(jobs)) {
        failureCount += result.get() ? 0 : 1;
      }
    }
    System.out.printf("mutants=%d failures=%d%n", mutants.size(), failureCount);
    System.exit(mutants.isEmpty() || failureCount > 0 ? 1 : 0);
  }

  /** A check that fails without a patch would seem to catch every mutant. */
  private static boolean checkOriginal(String check) throws IOException, InterruptedException {
    Optional<String> failure = runCheck(check, OUTPUT_DIRECTORY.resolve("original-" + check));
    failure.ifPresent(text -> printResult("BROKEN", "without a patch", text));
    return failure.isEmpty();
  }

  private static boolean checkMutant(Mutant mutant) throws InterruptedException {
    try {
      Path directory = OUTPUT_DIRECTORY.resolve(mutant.name());
      compileMutant(mutant, directory);
      Optional<String> failure = runCheck(mutant.check(), directory);
      printResult(
          failure.isPresent() ? "caught" : "SURVIVED",
          mutant.name(),
          failure.orElse(mutant.check()));
      return failure.isPresent();
    } catch (IOException | IllegalStateException e) {
      printResult("BROKEN", mutant.name(), e.getMessage());
      return false;
    }
  }

  private static void compileMutant(Mutant mutant, Path directory) throws IOException {
    Path source = Files.createDirectories(directory).resolve(mutant.file().getFileName());
    Files.writeString(source, mutant.applyPatch());
    String[] arguments = {
      "-proc:none", "-cp", CLASS_PATH, "-d", directory.toString(), source.toString()
    };
    if (ToolProvider.getSystemJavaCompiler().run(null, null, null, arguments) != 0) {
      throw new IllegalStateException("file=" + source + " does not compile");
    }
  }

  /** Returns the first failed seed or test. */
  private static Optional<String> runCheck(String check, Path directory)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx2g", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1"));
    command.addAll(
        List.of("-Dlogback.configurationFile=../config/logback-test.xml", "-Dlog.level=OFF"));
    command.addAll(
        List.of(
            "-Dconformance.directory=" + directory,
            "-cp",
            directory + File.pathSeparator + CLASS_PATH));
    command.addAll(
        check.equals(Mutant.SEEDS)
            ? List.of(
                SimulateCommand.class.getName(),
                "--count=" + SEED_COUNT,
                "--threads=1",
                "--max-failures=1")
            : List.of(
                ConsoleLauncher.class.getName(),
                "execute",
                "--fail-if-no-tests",
                "--fail-fast",
                "--select-class=io.sealstore." + check));
    Path log = Files.createDirectories(directory).resolve("check.log");
    int status =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start()
            .waitFor();
    if (status == 0) {
      return Optional.empty();
    }
    return Optional.of(
        FAILURE
            .matcher(Files.readString(log, UTF_8))
            .results()
            .map(match -> match.group(1) != null ? match.group(1) : match.group(2))
            .findFirst()
            .orElseThrow(() -> new IllegalStateException("exitStatus=" + status + ", see " + log)));
  }

  private static void printResult(String status, String name, String detail) {
    System.out.println("%-8s %-34s %s".formatted(status, name, detail));
  }
}
