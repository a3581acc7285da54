package io.sealstore.tools.admin;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.NodeAddress;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.log.Succession;
import io.sealstore.protocol.message.AdminMessage.NodeListReply;
import io.sealstore.protocol.message.AdminMessage.NodeListRequest;
import io.sealstore.transport.AdminClient;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.security.Credentials;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The other cluster of a pair, for a command whose effect must reach that one too. */
public final class PeerCluster implements AutoCloseable {
  /** Precedes the id of each of its nodes in the result of a command. */
  public static final String NODE_ID_PREFIX = "standby/";

  /** Replaces {@link #NODE_ID_PREFIX} for a standby whose replacement is unfinished. */
  public static final String PREVIOUS_NODE_ID_PREFIX = "previous-standby/";

  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final RemoteCluster cluster;
  private final AdminClient client;

  private PeerCluster(RemoteCluster cluster, @Nullable Credentials credentials) {
    this.cluster = cluster;
    this.client =
        new AdminClient(
            new ClusterAddresses(cluster.clusterId(), cluster.toSocketAddresses(), credentials));
    client.setLogId(cluster.logId());
  }

  /** Returns null unless the cluster of {@code layout} belongs to a pair. */
  static @Nullable PeerCluster connect(Layout layout, @Nullable Credentials credentials) {
    return layout.getReplication().hasPeer()
        ? new PeerCluster(layout.getReplication().peer(), credentials)
        : null;
  }

  /** Returns null unless the cluster of {@code layout} is replacing its standby. */
  static @Nullable PeerCluster connectPrevious(Layout layout, @Nullable Credentials credentials) {
    Succession succession = layout.getReplication().succession();
    return succession.hasPreviousStandby()
        ? new PeerCluster(succession.previousStandby(), credentials)
        : null;
  }

  public AdminClient getClient() {
    return client;
  }

  /** Returns the nodes that the layout names, which are all but the gateways. */
  public List<NodeAddress> listKnownNodes() {
    return cluster.nodes().stream()
        .map(node -> new NodeAddress(node.id(), node.host(), node.port(), /* isElastic= */ false))
        .toList();
  }

  /**
   * Returns all of its nodes, which {@link #getClient} reaches from then on, or empty if no layout
   * node of version 6 answers.
   */
  public Optional<List<NodeAddress>> fetchNodes() {
    List<NodeAddress> nodes;
    try {
      nodes =
          client
              .collectReplies(
                  getNodeIds(Role.LAYOUT),
                  NodeListRequest::new,
                  NodeListReply.class,
                  REQUEST_TIMEOUT,
                  replies -> !replies.isEmpty())
              .join()
              .stream()
              .flatMap(reply -> reply.nodes().stream())
              .distinct()
              .toList();
    } catch (CompletionException _) {
      // It has an earlier version, or denies this identity.
      return Optional.empty();
    }
    for (NodeAddress node : nodes) {
      client.updateAddresses(
          Map.of(node.id(), InetSocketAddress.createUnresolved(node.host(), node.port())));
    }
    return nodes.isEmpty() ? Optional.empty() : Optional.of(nodes);
  }

  List<String> getNodeIds(Role role) {
    return cluster.toTopology().getNodeIds(role);
  }

  @Override
  public void close() {
    client.close();
  }
}
