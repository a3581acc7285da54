package io.sealstore.cli;

import static java.util.stream.Collectors.joining;

import io.sealstore.client.ClientConfig;
import io.sealstore.tools.security.SettingsAdmin;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.Credentials;
import io.sealstore.transport.security.IdentityRule;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code sealstore access}. */
@Command(
    name = "access",
    description = "Limit identities to tables and to a request rate, and revoke them.",
    subcommands = {
      AccessCommand.Grant.class,
      AccessCommand.Revoke.class,
      AccessCommand.Quota.class,
      AccessCommand.ListRules.class
    })
final class AccessCommand {
  private AccessCommand() {}

  /** The component names are the JSON keys. */
  record GrantRow(String table, String access) {}

  record IdentityRow(
      String name, boolean revoked, List<GrantRow> grants, @Nullable Long requestsPerSecond) {}

  /** Changes the rule of one identity. */
  abstract static class RuleCommand extends SettingsCommand {
    @Parameters(paramLabel = "NAME")
    String name;

    /** The cluster has no list of identities, and a certificate may be on another machine. */
    SettingsAdmin.Change updateRule(SettingsAdmin admin, UnaryOperator<IdentityRule> update) {
      SettingsAdmin.Change change = admin.updateRule(name, update);
      if (!hasLocalCertificate()) {
        System.err.printf(
            "Warning: the credentials directory has no usable %s.pem with CN=%1$s. Check the name:"
                + " the change applies only to certificates with that CN.%n",
            name);
      }
      return change;
    }

    private boolean hasLocalCertificate() {
      try {
        ClientConfig named = config.loadClientConfig(Access.ADMIN).withIdentity(name);
        Credentials credentials = named.toClusterAddresses().credentials();
        return credentials != null && credentials.getIdentity().name().equals(name);
      } catch (IllegalArgumentException _) {
        return false;
      }
    }
  }

  @Command(
      name = "grant",
      description = "Give an identity access to tables. Its first grant ends that to all others.")
  static final class Grant extends RuleCommand {
    @Option(
        names = "--table",
        paramLabel = "PATTERN",
        required = true,
        description = "A table, or a prefix followed by *.")
    String pattern;

    @Option(
        names = "--access",
        paramLabel = "LEVEL",
        required = true,
        description = "monitor (no records), read-only or read-write; admin for * ends all limits.")
    String access;

    @Option(
        names = "--reinstate",
        description = "End a revocation, for every key that has this name.")
    boolean isReinstated;

    @Override
    SettingsAdmin.Change changeSettings(SettingsAdmin admin) {
      Access level = Access.parseAccess(access);
      return updateRule(
          admin, rule -> (isReinstated ? rule.reinstateAccess() : rule).addGrant(pattern, level));
    }
  }

  @Command(name = "revoke", description = "Remove one grant, or end all access of an identity.")
  static final class Revoke extends RuleCommand {
    @Option(names = "--table", paramLabel = "PATTERN", description = "The pattern of the grant.")
    @Nullable String pattern;

    @Override
    SettingsAdmin.Change changeSettings(SettingsAdmin admin) {
      return updateRule(
          admin, rule -> pattern == null ? rule.revokeAccess() : rule.removeGrant(pattern));
    }
  }

  @Command(name = "quota", description = "Limit the requests of an identity at each gateway.")
  static final class Quota extends RuleCommand {
    @ArgGroup(multiplicity = "1")
    Limit limit;

    static final class Limit {
      @Option(names = "--rate", paramLabel = "N", description = "Requests per second.")
      long requestsPerSecond = IdentityRule.NO_RATE_LIMIT;

      @Option(names = "--remove", description = "Remove the quota.")
      boolean isRemoved;
    }

    @Override
    SettingsAdmin.Change changeSettings(SettingsAdmin admin) {
      if (!limit.isRemoved && limit.requestsPerSecond <= 0) {
        throw new IllegalArgumentException("rate=" + limit.requestsPerSecond + " is not positive");
      }
      return updateRule(admin, rule -> rule.withRequestRate(limit.requestsPerSecond));
    }
  }

  @Command(name = "list", description = "Print the identities that are limited or revoked.")
  static final class ListRules implements Callable<Integer> {
    @Mixin ConfigOption config;
    @Mixin OutputOption output;

    @Override
    public Integer call() {
      try (var admin = new SettingsAdmin(config.loadClientConfig(Access.ADMIN))) {
        List<IdentityRow> rows =
            admin.fetchSettings().rulesByName().entrySet().stream()
                .sorted(Map.Entry.comparingByKey())
                .map(entry -> createRow(entry.getKey(), entry.getValue()))
                .toList();
        String text = rows.stream().map(AccessCommand::formatRow).collect(joining("\n"));
        output.printResult(
            Map.of("identities", rows), rows.isEmpty() ? "No identity is limited." : text);
      }
      return ExitCode.OK;
    }
  }

  private static IdentityRow createRow(String name, IdentityRule rule) {
    List<GrantRow> grants =
        rule.grants().entrySet().stream()
            .map(grant -> new GrantRow(grant.getKey(), grant.getValue().toString()))
            .toList();
    long rate = rule.requestsPerSecond();
    return new IdentityRow(
        name, rule.isRevoked(), grants, rate == IdentityRule.NO_RATE_LIMIT ? null : rate);
  }

  private static String formatRow(IdentityRow row) {
    var text = new StringJoiner(", ").setEmptyValue(row.revoked() ? "revoked" : "no table");
    row.grants().forEach(grant -> text.add(grant.table() + " " + grant.access()));
    Long rate = row.requestsPerSecond();
    return "%-20s %s%s"
        .formatted(row.name(), text, rate == null ? "" : "; " + rate + " requests/s");
  }
}
