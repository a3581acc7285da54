package io.sealstore.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.tools.files.DurableFiles;
import io.sealstore.tools.security.CredentialIssuer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code sealstore init}. */
@Command(
    name = "init",
    description =
        "Create the cluster file, certificate authority and credentials of a new cluster.",
    sortOptions = false)
final class InitCommand implements Callable<Integer> {
  private static final int MAX_LISTED_NODES = 20;

  @Option(names = "--dir", required = true, paramLabel = "DIR", description = "Output directory.")
  Path directory;

  @Mixin HostOptions hosts;
  @Mixin TopologyOptions shape;

  @Option(
      names = "--data-directory",
      paramLabel = "DIR",
      description = "Parent of each node's data directory (${DEFAULT-VALUE}).")
  Path dataDirectory = Path.of("/var/lib/sealstore");

  @Option(names = "--insecure", description = "Create no credentials: no TLS, no authentication.")
  boolean isInsecure;

  @Option(
      names = "--authority-of",
      paramLabel = "FILE",
      description = "Share the certificate authority of this cluster file, as a standby must.")
  @Nullable Path authorityClusterFile;

  @Mixin OutputOption output;

  @Override
  public Integer call() throws IOException {
    Path clusterFile = directory.resolve("cluster.toml");
    ClusterConfig config =
        hosts
            .createConfig(UUID.randomUUID().toString(), hosts.selectTopology(shape), dataDirectory)
            .withCredentialsDirectory(isInsecure ? null : CredentialIssuer.DEFAULT_DIRECTORY);
    for (String name :
        List.of(
            "cluster.toml", CredentialIssuer.DEFAULT_DIRECTORY, CredentialIssuer.AUTHORITY_FILE)) {
      if (Files.exists(directory.resolve(name))) {
        throw new IllegalArgumentException(
            "file=" + directory.resolve(name) + " exists, and init overwrites nothing");
      }
    }
    if (authorityClusterFile != null) {
      new CredentialIssuer(clusterFile, config).copyAuthority(authorityClusterFile);
    }
    DurableFiles.createPublicDirectories(directory);
    if (config.usesTls()) {
      new CredentialIssuer(clusterFile, config).issueMissingCredentials();
    }
    DurableFiles.replacePublicFile(clusterFile, config.toToml().getBytes(UTF_8));
    output.printResult(
        Map.of(
            "config",
            clusterFile.toString(),
            "nodes",
            config.nodes().stream()
                .map(node -> Map.of("id", node.id(), "host", node.address().host()))
                .toList()),
        describeNextSteps(clusterFile, config));
    return ExitCode.OK;
  }

  private String describeNextSteps(Path clusterFile, ClusterConfig config) {
    String options = "--config " + clusterFile + (isInsecure ? " --insecure" : "");
    var lines = new StringJoiner("\n");
    lines.add("Created " + clusterFile + " with " + config.nodes().size() + " nodes.\n");
    if (isInsecure) {
      lines.add("1. Copy it to each host.");
    } else {
      lines.add("1. Copy it to each host, with credentials/ca.crt and credentials/ID.pem of the");
      lines.add(
          "   host's nodes. An application needs ca.crt and read-write.pem or read-only.pem.");
      lines.add(
          "   Keep admin.pem and " + CredentialIssuer.AUTHORITY_FILE + " off those machines.");
    }
    lines.add("2. Start the nodes:");
    for (NodeConfig node : config.nodes().stream().limit(MAX_LISTED_NODES).toList()) {
      lines.add(
          "     %s$ sealstore server %s --node %s"
              .formatted(node.address().host(), options, node.id()));
    }
    if (config.nodes().size() > MAX_LISTED_NODES) {
      lines.add("     (and likewise the other nodes of the cluster file)");
    }
    lines.add("3. Create the log, once, and check it:");
    lines.add("     sealstore bootstrap " + options);
    lines.add("     sealstore status " + options);
    return lines.toString();
  }
}
