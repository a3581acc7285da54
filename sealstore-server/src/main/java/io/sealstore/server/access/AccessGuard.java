package io.sealstore.server.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.log.NodeContext;
import io.sealstore.log.disk.Disk;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Replication;
import io.sealstore.protocol.message.AdminMessage.TableSizesRequest;
import io.sealstore.protocol.message.AdminMessage.WitnessRequest;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.Backlog;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.message.ClientMessage.CommitRequest;
import io.sealstore.protocol.message.ClientMessage.Ping;
import io.sealstore.protocol.message.ClientMessage.ReadRequest;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanRequest;
import io.sealstore.protocol.message.ClientMessage.TableScanRequest;
import io.sealstore.protocol.message.ClientMessage.UnreserveRequest;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.SubscribeEntries;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.protocol.transaction.IdempotencyRecord;
import io.sealstore.protocol.transaction.SnapshotSelector.Mode;
import io.sealstore.transport.NetworkHost;
import io.sealstore.transport.security.Access;
import io.sealstore.transport.security.AccessPolicy;
import io.sealstore.transport.security.ClusterSettings;
import io.sealstore.transport.security.Identity;
import io.sealstore.transport.security.IdentityRule;
import io.sealstore.transport.security.MessageGuard;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the {@link ClusterSettings} to every message of a client, before any role gets it. While
 * it does not know them, it serves no records. Only an administrator whom the {@link StoredRules}
 * admit may then repair or restore the cluster, or replace invalid settings.
 */
public final class AccessGuard implements MessageGuard, SettingsPoller.Listener {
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

  private static final List<byte[]> CLIENT_SYSTEM_TABLES =
      Stream.of(IdempotencyRecord.listPartitions().getFirst(), IdempotencyRecord.ABSENT_KEY)
          .map(key -> key.getTable().getBytes(UTF_8))
          .toList();

  /** Lets a revoked client that has reconnected receive its denial. */
  private static final long CLOSE_DELAY_NANOS = Timing.REFRESH_INTERVAL_NANOS;

  private final NetworkHost host;
  private final NodeContext context;
  private final Environment environment;
  private final Consumer<@Nullable ClusterSettings> listener;
  private final SettingsPoller poller;
  private final StoredRules storedRules;
  private final StandbyCatchUp standbyCatchUp;
  private final AuditLog auditLog;
  private final TableQuotas tableQuotas;
  private final Metrics.Counter quotaRefusalCount;
  private ClusterSettings settings = ClusterSettings.EMPTY;
  private final Map<String, IdentityLimits> limitsByName = new HashMap<>();
  private boolean knowsSettings;
  private boolean isCloseScheduled;

  private AccessGuard(
      NetworkHost host,
      NodeContext context,
      Disk disk,
      Consumer<@Nullable ClusterSettings> listener,
      Consumer<ClusterSettings> storedRulesListener) {
    this.host = host;
    this.context = context;
    this.environment = context.environment();
    this.listener = listener;
    this.storedRules = new StoredRules(context, disk);
    this.standbyCatchUp = new StandbyCatchUp(context);
    this.auditLog = new AuditLog(environment);
    this.tableQuotas = new TableQuotas(context);
    this.quotaRefusalCount =
        environment
            .getMetrics()
            .getCounter(
                "gateway_quota_refusals", "Requests refused for a table's or an identity's quota");
    environment.addShutdownHandler(() -> listener.accept(null));
    this.poller = new SettingsPoller(context, this);
    environment
        .getMetrics()
        .setGauge(
            ClusterSettings.VERSION_METRIC,
            "Position of the applied grants and quotas, 0 without any, or -1 until they are known"
                + " and stored",
            () ->
                !host.usesTls() || storedRules.isDurable()
                    ? poller.getVersion()
                    : SettingsPoller.UNKNOWN_VERSION);
    if (host.usesTls()) {
      storedRules.loadRules(storedRulesListener.andThen(this::applyRules));
      context.topologies().addListener(() -> host.disconnectIdentities(this::isLimitedFormerNode));
    } else if (isGateway()) {
      storedRules.loadRules(this::applyStoredQuotas);
    }
    if (host.usesTls() && isGateway()) {
      environment
          .getMetrics()
          .setReadinessGauge("access", "The gateway knows the grants", () -> knowsSettings);
    }
  }

  /**
   * {@code listener} gets each change of the settings, and null when they become unknown. With TLS,
   * {@code storedRulesListener} gets the rules on the node's disk, unless newer ones arrive first.
   */
  public static void attachTo(
      NetworkHost host,
      NodeContext context,
      Disk disk,
      Consumer<@Nullable ClusterSettings> listener,
      Consumer<ClusterSettings> storedRulesListener) {
    host.setGuard(new AccessGuard(host, context, disk, listener, storedRulesListener));
  }

