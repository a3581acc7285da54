package io.sealstore.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --config} option. */
class ClusterFileOption {
  @Option(names = "--config", required = true, paramLabel = "FILE", description = "Cluster file.")
  Path clusterFile;
}
