package io.sealstore.client.inspect;

import io.sealstore.client.ClientConfig;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.message.AdminMessage.ReplayReply;
import io.sealstore.protocol.message.AdminMessage.ReplayRequest;
import io.sealstore.protocol.message.AdminMessage.StatusReply;
import io.sealstore.protocol.message.AdminMessage.StatusRequest;
import io.sealstore.protocol.message.LogMessage.ReadEntries;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.Message;
import io.sealstore.transport.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.BiConsumer;
import java.util.function.LongFunction;

/** Requests to individual nodes. */
final class NodeQueries implements AutoCloseable {
  final Topology topology;
  final CopyReader copyReader = new CopyReader(this::readEntries);
  private final AdminClient client;
  private final Duration timeout;

  NodeQueries(ClientConfig config, Duration timeout) {
    this.timeout = timeout;
    topology = config.cluster().toTopology();
    client = new AdminClient(config.toClusterAddresses());
  }

  <R extends Message> R sendRequest(
      String nodeId, LongFunction<Message> requestFactory, Class<R> replyType) throws IOException {
    return waitForResult(client.sendRequest(nodeId, requestFactory, replyType, timeout));
  }

  /** Returns the log of the node that has answered last. */
  long getLogId() {
    return client.getLastLogId();
  }

  static <R> R waitForResult(CompletableFuture<R> result) throws IOException {
    try {
      return result.join();
    } catch (CompletionException e) {
      throw new IOException(describeFailure(e), e);
    }
  }

  /**
   * Asks {@code nodeIds} in parallel and returns the replies, in that order.
   *
   * @param errorHandler receives the id and the error of each node that does not answer
   * @throws IOException if no node answers
   */
  <R extends Message> Map<String, R> sendRequests(
      List<String> nodeIds,
      LongFunction<Message> requestFactory,
      Class<R> replyType,
      BiConsumer<String, String> errorHandler)
      throws IOException {
    Map<String, CompletableFuture<R>> calls = new LinkedHashMap<>();
    nodeIds.forEach(
        id -> calls.put(id, client.sendRequest(id, requestFactory, replyType, timeout)));
    Map<String, R> replies = new LinkedHashMap<>();
    String lastError = "";
    for (Map.Entry<String, CompletableFuture<R>> call : calls.entrySet()) {
      try {
        replies.put(call.getKey(), call.getValue().join());
      } catch (CompletionException e) {
        lastError = describeFailure(e);
        errorHandler.accept(call.getKey(), lastError);
      }
    }
    if (replies.isEmpty()) {
      throw new IOException("none of nodes=" + nodeIds + " answered: " + lastError);
    }
    return replies;
  }

  /** Asks every node with {@code role}, and ignores those that do not answer. */
  <R extends Message> Map<String, R> sendRequests(
      Role role, LongFunction<Message> requestFactory, Class<R> replyType) throws IOException {
    return sendRequests(topology.getNodeIds(role), requestFactory, replyType, (id, error) -> {});
  }

  /** Returns the newest layout that a layout server knows. */
  Layout fetchLayout() throws IOException {
    return ClusterStatus.selectNewest(
            sendRequests(Role.LAYOUT, StatusRequest::new, StatusReply.class).values().stream()
                .map(StatusReply::status))
        .map(ClusterStatus::layout)
        .filter(Layout::isBootstrapped)
        .orElseThrow(() -> new IOException("no layout server that answered knows a layout"));
  }

  /** Returns the id and the offset range of the reader that has applied the most. */
  Map.Entry<String, ReplayReply> findLeadingReader() throws IOException {
    return sendRequests(Role.READER, id -> new ReplayRequest(id, 0, 0), ReplayReply.class)
        .entrySet()
        .stream()
        .max(Comparator.comparingLong(reply -> reply.getValue().endOffset()))
        .orElseThrow();
  }

  @Override
  public void close() {
    client.close();
  }

  private CompletableFuture<StoredEntries> readEntries(String nodeId, long epoch, long[] offsets) {
    return client.sendRequest(
        nodeId,
        id -> new ReadEntries(id, epoch, offsets, TagRange.ALL),
        StoredEntries.class,
        timeout);
  }

  private static String describeFailure(CompletionException failure) {
    return String.valueOf((failure.getCause() == null ? failure : failure.getCause()).getMessage());
  }
}
