package io.sealstore.cli;

import java.nio.file.FileSystemException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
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
  private static final List<Class<?>> SUBCOMMANDS =
      List.of(
          LocalCommand.class,
          InitCommand.class,
          CredentialsCommand.class,
          ServerCommand.class,
          BootstrapCommand.class,
          StatusCommand.class,
          OperationCommands.ReloadCommand.class,
          OperationCommands.DrainCommand.class,
          OperationCommands.RestartCommand.class,
          RecordCommands.Get.class,
          RecordCommands.Put.class,
          RecordCommands.Delete.class,
          RecordCommands.Scan.class,
          CheckpointCommand.class,
          BackupCommands.Create.class,
          BackupCommands.Verify.class,
          BackupCommands.Load.class,
          BulkCommands.Import.class,
          BulkCommands.Export.class,
          BenchCommand.class,
          BenchApiCommand.class,
          CheckCommand.class,
          ChaosCommand.class,
          LogCommand.class,
          OutcomeCommand.class,
          HotKeysCommand.class,
          DemoCommand.class);

  public static void main(String[] arguments) {
    boolean isJson = Arrays.asList(arguments).contains("--json");
    System.exit(
        createCommandLine(arguments)
            // Otherwise a key or a value that starts with @ would name a file of arguments.
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .setParameterExceptionHandler((error, _) -> reportUsageError(error, isJson))
            .setExecutionExceptionHandler((error, _, _) -> reportFailure(error, isJson))
            .execute(arguments));
  }

  @Override
  public String[] getVersion() {
    return new String[] {"sealstore " + getClass().getPackage().getImplementationVersion()};
  }

  /** Adds only the subcommand that is named, if any, because inspecting all of them is slow. */
  private static CommandLine createCommandLine(String[] arguments) {
    var commandLine = new CommandLine(new SealstoreCommand());
    String name = arguments.length == 0 ? "" : arguments[0];
    SUBCOMMANDS.stream()
        .filter(type -> type.getAnnotation(Command.class).name().equals(name))
        .findFirst()
        .<List<Class<?>>>map(List::of)
        .orElse(SUBCOMMANDS)
        .forEach(commandLine::addSubcommand);
    return commandLine;
  }

  private static int reportUsageError(ParameterException error, boolean isJson) {
    String commandName = error.getCommandLine().getCommandSpec().qualifiedName();
    printError(error.getMessage() + " (see '" + commandName + " --help')", isJson);
    return ExitCode.USAGE;
  }

  private static int reportFailure(Throwable error, boolean isJson) {
    if (error instanceof CompletionException && error.getCause() != null) {
      return reportFailure(error.getCause(), isJson);
    }
    LoggerFactory.getLogger(SealstoreCommand.class).debug("The command failed", error);
    // The message of a FileSystemException is often only a path.
    String message = error instanceof FileSystemException ? null : error.getMessage();
    printError(message == null ? error.toString() : message, isJson);
    return ExitCode.SOFTWARE;
  }

  private static void printError(String message, boolean isJson) {
    System.err.println("sealstore: " + message);
    if (isJson) {
      OutputOption.printJson(Map.of("error", message));
    }
  }
}