  /** The certificate of a node that has been removed is subject to the rule of its name. */
  @Override
  public Identity resolveIdentity(Identity certificate) {
    return isLimitedFormerNode(certificate) ? certificate.toClient() : certificate;
  }

  @Override
  public @Nullable Refusal checkMessage(Peer sender, @Nullable Identity identity, Message message) {
    if (identity == null || identity.access() == Access.NODE) {
      return checkTableQuotas(sender, "-", message);
    }
    Access required = AccessPolicy.getRequiredAccess(message.getClass());
    IdentityLimits limits = limitsByName.getOrDefault(identity.name(), IdentityLimits.NONE);
    String denial = findIdentityDenial(identity, limits, message, required);
    if (denial == null) {
      String unknownCause = findUnknownCause(identity, message, required);
      if (unknownCause != null) {
        return refuseUnknownSettings(sender, message instanceof ClientMessage, unknownCause);
      }
      denial = findGrantDenial(sender, identity, limits, message, required);
    }
    if (denial != null) {
      auditLog.recordDenial(sender, identity.name(), message, denial);
      return MessageGuard.toDenial(denial);
    }
    if (required == Access.ADMIN) {
      auditLog.recordAction(sender, identity, message);
    }
    RequestRate rate = limits.rate();
    if (rate != null
        && message instanceof ClientMessage
        && needsGrant(message, required)
        && !rate.tryAdmit(message, environment.getEventNanoTime())) {
      String detail =
          "identity=" + identity.name() + Refusal.RATE_QUOTA_DETAIL + rate.requestsPerSecond;
      return refuseExcess(sender, identity.name(), message, detail);
    }
    return checkTableQuotas(sender, identity.name(), message);
  }

  /** Returns why the settings of this node are too uncertain for {@code message}, or null. */
  private @Nullable String findUnknownCause(Identity identity, Message message, Access required) {
    if (required == Access.ADMIN || message instanceof TableSizesRequest) {
      boolean isKnown = storedRules.isLoaded() && !(returnsLog(message) && isNewStandby());
      return isKnown ? null : poller.getUnknownCause();
    }
    if (!needsGrant(message, required)) {
      return null;
    }
    if (!knowsSettings) {
      boolean isRepair =
          identity.access() == Access.ADMIN
              && poller.awaitsAdministrator()
              && storedRules.isLoaded();
      return isRepair ? null : poller.getUnknownCause();
    }
    return poller.lease.isValid() || (isServedInOutage(message) && !poller.lease.isResuming())
        ? null
        : "no gateway has read them recently";
  }

  private static boolean returnsLog(Message message) {
    return message instanceof ReadEntries
        || message instanceof SubscribeEntries
        || message instanceof ReadFile;
  }

  /** These need no barrier, without which a node cannot learn of a change. */
  private static boolean isServedInOutage(Message message) {
    return switch (message) {
      case ReadRequest read -> read.selector().mode() != Mode.FRESH;
      case ScanRequest scan -> scan.selector().mode() != Mode.FRESH;
      case TableScanRequest scan -> scan.selector().mode() != Mode.FRESH;
      default -> message instanceof ChangeRequest || !(message instanceof ClientMessage);
    };
  }

  private @Nullable Refusal checkTableQuotas(Peer sender, String name, Message message) {
    // The last known quotas are those of the lost log, and a restore admits only its own writes.
    Refusal refusal =
        message instanceof CommitRequest commit && !poller.isRestoring()
            ? tableQuotas.checkCommit(commit)
            : null;
    if (refusal == null || refusal.reason() != Refusal.Reason.QUOTA_EXCEEDED) {
      return refusal;
    }
    // The quota or the drop may have ended since.
    return knowsSettings
        ? refuseExcess(sender, name, message, refusal.detail())
        : new Refusal(
            0, Refusal.Reason.UNAVAILABLE, "under the last known settings, " + refusal.detail());
  }

  /** Without TLS, a gateway serves before it knows the settings. */
  private void applyStoredQuotas(ClusterSettings storedSettings) {
    if (!knowsSettings) {
      tableQuotas.setSettings(storedSettings);
    }
  }

  private Refusal refuseExcess(Peer sender, String name, Message message, String detail) {
    quotaRefusalCount.increment();
    auditLog.recordDenial(sender, name, message, detail);
    return new Refusal(0, Refusal.Reason.QUOTA_EXCEEDED, detail);
  }

  private @Nullable String findIdentityDenial(
      Identity identity, IdentityLimits limits, Message message, Access required) {
    if (limits.isRevoked()) {
      scheduleClose();
      return DENIAL_PREFIX + "identity=" + identity.name() + " is revoked";
    }
    return identity.access().includes(required)
        ? null
        : AccessPolicy.findDenial(identity, message.getClass());
  }

