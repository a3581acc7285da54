package io.sealstore.cli;

import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.server.Build;
import io.sealstore.tools.admin.IncompleteCommandException;
import io.sealstore.tools.bulk.IncompleteImportException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;

/** The entry point, which turns every failure into one message and a non-zero exit code. */
@Command(
    name = "sealstore",
    description = "A transactional key-value store on a replicated shared log.",
    scope = ScopeType.INHERIT,
    mixinStandardHelpOptions = true,
    versionProvider = SealstoreCommand.class)
public final class SealstoreCommand implements IVersionProvider {
  private static final char REPLACEMENT_CHARACTER = 0xFFFD;

  /** The command may have had its effect, or may still. */
  static final int UNKNOWN_OUTCOME_EXIT_CODE = 3;

  /** The command has had its effect. */
  private static final int LOST_OUTPUT_EXIT_CODE = 4;

  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          LocalCommand.class,
          InitCommand.class,
          CredentialsCommand.class,
          AccessCommand.class,
          ServerCommand.class,
          CreateCacheCommand.class,
          BootstrapCommand.class,
          StatusCommand.class,
          OperationCommands.ReloadCommand.class,
          OperationCommands.DrainCommand.class,
          OperationCommands.RestartCommand.class,
          OperationCommands.DeclareLostCommand.class,
          UpgradeCommand.class,
          StandbyCommand.class,
          OperationCommands.AcceptLossCommand.class,
          ResetTimeCommand.class,
          RecordCommands.Get.class,
          RecordCommands.Put.class,
          RecordCommands.Delete.class,
          RecordCommands.Scan.class,
          TableCommand.class,
          FeedCommand.class,
          CheckpointCommand.class,
          BackupCommands.Create.class,
          BackupCommands.Verify.class,
          BackupCommands.Load.class,
          BulkCommands.Import.class,
          BulkCommands.Export.class,
          BenchCommand.class,
          BenchApiCommand.class,
          BenchContentionCommand.class,
          BenchIsolationCommand.class,
          BenchStartCommand.class,
          CheckCommand.class,
          ChaosCommand.class,
          LogCommand.class,
          OutcomeCommand.class,
          HotKeysCommand.class,
          DemoCommand.class,
          HelpCommand.class);

  public static void main(String[] arguments) {
    // Numbers are also formatted into file names, keys and output that programs parse.
    Locale.setDefault(Locale.ROOT);
    boolean isJson =
        Arrays.stream(arguments)
            .takeWhile(argument -> !argument.equals("--"))
            .anyMatch("--json"::equals);
    for (String argument : arguments) {
      // The JVM has replaced the invalid bytes, so different keys would name one record.
      if (argument.indexOf(REPLACEMENT_CHARACTER) >= 0 && !isCommandLineUtf8()) {
        printError(
            "argument=\""
                + argument
                + "\" is not UTF-8; for other bytes use --value-file or import",
            isJson);
        System.exit(ExitCode.USAGE);
      }
    }
    int exitCode =
        createCommandLine(arguments)
            // Otherwise a key or a value that starts with @ would name a file of arguments.
            .setExpandAtFiles(false)
            // A key or a value can start with -h, or be the name of an option.
            .setPosixClusteredShortOptionsAllowed(false)
            .setEndOfOptionsDelimiter(AmbiguousArguments.END_OF_OPTIONS)
            // The host lists of init end at the next option.
            .setAllowOptionsAsOptionParameters(
                arguments.length == 0 || !arguments[0].equals("init"))
            .setExecutionStrategy(result -> {
              AmbiguousArguments.rejectAmbiguity(result);
              return new CommandLine.RunLast().execute(result);
            })
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setParameterExceptionHandler((error, _) -> reportUsageError(error, isJson))
            .setExecutionExceptionHandler((error, _, _) -> reportFailure(error, isJson))
            .execute(
                arguments.length == 0
                    ? new String[] {"--help"}
                    : AmbiguousArguments.markEndOfOptions(arguments));
    // A PrintStream records a failed write instead of throwing.
    if (System.out.checkError() && exitCode == ExitCode.OK) {
      printError(
          "the command succeeded, but standard output could not be written", /* isJson= */ false);
      exitCode = LOST_OUTPUT_EXIT_CODE;
    }
    System.exit(exitCode);
  }

  /** Returns false where the system does not show the original bytes of the arguments. */
  private static boolean isCommandLineUtf8() {
    try {
      var _ = Files.readString(Path.of("/proc/self/cmdline"));
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  @Override
  public String[] getVersion() {
    return new String[] {"sealstore " + Build.VERSION};
  }

  /** Adds only the subcommand that is named, if any, because inspecting all of them is slow. */
  private static CommandLine createCommandLine(String[] arguments) {
    var commandLine = new CommandLine(new SealstoreCommand());
    String name = arguments.length == 0 ? "" : arguments[0];
    SUBCOMMANDS.stream()
        .filter(type -> type != HelpCommand.class)
        .filter(type -> type.getAnnotation(Command.class).name().equals(name))
        .findFirst()
        .<List<Class<?>>>map(List::of)
        .orElse(SUBCOMMANDS)
        .forEach(commandLine::addSubcommand);
    return commandLine;
  }

  private static int reportUsageError(ParameterException error, boolean isJson) {
    String commandName = error.getCommandLine().getCommandSpec().qualifiedName();
    printError(
        String.valueOf(error.getMessage()).replace(AmbiguousArguments.END_OF_OPTIONS, "--")
            + " (see '"
            + commandName
            + " --help')",
        isJson);
    return ExitCode.USAGE;
  }

  private static int reportFailure(Throwable error, boolean isJson) {
    if (error instanceof CompletionException && error.getCause() != null) {
      return reportFailure(error.getCause(), isJson);
    }
    LoggerFactory.getLogger(SealstoreCommand.class).debug("The command failed", error);
    printError(describeFailure(error), isJson);
    return error instanceof OutcomeUnknownException
            || error instanceof IncompleteImportException
            || error instanceof IncompleteCommandException
        ? UNKNOWN_OUTCOME_EXIT_CODE
        : ExitCode.SOFTWARE;
  }

  /** The message of these file system exceptions is only a path. */
  private static String describeFailure(Throwable error) {
    return switch (error) {
      case NoSuchFileException e -> "path=" + e.getFile() + " or its directory does not exist";
      case FileAlreadyExistsException e -> "path=" + e.getFile() + " already exists";
      case AccessDeniedException e -> "access to path=" + e.getFile() + " is denied";
      case FileSystemException e -> e.toString();
      default -> Objects.requireNonNullElse(error.getMessage(), error.toString());
    };
  }

  private static void printError(String message, boolean isJson) {
    System.err.println("sealstore: " + message);
    if (isJson) {
      OutputOption.printJson(Map.of("error", message));
    }
  }
}
