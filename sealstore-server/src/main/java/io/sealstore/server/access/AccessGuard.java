package io.sealstore.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.AdminMessage.WitnessRequest;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Backlog;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.FeedKeys;
import io.sealstore.transport.NetworkHost;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.AccessPolicy;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.IdentityRule;
import io.sealstore.transport.security.MessageGuard;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link ClusterSettings} to every message of a client, before any role gets it. While
 * it does not know them, it serves no records. Only an administrator may then restore the cluster,
 * or replace invalid settings.
 */
public final class AccessGuard implements MessageGuard {
  /** An {@link IdentityRule}, prepared for the check of a message. */
  private record IdentityLimits(
      boolean isRevoked, @Nullable TableGrants grants, @Nullable RequestRate rate) {
    static final IdentityLimits NONE = create(IdentityRule.UNLIMITED, /* nowNanos= */ 0);

    static IdentityLimits create(IdentityRule rule, long nowNanos) {
      long rate = rule.requestsPerSecond();
      return new IdentityLimits(
          rule.isRevoked(),
          rule.hasGrants() ? new TableGrants(rule) : null,
          rate == IdentityRule.NO_RATE_LIMIT ? null : new RequestRate(rate, nowNanos));
    }
  }

  private static final byte[] SETTINGS_TABLE = ClusterSettings.KEY.getTable().getBytes(UTF_8);

  /** Lets a revoked client that has reconnected receive its denial. */
  private static final long CLOSE_DELAY_NANOS = Timing.REFRESH_INTERVAL_NANOS;

  private final NetworkHost host;
  private final Environment environment;
  private final Consumer<@Nullable ClusterSettings> listener;
  private final SettingsPoller poller;
  private final AuditLog auditLog;
  private final TableQuotas tableQuotas;
  private final Metrics.Counter quotaRefusalCount;
  private ClusterSettings settings = ClusterSettings.EMPTY;
  private final Map<String, IdentityLimits> limitsByName = new HashMap<>();
  private boolean knowsSettings;
  private boolean isCloseScheduled;

  private AccessGuard(
      NetworkHost host, NodeContext context, Consumer<@Nullable ClusterSettings> listener) {
    this.host = host;
    this.environment = context.environment();
    this.listener = listener;
    this.poller = new SettingsPoller(context, this::applySettings);
    this.auditLog = new AuditLog(environment);
    this.tableQuotas = new TableQuotas(context);
    this.quotaRefusalCount =
        environment
            .getMetrics()
            .getCounter(
                "gateway_quota_refusals", "Requests refused for a table's or an identity's quota");
    environment.addShutdownHandler(() -> listener.accept(null));
    if (host.usesTls()
        && context.getTopology().getNode(environment.getSelf().nodeId()).hasRole(Role.GATEWAY)) {
      environment
          .getMetrics()
          .setReadinessGauge("access", "The gateway knows the grants", () -> knowsSettings);
    }
  }

  /** {@code listener} gets each change of the settings, and null when they become unknown. */
  public static void attachTo(
      NetworkHost host, NodeContext context, Consumer<@Nullable ClusterSettings> listener) {
    host.setGuard(new AccessGuard(host, context, listener));
  }

  @Override
  public @Nullable Refusal checkMessage(Peer sender, @Nullable Identity identity, Message message) {
    if (identity == null || identity.access() == Access.NODE) {
      return checkTableQuotas(sender, "-", message);
    }
    Access required = AccessPolicy.getRequiredAccess(message.getClass());
    IdentityLimits limits = limitsByName.getOrDefault(identity.name(), IdentityLimits.NONE);
    String denial = findDenial(sender, identity, limits, message, required);
    if (denial != null) {
      auditLog.recordDenial(sender, identity.name(), message, denial);
      return MessageGuard.toDenial(denial);
    }
    if (required == Access.ADMIN) {
      auditLog.recordAction(sender, identity, message);
    } else if (!knowsSettings
        && needsGrant(message, required)
        && !(identity.access() == Access.ADMIN && poller.hasReply())) {
      return refuseUnknownSettings(sender);
    }
    RequestRate rate = limits.rate();
    if (rate != null
        && message instanceof ClientMessage
        && needsGrant(message, required)
        && !rate.tryAdmit(message, environment.getEventNanoTime())) {
      String detail =
          "identity="
              + identity.name()
              + " exceeds its quota of requestsPerSecond="
              + rate.requestsPerSecond;
      return refuseExcess(sender, identity.name(), message, detail);
    }
    return checkTableQuotas(sender, identity.name(), message);
  }

