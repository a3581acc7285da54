package io.sealstore.cli;

import io.sealstore.server.NodeRoles;
import io.sealstore.server.NodeServer;
import io.sealstore.server.NodeSettings;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore server}. */
@Command(name = "server", description = "Run one node in the foreground.")
final class ServerCommand implements Callable<Integer> {
  @Mixin ClusterFileOption config;

  @Option(names = "--node", required = true, paramLabel = "ID", description = "Id of the node.")
  String nodeId;

  @Option(names = "--insecure", description = ConfigOption.INSECURE_DESCRIPTION)
  boolean isInsecureAllowed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    new NodeServer(
            config.clusterFile,
            nodeId,
            isInsecureAllowed,
            (context, disk) -> NodeRoles.start(context, disk, NodeSettings.DEFAULT))
        .serve();
    return ExitCode.OK;
  }
}
