package io.sealstore.tools.standby;

import io.sealstore.client.ClientConfig;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.LogHistory;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.log.RemoteCluster;
import io.sealstore.protocol.log.ReplicationChange;
import io.sealstore.protocol.message.AdminMessage.AdminSuccess;
import io.sealstore.protocol.message.AdminMessage.DigestReply;
import io.sealstore.protocol.message.AdminMessage.DigestRequest;
import io.sealstore.protocol.message.AdminMessage.FeedsReply;
import io.sealstore.protocol.message.AdminMessage.FeedsRequest;
import io.sealstore.protocol.message.AdminMessage.ReplicationRequest;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.AdminMessage.TermKeyReply;
import io.sealstore.protocol.message.AdminMessage.TermKeyRequest;
import io.sealstore.protocol.message.Message;
import io.sealstore.tools.admin.ClusterAdmin;
import io.sealstore.tools.backup.ClusterDigests;
import io.sealstore.transaction.standby.ChangeTracker;
import io.sealstore.transport.AdminClient;
import io.sealstore.transport.ClusterAddresses;
import io.sealstore.transport.security.Credentials;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The requests of a standby command to one of the two clusters. */
final class PairedCluster implements AutoCloseable {
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(2);

  private final RemoteCluster nodes;
  private final AdminClient client;
  private final ChangeTracker tracker = new ChangeTracker();

  /** Without a log id in {@code nodes}, it reaches any log. */
  PairedCluster(RemoteCluster nodes, @Nullable Credentials credentials) {
    this.nodes = nodes;
    this.client =
        new AdminClient(
            new ClusterAddresses(nodes.clusterId(), nodes.toSocketAddresses(), credentials));
    client.setLogId(nodes.logId());
  }

  /** Connects to the log that the cluster of {@code config} has now. */
  static PairedCluster connect(ClientConfig config) throws IOException {
    String name = "the cluster of file=" + config.clusterFile();
    long logId;
    try (var admin = new ClusterAdmin(config)) {
      logId = admin.fetchLayout().logId();
    } catch (IOException e) {
      throw new IOException(name + " is unreachable: " + e.getMessage(), e);
    }
    if (logId == LogIds.NONE) {
      throw new IOException(name + " has no log; run 'sealstore bootstrap'");
    }
    ClusterConfig cluster = config.cluster();
    var addresses = cluster.toSocketAddresses();
    return new PairedCluster(
        RemoteCluster.of(
            cluster.toTopology(), logId, nodeId -> Objects.requireNonNull(addresses.get(nodeId))),
        config.toClusterAddresses().credentials());
  }

  ChangeTracker getTracker() {
    return tracker;
  }

  RemoteCluster getNodes() {
    return nodes;
  }

  /** Completes with the newest status of the log, or empty if no layout server of it answers. */
  CompletableFuture<Optional<ClusterStatus>> requestStatus() {
    return collectReplies(
            Role.LAYOUT,
            StatusRequest::new,
            StatusReply.class,
            replies -> replies.size() > nodes.tolerance())
        .thenApply(replies ->
            ClusterStatus.selectNewest(
                replies.stream()
                    .map(StatusReply::status)
                    .filter(status ->
                        nodes.logId() == LogIds.NONE || status.layout().logId() == nodes.logId())))
        .thenApply(status -> {
          status.map(ClusterStatus::layout).ifPresent(tracker::recordLayout);
          return status;
        });
  }

  ClusterStatus fetchStatus() throws IOException {
    return requestStatus()
        .join()
        .orElseThrow(() ->
            new IOException("no layout server of clusterId=" + nodes.clusterId() + " answers"));
  }

  long fetchTermKey() {
    return collectReplies(
            Role.LAYOUT,
            TermKeyRequest::new,
            TermKeyReply.class,
            replies -> replies.size() > nodes.tolerance())
        .join()
        .stream()
        .mapToLong(TermKeyReply::termKey)
        .max()
        .orElse(LogHistory.NO_KEY);
  }

  /** Completes with nothing unless the readers of every shard have digests for {@code offset}. */
  CompletableFuture<Optional<ClusterDigests>> requestDigests(long offset) {
    Function<List<DigestReply>, Optional<ClusterDigests>> combine =
        replies ->
            ClusterDigests.combineDigests(replies.stream().map(DigestReply::digests).toList());
    return collectReplies(
            Role.READER,
            id -> new DigestRequest(id, offset),
            DigestReply.class,
            replies -> combine.apply(replies).isPresent())
        .thenApply(combine);
  }

  /** Completes with the reply of the first serving reader. */
  CompletableFuture<Optional<FeedsReply>> requestFeeds() {
    return collectReplies(
            Role.READER, FeedsRequest::new, FeedsReply.class, replies -> !replies.isEmpty())
        .thenApply(replies -> replies.stream().findFirst());
  }

  /** The caller sees the result in a later status, and otherwise repeats this. */
  void sendChange(ReplicationChange change) {
    var _ =
        collectReplies(
            Role.LAYOUT, id -> new ReplicationRequest(id, change), AdminSuccess.class, _ -> true);
  }

  @Override
  public void close() {
    client.close();
  }

  private <R extends Message> CompletableFuture<List<R>> collectReplies(
      Role role,
      LongFunction<Message> requestFactory,
      Class<R> replyType,
      Predicate<List<R>> isSufficient) {
    return client.collectReplies(
        nodes.toTopology().getNodeIds(role),
        requestFactory,
        replyType,
        REQUEST_TIMEOUT,
        isSufficient);
  }
}
