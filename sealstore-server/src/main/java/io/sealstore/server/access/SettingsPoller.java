package io.sealstore.server.access;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.SettingsReply;
import io.sealstore.protocol.message.ReaderMessage.SettingsRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transport.security.ClusterSettings;
import java.util.function.Consumer;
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
  private static final long UNKNOWN_VERSION = -1;

  private final NodeContext context;
  private final Environment environment;
  private final Consumer<@Nullable ClusterSettings> listener;
  private long version = UNKNOWN_VERSION;
  private String unknownCause = "it has not read them since its start";
  private long lastRequestId;
  private long answeredRequestId;
  private @Nullable Peer lastGateway;
  private int turn;

  /** {@code listener} gets each change, and null when the settings become unknown. */
  SettingsPoller(NodeContext context, Consumer<@Nullable ClusterSettings> listener) {
    this.context = context;
    this.environment = context.environment();
    this.listener = listener;
    this.turn = environment.getRandom().nextInt(Short.MAX_VALUE);
    environment
        .getMetrics()
        .setGauge(
            ClusterSettings.VERSION_METRIC,
            "Position of the applied grants and quotas, 0 without any, or -1 while unknown",
            () -> version);
    environment.addMessageHandler(SettingsReply.class, this::handleReply);
    environment.scheduleRepeatedly(INTERVAL_NANOS, this::sendRequests);
    context.layouts().addListener(_ -> sendRequests());
  }

  boolean hasReply() {
    return answeredRequestId != 0;
  }

  String getUnknownCause() {
    return unknownCause;
  }

  private void sendRequests() {
    Topology topology = context.getTopology();
    if (!context.layouts().getLayout().isBootstrapped()) {
      return;
    }
    Peer gateway = answeredRequestId == lastRequestId ? lastGateway : null;
    var request = new SettingsRequest(++lastRequestId, version);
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
    if (reply.isRestoring()) {
      forgetSettings(Refusal.RESTORE_DETAIL);
    } else if (reply.version() != version && (reply.version() == 0 || reply.value().length > 0)) {
      applyValue(reply);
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
      forgetSettings(cause);
      return;
    }
    version = reply.version();
    if (version != 0) {
      LOG.info("Applying the settings of version={}", version);
    }
    listener.accept(settings);
  }

  private void forgetSettings(String cause) {
    unknownCause = cause;
    version = UNKNOWN_VERSION;
    listener.accept(null);
  }
}
