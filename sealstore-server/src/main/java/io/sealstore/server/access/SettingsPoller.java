package io.sealstore.server.access;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ReaderMessage.SettingsReply;
import io.sealstore.protocol.message.ReaderMessage.SettingsRequest;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transport.security.ClusterSettings;
import java.util.List;
import java.util.function.Consumer;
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
  private int gatewayIndex;

  /** {@code listener} gets each change, and null when the settings become unknown. */
  SettingsPoller(NodeContext context, Consumer<@Nullable ClusterSettings> listener) {
    this.context = context;
    this.environment = context.environment();
    this.listener = listener;
    this.gatewayIndex = environment.getRandom().nextInt(Short.MAX_VALUE);
    environment
        .getMetrics()
        .setGauge(
            ClusterSettings.VERSION_METRIC,
            "Position of the applied grants and quotas, 0 without any, or -1 while unknown",
            () -> version);
    environment.addMessageHandler(SettingsReply.class, (_, reply) -> handleReply(reply));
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
    List<String> gatewayIds = context.getTopology().getNodeIds(Role.GATEWAY);
    if (gatewayIds.isEmpty() || !context.layouts().getLayout().isBootstrapped()) {
      return;
    }
    boolean isAnswered = answeredRequestId == lastRequestId;
    gatewayIndex = (gatewayIndex + (isAnswered ? 0 : 1)) % gatewayIds.size();
    String selfId = environment.getSelf().nodeId();
    boolean isGateway = gatewayIds.contains(selfId);
    var request = new SettingsRequest(++lastRequestId, version);
    if (isGateway) {
      environment.getPeer(selfId).send(request);
    }
    if (!isGateway || !isAnswered) {
      environment.getPeer(gatewayIds.get(gatewayIndex)).send(request);
    }
  }

  /** A reply without a value can be to a request from before the last change of the version. */
  private void handleReply(SettingsReply reply) {
    if (reply.requestId() <= answeredRequestId) {
      return;
    }
    answeredRequestId = reply.requestId();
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
