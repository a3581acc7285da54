package io.sealstore.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --config} option of the commands that use an existing cluster. */
final class ConfigOption {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "Cluster file.")
  Path clusterFile;
}
