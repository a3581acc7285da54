package io.sealstore.cli;

import static java.util.Objects.requireNonNull;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.SealstoreClient;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options of the commands that connect to a cluster. */
final class ConfigOption extends ClusterFileOption {
  static final String INSECURE_DESCRIPTION =
      "Permit a cluster without TLS and authentication on addresses other than loopback.";

  @Option(
      names = "--identity",
      paramLabel = "NAME",
      defaultValue = "${env:SEALSTORE_IDENTITY}",
      description =
          "Use the credentials NAME.pem (default: $SEALSTORE_IDENTITY, or whichever of read-only,"
              + " read-write and admin the command needs).")
  @Nullable String identityName;

  @Option(names = "--insecure", description = INSECURE_DESCRIPTION)
  boolean isInsecureAllowed;

  @Option(
      names = "--standby-config",
      paramLabel = "FILE",
      description = "The other cluster of a pair, so that transactions follow the primary.")
  @Nullable Path standbyFile;

  @Spec(Spec.Target.MIXEE)
  @Nullable CommandSpec command;

  /** An operation whose only invalid input can be the arguments of the command. */
  interface ClientOperation {
    void runOperation(SealstoreClient client) throws IOException;
  }

  /** Reports an argument that the client library rejects as a usage error. */
  void runWithClient(Access requiredAccess, ClientOperation operation) throws IOException {
    SealstoreClient client = SealstoreClient.connect(loadClientConfig(requiredAccess));
    try (client) {
      operation.runOperation(client);
    } catch (IllegalArgumentException e) {
      throw new ParameterException(requireNonNull(command).commandLine(), e.getMessage(), e);
    }
  }

  /** The default identity is the one that is named after {@code requiredAccess}. */
  ClientConfig loadClientConfig(Access requiredAccess) {
    ClientConfig config = loadClientConfig(clusterFile, requiredAccess);
    return standbyFile == null ? config : config.withStandby(ClientConfig.load(standbyFile));
  }

  /** Applies these options to another cluster file. */
  ClientConfig loadClientConfig(Path file, Access requiredAccess) {
    ClientConfig config = ClientConfig.load(file).withInsecureAllowed(isInsecureAllowed);
    config = config.withIdentity(identityName == null ? requiredAccess.toString() : identityName);
    if (requiredAccess == Access.ADMIN && identityName != null) {
      checkAdminAccess(config.toClusterAddresses().credentials());
    }
    return config;
  }

  /**
   * The nodes enforce access, but administrative commands retry a denial as if it were an outage.
   */
  private static void checkAdminAccess(@Nullable Credentials credentials) {
    if (credentials != null && !credentials.getIdentity().access().includes(Access.ADMIN)) {
      throw new IllegalArgumentException(
          "the command needs access=admin, but has " + credentials.getIdentity());
    }
  }
}
