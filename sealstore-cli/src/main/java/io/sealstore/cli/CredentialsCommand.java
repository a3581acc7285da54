package io.sealstore.cli;

import io.sealstore.client.config.ClusterConfig;
import io.sealstore.tools.security.CredentialIssuer;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sealstore credentials}. */
@Command(
    name = "credentials",
    description = "Issue and rotate certificates. Nodes and clients reload files that change.",
    subcommands = {
      CredentialsCommand.Issue.class,
      CredentialsCommand.Renew.class,
      CredentialsCommand.AddAuthority.class,
      CredentialsCommand.RetireAuthorities.class
    })
final class CredentialsCommand {
  private CredentialsCommand() {}

  /** Writes files next to the cluster file and lists them. */
  abstract static class Subcommand implements Callable<Integer> {
    @Mixin ClusterFileOption config;
    @Mixin OutputOption output;

    abstract List<Path> writeFiles(CredentialIssuer issuer) throws IOException;

    @Override
    public final Integer call() throws IOException {
      var issuer = new CredentialIssuer(config.clusterFile, ClusterConfig.load(config.clusterFile));
      List<String> files = writeFiles(issuer).stream().map(Path::toString).toList();
      output.printResult(
          Map.of("files", files),
          "Copy these files to the machines that use them:\n  " + String.join("\n  ", files));
      return ExitCode.OK;
    }
  }

  @Command(name = "issue", description = "Create the credentials of a new node or client.")
  static final class Issue extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "A node id of the cluster file, or a new name.")
    String name;

    @Option(
        names = "--access",
        paramLabel = "ACCESS",
        description = "For a client: monitor, read-only, read-write or admin.")
    @Nullable String access;

    @Override
    List<Path> writeFiles(CredentialIssuer issuer) throws IOException {
      return List.of(
          issuer.issueCredentials(name, access == null ? Access.NODE : Access.parseAccess(access)));
    }
  }

  @Command(name = "renew", description = "Replace keys and certificates with new ones.")
  static final class Renew extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "Identities (default: all but removed nodes).")
    @Nullable List<String> names;

    @Override
    List<Path> writeFiles(CredentialIssuer issuer) throws IOException {
      return issuer.renewCredentials(
          names == null ? issuer.listRenewableNames(System.err::println) : names);
    }
  }

  @Command(
      name = "add-authority",
      description = "Create an authority that signs from now on. The earlier ones stay trusted.")
  static final class AddAuthority extends Subcommand {
    @Override
    List<Path> writeFiles(CredentialIssuer issuer) throws IOException {
      issuer.checkTrustFile();
      return List.of(issuer.addAuthority());
    }
  }

  @Command(name = "retire-authorities", description = "Trust only the newest authority.")
  static final class RetireAuthorities extends Subcommand {
    @Override
    List<Path> writeFiles(CredentialIssuer issuer) throws IOException {
      return List.of(issuer.retireAuthorities());
    }
  }
}
