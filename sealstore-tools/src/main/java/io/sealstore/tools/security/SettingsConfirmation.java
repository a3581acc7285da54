package io.sealstore.tools.security;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.sealstore.protocol.log.NodeAddress;
import io.sealstore.protocol.message.AdminMessage.MetricsReply;
import io.sealstore.protocol.message.AdminMessage.MetricsRequest;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.server.access.SettingsLease;
import io.sealstore.transport.AdminClient;
import io.sealstore.transport.security.ClusterSettings;
import java.net.ConnectException;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Waits until nodes apply one version of the {@link ClusterSettings}. */
final class SettingsConfirmation {
  /** By then, the lease of every node that lacks the version has ended. */
  private static final long TIMEOUT_NANOS =
      SettingsLease.DURATION_NANOS + Timing.REFRESH_INTERVAL_NANOS;

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final long version;
  private final long deadlineNanos = System.nanoTime() + TIMEOUT_NANOS;
  private final Map<String, CompletableFuture<Boolean>> resultsByName = new LinkedHashMap<>();

  /** {@code version} must be committed. */
  SettingsConfirmation(long version) {
    this.version = version;
  }

  /** Starts to poll {@code nodes}, whose names in the result are their ids after {@code prefix}. */
  void addNodes(AdminClient client, List<NodeAddress> nodes, String prefix) {
    nodes.forEach(node -> resultsByName.put(prefix + node.id(), pollNode(client, node)));
  }

  /** Returns the names of the nodes that have not confirmed the version in time. */
  List<String> awaitUnconfirmedNames() {
    return resultsByName.entrySet().stream()
        .filter(result -> !result.getValue().join())
        .map(Map.Entry::getKey)
        .toList();
  }

  private CompletableFuture<Boolean> pollNode(AdminClient client, NodeAddress node) {
    return client
        .sendRequest(node.id(), MetricsRequest::new, MetricsReply.class, REQUEST_TIMEOUT)
        .handle((reply, failure) ->
            failure == null ? hasVersion(reply) : node.isElastic() && isStopped(failure))
        .thenComposeAsync(
            isConfirmed ->
                isConfirmed || System.nanoTime() - deadlineNanos >= 0
                    ? CompletableFuture.completedFuture(isConfirmed)
                    : pollNode(client, node),
            CompletableFuture.delayedExecutor(Timing.POLL_INTERVAL_NANOS, NANOSECONDS));
  }

  private boolean hasVersion(MetricsReply reply) {
    return reply.samples().stream()
        .anyMatch(sample ->
            sample.name().equals(ClusterSettings.VERSION_METRIC) && sample.value() >= version);
  }

  /** A silent node may be paused or cut off. A timeout of the kernel is a ConnectException too. */
  private static boolean isStopped(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof UnknownHostException
        || (failure instanceof ConnectException
            && String.valueOf(failure.getMessage()).contains("Connection refused"))
        || (cause != null && isStopped(cause));
  }
}
