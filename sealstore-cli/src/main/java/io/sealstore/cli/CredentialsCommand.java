package io.sealstore.cli;

import io.sealstore.tools.security.AuthorityRotation;
import io.sealstore.transport.security.Access;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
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

    abstract List<Path> writeFiles(AuthorityRotation rotation)
        throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
      var rotation = new AuthorityRotation(config.clusterFile, System.err::println);
      List<String> files = writeFiles(rotation).stream().map(Path::toString).toList();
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
    List<Path> writeFiles(AuthorityRotation rotation) throws IOException, InterruptedException {
      return List.of(
          rotation
              .getIssuer()
              .issueCredentials(name, access == null ? Access.NODE : Access.parseAccess(access)));
    }
  }

  @Command(name = "renew", description = "Replace keys and certificates with new ones.")
  static final class Renew extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "Identities (default: all but removed nodes).")
    @Nullable List<String> names;

    @Override
    List<Path> writeFiles(AuthorityRotation rotation) throws IOException, InterruptedException {
      return rotation.renewCredentials(
          names == null ? rotation.getIssuer().listRenewableNames(System.err::println) : names);
    }
  }

  @Command(
      name = "add-authority",
      description = "Create an authority that signs from now on. The earlier ones stay trusted.")
  static final class AddAuthority extends Subcommand {
    @ArgGroup Source source = new Source();

    static final class Source {
      @Option(
          names = "--authority-of",
          paramLabel = "FILE",
          description = "Add the one that the other cluster of a pair has just added.")
      @Nullable Path otherClusterFile;

      @Option(
          names = "--replace",
          description = "For a cluster that cannot start: trust no earlier authority.")
      boolean isReplacement;
    }

    @Override
    List<Path> writeFiles(AuthorityRotation rotation) throws IOException, InterruptedException {
      if (source.otherClusterFile != null) {
        return List.of(rotation.addAuthorityOf(source.otherClusterFile));
      }
      return List.of(
          source.isReplacement ? rotation.replaceAuthorities() : rotation.addAuthority());
    }
  }

  @Command(name = "retire-authorities", description = "Trust only the newest authority.")
  static final class RetireAuthorities extends Subcommand {
    @Override
    List<Path> writeFiles(AuthorityRotation rotation) throws IOException, InterruptedException {
      return List.of(rotation.retireAuthorities());
    }
  }
}
