package io.sealstore.server.access;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.SettingsReply;
import io.sealstore.protocol.message.ReaderMessage.SettingsRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transport.security.ClusterSettings;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a node's copy of the {@link ClusterSettings} current. It asks one gateway until that does
 * not answer. A gateway asks itself first, and needs no other while it reaches the log.
 */
final class SettingsPoller {
  private static final Logger LOG = LoggerFactory.getLogger(SettingsPoller.class);
  static final long INTERVAL_NANOS = 2 * Timing.RETRY_INTERVAL_NANOS;
  static final long UNKNOWN_VERSION = -1;

  /** Gets the results of the polls. */
  interface Listener {
    /** Gets each change, and null when the settings become unknown. */
    void applySettings(@Nullable ClusterSettings settings);

    /** Follows each reply that shows the applied settings to be current. */
    void confirmSettings();

    /** Precedes the first poll after the end of the lease, and after any pause without one. */
    void handleLeaseEnd();

    /** Returns false while the log may lack changes that were confirmed to an operator. */
    boolean isLogComplete();
  }

  final SettingsLease lease;

  private final NodeContext context;
  private final Environment environment;
  private final Listener listener;
  private long version = UNKNOWN_VERSION;
  private String unknownCause = "it has not read them since its start";
  private boolean awaitsAdministrator;
  private boolean isRestoring;
  private long skipOffset;
  private long lastRequestId;
  private long answeredRequestId;
  private @Nullable Peer lastGateway;
  private int turn;

  SettingsPoller(NodeContext context, Listener listener) {
    this.context = context;
    this.environment = context.environment();
    this.listener = listener;
    this.lease = new SettingsLease(environment);
    this.turn = environment.getRandom().nextInt(Short.MAX_VALUE);
    environment.addMessageHandler(SettingsReply.class, this::handleReply);
    environment.scheduleRepeatedly(INTERVAL_NANOS, this::sendRequests);
    context.layouts().addListener(_ -> sendRequests());
  }

  long getVersion() {
    return version;
  }

  /** Returns whether the settings are unknown until a restore ends, or their record is replaced. */
  boolean awaitsAdministrator() {
    return awaitsAdministrator;
  }

  /** Returns whether the last reply showed an unfinished restore. */
  boolean isRestoring() {
    return isRestoring;
  }

  String getUnknownCause() {
    return unknownCause;
  }

  private void sendRequests() {
    Topology topology = context.getTopology();
    Layout layout = context.layouts().getLayout();
    if (!layout.isBootstrapped()) {
      return;
    }
    boolean isLogComplete = listener.isLogComplete();
    // After a skip, the readers serve the primary's newest records at once.
    if (!isLogComplete || layout.getReplication().skipOffset() != skipOffset) {
      skipOffset = layout.getReplication().skipOffset();
      answeredRequestId = lastRequestId;
      forgetSettings("the standby has yet to copy them", /* isRepairable= */ false);
    }
    if (!isLogComplete) {
      return;
    }
    Peer gateway = answeredRequestId == lastRequestId ? lastGateway : null;
    var request = new SettingsRequest(++lastRequestId, version);
    if (lease.recordRequest(lastRequestId)) {
      listener.handleLeaseEnd();
    }
    String selfId = environment.getSelf().nodeId();
    if (topology.getNodeIds(Role.GATEWAY).contains(selfId)) {
      environment.getPeer(selfId).send(request);
    } else if (gateway != null) {
      gateway.send(request);
    }
    if (gateway == null) {
      // Most elastic gateways may be stopped, so the permanent ones get turns of their own.
      turn++;
      Stream.of(topology.getPermanentNodes(Role.GATEWAY), topology.getNodes(Role.GATEWAY))
          .map(nodes -> nodes.get(Math.floorMod(turn, nodes.size())).id())
          .distinct()
          .forEach(nodeId -> environment.getPeer(nodeId).send(request));
    }
  }

  /** A reply without a value can be to a request from before the last change of the version. */
  private void handleReply(Peer sender, SettingsReply reply) {
    if (reply.requestId() <= answeredRequestId) {
      return;
    }
    answeredRequestId = reply.requestId();
    lastGateway = sender;
    isRestoring = reply.isRestoring();
    if (isRestoring) {
      forgetSettings(Refusal.RESTORE_DETAIL, /* isRepairable= */ true);
    } else if (reply.version() != version && (reply.version() == 0 || reply.value().length > 0)) {
      // Another gateway may have read for a later request before this change.
      answeredRequestId = lastRequestId;
      applyValue(reply);
    }
    if (reply.version() == version) {
      lease.recordReply(reply.requestId());
      listener.confirmSettings();
    }
  }

  private void applyValue(SettingsReply reply) {
    ClusterSettings settings;
    try {
      settings = ClusterSettings.parseValue(reply.value());
    } catch (IllegalArgumentException e) {
      String cause = "their record is invalid: " + e.getMessage();
      if (!cause.equals(unknownCause)) {
        LOG.error("Cannot apply the settings of version={}: {}", reply.version(), cause);
      }
      forgetSettings(cause, /* isRepairable= */ true);
      return;
    }
    version = reply.version();
    awaitsAdministrator = false;
    if (version != 0) {
      LOG.info("Applying the settings of version={}", version);
    }
    listener.applySettings(settings);
  }

  private void forgetSettings(String cause, boolean isRepairable) {
    awaitsAdministrator = isRepairable;
    unknownCause = cause;
    version = UNKNOWN_VERSION;
    listener.applySettings(null);
  }
}