  private @Nullable Refusal checkTableQuotas(Peer sender, String name, Message message) {
    String excess = message instanceof CommitRequest commit ? tableQuotas.findExcess(commit) : null;
    return excess == null ? null : refuseExcess(sender, name, message, excess);
  }

  private Refusal refuseExcess(Peer sender, String name, Message message, String detail) {
    quotaRefusalCount.increment();
    auditLog.recordDenial(sender, name, message, detail);
    return new Refusal(0, Refusal.Reason.QUOTA_EXCEEDED, detail);
  }

  private @Nullable String findDenial(
      Peer sender, Identity identity, IdentityLimits limits, Message message, Access required) {
    if (limits.isRevoked()) {
      scheduleClose();
      return DENIAL_PREFIX + "identity=" + identity.name() + " is revoked";
    }
    if (!identity.access().includes(required)) {
      return AccessPolicy.findDenial(identity, message.getClass());
    }
    TableGrants grants = limits.grants();
    String missingGrant = grants == null ? null : grants.findMissingGrant(message, required);
    if (missingGrant == null
        && message instanceof CommitRequest commit
        && commit.transaction().hasWriteInto(AccessGuard::isAdministrativeKey)) {
      if (identity.access() == Access.ADMIN) {
        auditLog.recordSettingsWrite(sender, identity, commit.transaction(), settings);
      } else {
        missingGrant = "access=admin to change the settings or the feeds";
      }
    }
    return missingGrant == null
        ? null
        : DENIAL_PREFIX + "identity=" + identity.name() + " lacks " + missingGrant;
  }

  private static boolean isAdministrativeKey(byte[] bytes, int keyOffset) {
    return Key.isInSystemTable(bytes, keyOffset)
        && (Key.isInTable(bytes, keyOffset, SETTINGS_TABLE)
            || FeedKeys.isFeedKey(bytes, keyOffset));
  }

  private static boolean needsGrant(Message message, Access required) {
    return switch (message) {
      case Ping _, Backlog _, UnreserveRequest _, WitnessRequest _ -> false;
      default -> required != Access.MONITOR;
    };
  }

  private Refusal refuseUnknownSettings(Peer sender) {
    // The weights in the reply to a ping let the client leave a gateway that is cut off.
    host.execute(() -> environment.deliverMessage(sender, new Ping(0)));
    return new Refusal(
        0,
        Refusal.Reason.UNAVAILABLE,
        "the node does not know the grants: " + poller.getUnknownCause());
  }

  private void applySettings(@Nullable ClusterSettings newSettings) {
    knowsSettings = newSettings != null;
    if (newSettings != null) {
      settings = newSettings;
      tableQuotas.setSettings(settings);
      limitsByName.clear();
      long nowNanos = environment.getEventNanoTime();
      settings
          .rulesByName()
          .forEach((name, rule) -> limitsByName.put(name, IdentityLimits.create(rule, nowNanos)));
      // An administrator's subscription to the log continues without further messages.
      host.disconnectIdentities(identity ->
          settings.getRule(identity).isRevoked()
              || (identity.access() == Access.ADMIN && settings.getRule(identity).hasGrants()));
    }
    listener.accept(newSettings);
  }

  private void scheduleClose() {
    if (!isCloseScheduled) {
      isCloseScheduled = true;
      environment.schedule(
          CLOSE_DELAY_NANOS,
          () -> {
            isCloseScheduled = false;
            host.disconnectIdentities(identity -> settings.getRule(identity).isRevoked());
          });
    }
  }
}