  private @Nullable String findGrantDenial(
      Peer sender, Identity identity, IdentityLimits limits, Message message, Access required) {
    TableGrants grants = limits.grants();
    String missingGrant = grants == null ? null : grants.findMissingGrant(message, required);
    if (missingGrant == null
        && message instanceof CommitRequest commit
        && commit.transaction().hasWriteInto(AccessGuard::isAdministrativeKey)) {
      if (identity.access() == Access.ADMIN) {
        auditLog.recordSettingsWrite(sender, identity, commit.transaction(), settings);
      } else {
        missingGrant = "access=admin to write into a reserved table";
      }
    }
    return missingGrant == null
        ? null
        : DENIAL_PREFIX + "identity=" + identity.name() + " lacks " + missingGrant;
  }

  /** A reserved table is administrative until it is listed here. */
  private static boolean isAdministrativeKey(byte[] bytes, int keyOffset) {
    if (!Key.isInSystemTable(bytes, keyOffset)) {
      return false;
    }
    for (byte[] table : CLIENT_SYSTEM_TABLES) {
      if (Key.isInTable(bytes, keyOffset, table)) {
        return false;
      }
    }
    return true;
  }

  private static boolean needsGrant(Message message, Access required) {
    return switch (message) {
      case Ping _, Backlog _, UnreserveRequest _, WitnessRequest _ -> false;
      default -> required != Access.MONITOR;
    };
  }

  private Refusal refuseUnknownSettings(Peer sender, boolean isClientRequest, String cause) {
    // The weights in the reply to a ping let the client leave a gateway that is cut off.
    if (isClientRequest) {
      host.execute(() -> environment.deliverMessage(sender, new Ping(0)));
    }
    return new Refusal(
        0, Refusal.Reason.UNAVAILABLE, "the node does not know the grants: " + cause);
  }

  @Override
  public void applySettings(@Nullable ClusterSettings newSettings) {
    knowsSettings = newSettings != null;
    if (newSettings != null) {
      tableQuotas.setSettings(newSettings);
      applyRules(newSettings);
    }
    listener.accept(newSettings);
  }

  @Override
  public void confirmSettings() {
    if (host.usesTls()) {
      // A confirmation awaits the file, and a drop must work on full disks.
      storedRules.storeRules(new ClusterSettings(settings.rulesByName(), Map.of(), Set.of()));
    } else if (isGateway()
        && (storedRules.hasSettings() || !settings.equals(ClusterSettings.EMPTY))) {
      storedRules.storeRules(settings);
    }
  }

  /** The waiting requests were admitted under settings that may have changed since. */
  @Override
  public void handleLeaseEnd() {
    if (knowsSettings && isGateway()) {
      host.disconnectIdentities(identity -> identity.access() != Access.NODE);
    }
  }

  @Override
  public boolean isLogComplete() {
    return !host.usesTls() || !isNewStandby() || standbyCatchUp.pollCompletion();
  }

  private boolean isNewStandby() {
    Layout layout = context.layouts().getLayout();
    return layout.getReplication().mode() == Replication.Mode.STANDBY
        && !storedRules.hasRulesOf(layout);
  }

  /**
   * A request is checked when it arrives, but can wait for long. Closing its connection drops it
   * before any further append or reply, and its client sends it again under the new rule.
   */
  private void applyRules(ClusterSettings newSettings) {
    ClusterSettings previous = settings;
    settings = newSettings;
    limitsByName.clear();
    long nowNanos = environment.getEventNanoTime();
    settings
        .rulesByName()
        .forEach((name, rule) -> limitsByName.put(name, IdentityLimits.create(rule, nowNanos)));
    host.disconnectIdentities(identity ->
        identity.access() == Access.NODE
            ? isLimitedFormerNode(identity)
            : settings.getRule(identity.name()).isNarrowerThan(previous.getRule(identity.name())));
  }

  private boolean isLimitedFormerNode(Identity identity) {
    String name = identity.name();
    return identity.access() == Access.NODE
        && limitsByName.containsKey(name)
        && context.getTopology().nodes().stream().noneMatch(node -> node.id().equals(name))
        && context.layouts().getLayout().getReplication().peer().nodes().stream()
            .noneMatch(node -> node.id().equals(name));
  }

  private boolean isGateway() {
    return context.getTopology().getNode(environment.getSelf().nodeId()).hasRole(Role.GATEWAY);
  }

  private void scheduleClose() {
    if (!isCloseScheduled) {
      isCloseScheduled = true;
      environment.schedule(
          CLOSE_DELAY_NANOS,
          () -> {
            isCloseScheduled = false;
            host.disconnectIdentities(identity ->
                identity.access() != Access.NODE && settings.getRule(identity.name()).isRevoked());
          });
    }
  }
}
