package io.sealstore.systemtest;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.tools.local.LocalTopology;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** A {@link ProcessCluster} with mutual TLS, and the clients of its identities. */
record SecureCluster(Path directory, ProcessCluster cluster) implements AutoCloseable {
  /** Returns a serving cluster with two shards and two gateways. */
  static SecureCluster startCluster(Path directory) throws Exception {
    var cluster = new ProcessCluster(directory, new LocalTopology(1, 0, 1, 0, 2, 1, 2));
    var secureCluster = new SecureCluster(directory, cluster);
    try {
      CommandResult.runCommand(appendArguments(cluster.getStartArguments(), "--tls"))
          .assertSuccess();
    } catch (AssertionError e) {
      cluster.close();
      throw e;
    }
    return secureCluster;
  }

  /** Runs {@code bin/sealstore} with the space-separated arguments and {@code --config}. */
  CommandResult runCommand(String arguments) throws Exception {
    return CommandResult.runCommand(
        appendArguments(arguments.split(" "), "--config=" + cluster.getClusterFile()));
  }

  void issueIdentity(String name, String access) throws Exception {
    runCommand("credentials issue " + name + " --access=" + access).assertSuccess();
  }

  SealstoreClient connectClient(String name) {
    return SealstoreClient.connect(ClientConfig.load(cluster.getClusterFile()).withIdentity(name));
  }

  String getUrl(String nodeId) {
    return "https://" + cluster.getNode(nodeId).httpAddress();
  }

  ProcessBuilder createCurl(String name, String nodeId, String path) {
    return new ProcessBuilder(
            "curl", "-sSN", "--cacert", "ca.crt", "--cert", name + ".pem", getUrl(nodeId) + path)
        .directory(directory.resolve("credentials").toFile());
  }

  String getPath(String name, String nodeId, String path) throws Exception {
    return CommandResult.runProcess(createCurl(name, nodeId, path)).assertSuccess();
  }

  /** Sends {@code body}, in which single quotes stand for double ones, to the first gateway. */
  String postJson(String name, String path, String body) throws Exception {
    return postJsonTo("gateway-1", name, path, body);
  }

  String postJsonTo(String nodeId, String name, String path, String body, String... options)
      throws Exception {
    ProcessBuilder curl = createCurl(name, nodeId, path);
    curl.command()
        .addAll(List.of("-HContent-Type:application/json", "-d", body.replace('\'', '"')));
    curl.command().addAll(List.of(options));
    return CommandResult.runProcess(curl).assertSuccess();
  }

  /** Returns the logs of all nodes. */
  String readLogs() throws IOException {
    var text = new StringBuilder();
    for (NodeConfig node : ClusterConfig.load(cluster.getClusterFile()).nodes()) {
      text.append(Files.readString(directory.resolve("logs/" + node.id() + ".log")));
    }
    return text.toString();
  }

  @Override
  public void close() throws IOException, InterruptedException {
    cluster.close();
  }

  private static Object[] appendArguments(Object[] arguments, String lastArgument) {
    return Stream.concat(Stream.of(arguments), Stream.of(lastArgument)).toArray();
  }
}
