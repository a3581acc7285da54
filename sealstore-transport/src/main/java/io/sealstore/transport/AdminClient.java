package io.sealstore.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.channel.EventLoopGroup;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.codec.UnsupportedVersionException;
import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.AdminMessage;
import io.sealstore.protocol.message.AdminMessage.AdminFailure;
import io.sealstore.protocol.message.FileMessage.ErasureReply;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.Inventory;
import io.sealstore.protocol.message.LogMessage.Anchor;
import io.sealstore.protocol.message.LogMessage.StoredEntries;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.message.ReaderMessage.SettingsReply;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import io.sealstore.transport.security.MessageGuard;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends {@link AdminMessage} requests, and reads of stored entries and files, to single nodes.
 * Thread-safe.
 */
public final class AdminClient implements AutoCloseable {
  private record Call(String nodeId, Peer peer, CompletableFuture<Message> reply) {}

  private static final class DeniedException extends IOException {
    private static final long serialVersionUID = 1;

    DeniedException(String message) {
      super(message);
    }
  }

  /** A system resolver turns to its second and third name server after 5 s each. */
  private static final long LOOKUP_TIMEOUT_SECONDS = 15;

  private final EventLoopGroup eventLoops = EventLoops.createGroup("sealstore-admin", 1);
  private final NetworkHost host;
  private final Environment environment;
  private final Map<Long, Call> callsByRequestId = new HashMap<>();
  private final Map<String, CompletableFuture<Boolean>> firstLookupsByName =
      new ConcurrentHashMap<>();
  private volatile long lastLogId = LogIds.NONE;

  public AdminClient(ClusterAddresses cluster) {
    this(cluster, HostResolver.SYSTEM);
  }

  AdminClient(ClusterAddresses cluster, HostResolver resolver) {
    host = new NetworkHost(eventLoops.next(), "(admin)", cluster);
    host.resolver = resolver;
    environment = host.getEnvironment();
    for (Class<?> type : MessageCodec.getMessageTypes()) {
      if (AdminMessage.class.isAssignableFrom(type)) {
        environment.addMessageHandler(type.asSubclass(AdminMessage.class), this::handleReply);
      }
    }
    environment.addMessageHandler(
        StoredEntries.class, (unused, reply) -> completeCall(reply.requestId(), reply));
    environment.addMessageHandler(
        Anchor.class, (unused, reply) -> completeCall(reply.requestId(), reply));
    environment.addMessageHandler(
        FileData.class, (unused, reply) -> completeCall(reply.requestId(), reply));
    environment.addMessageHandler(
        Inventory.class, (unused, reply) -> completeCall(reply.requestId(), reply));
    environment.addMessageHandler(
        ErasureReply.class, (unused, reply) -> completeCall(reply.requestId(), reply));
    environment.addMessageHandler(
        SettingsReply.class, (unused, reply) -> completeCall(reply.requestId(), reply));
    environment.addDisconnectHandler(this::handleDisconnect);
    environment.setLogMismatchHandler((sender, senderLogId, reply) -> {
      lastLogId = senderLogId;
      environment.deliverMessage(sender, reply);
    });
  }

  /** Returns the log id of the last reply that had one, or {@link LogIds#NONE}. */
  public long getLastLogId() {
    return lastLogId;
  }

  /**
   * Sends the request once. The result fails with an {@link IOException} if the connection fails,
   * {@code timeout} passes, or the node answers with an {@link AdminFailure}. The timeout starts
   * after the first lookup of the node's host name, so that a slow name server does not make the
   * node seem down.
   *
   * @param requestFactory creates the request from its request id
   */
  public <R extends Message> CompletableFuture<R> sendRequest(
      String nodeId, LongFunction<Message> requestFactory, Class<R> replyType, Duration timeout) {
    var reply = new CompletableFuture<Message>();
    Runnable sender =
        () -> {
          long requestId = environment.createRequestId();
          Peer peer = environment.getPeer(nodeId);
          callsByRequestId.put(requestId, new Call(nodeId, peer, reply));
          peer.send(requestFactory.apply(requestId));
          String detail = peer + " did not reply within timeoutMillis=" + timeout.toMillis();
          environment.schedule(
              timeout.toNanos(), () -> failCall(requestId, new SocketTimeoutException(detail)));
        };
    var unused = startFirstLookup(nodeId).thenRun(() -> host.execute(sender));
    return reply.thenApply(replyType::cast);
  }

  /**
   * Sends the request to all {@code nodeIds}, and returns the replies of those that answer. If none
   * does, and one has no common version or denies the permission, it fails with that cause.
   */
  public <R extends Message> CompletableFuture<List<R>> collectReplies(
      List<String> nodeIds,
      LongFunction<Message> requestFactory,
      Class<R> replyType,
      Duration timeout) {
    return collectReplies(nodeIds, requestFactory, replyType, timeout, unused -> false);
  }

  /** Waits only briefly for further replies once {@code isSufficient} accepts those so far. */
  public <R extends Message> CompletableFuture<List<R>> collectReplies(
      List<String> nodeIds,
      LongFunction<Message> requestFactory,
      Class<R> replyType,
      Duration timeout,
      Predicate<List<R>> isSufficient) {
    var finalFailure = new AtomicReference<@Nullable Throwable>();
    List<CompletableFuture<Optional<R>>> replies =
        nodeIds.stream()
            .map(nodeId ->
                sendRequest(nodeId, requestFactory, replyType, timeout)
                    .handle((reply, error) -> {
                      if (error != null
                          && (error.getCause() instanceof UnsupportedVersionException
                              || error.getCause() instanceof DeniedException)) {
                        finalFailure.set(error.getCause());
                      }
                      return Optional.ofNullable(reply);
                    }))
            .toList();
    Supplier<List<R>> receivedReplies =
        () -> replies.stream().flatMap(reply -> reply.getNow(Optional.empty()).stream()).toList();
    CompletableFuture<Void> end =
        CompletableFuture.allOf(replies.toArray(CompletableFuture<?>[]::new));
    for (CompletableFuture<Optional<R>> reply : replies) {
      var unused =
          reply.thenRun(() -> {
            if (isSufficient.test(receivedReplies.get())) {
              var unusedEnd = end.completeOnTimeout(null, Timing.RETRY_INTERVAL_NANOS, NANOSECONDS);
            }
          });
    }
    return end.thenApply(unused -> {
      List<R> received = receivedReplies.get();
      Throwable failure = finalFailure.get();
      if (received.isEmpty() && failure != null) {
        throw new CompletionException(failure);
      }
      return received;
    });
  }

  /**
   * Every later request carries {@code logId}, so a node of another log only reports its status.
   */
  public void setLogId(long logId) {
    host.execute(() -> environment.setLogId(logId));
  }

  /** See {@link NetworkHost#updateAddresses}. */
  public void updateAddresses(Map<String, InetSocketAddress> addresses) {
    host.updateAddresses(addresses);
  }

  @Override
  public void close() {
    host.close();
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }

  /** Later lookups cannot delay a connection, because the resolver keeps the last addresses. */
  private CompletableFuture<Boolean> startFirstLookup(String nodeId) {
    InetSocketAddress address = host.findAddress(nodeId);
    if (address == null || !HostResolver.hasHostName(address)) {
      return CompletableFuture.completedFuture(true);
    }
    return firstLookupsByName.computeIfAbsent(
        address.getHostString(),
        name -> {
          var lookup = new CompletableFuture<Boolean>();
          host.resolver.resolveName(name, unused -> lookup.complete(true));
          return lookup.completeOnTimeout(true, LOOKUP_TIMEOUT_SECONDS, SECONDS);
        });
  }

  private void handleReply(Peer sender, AdminMessage reply) {
    if (reply instanceof AdminFailure failure) {
      String detail = sender + ": " + failure.detail();
      failCall(
          reply.requestId(),
          failure.detail().startsWith(MessageGuard.DENIAL_PREFIX)
              ? new DeniedException(detail)
              : new IOException(detail));
    } else {
      completeCall(reply.requestId(), reply);
    }
  }

  private void completeCall(long requestId, Message reply) {
    Call call = callsByRequestId.remove(requestId);
    if (call != null) {
      call.reply().complete(reply);
    }
  }

  private void handleDisconnect(Peer peer) {
    for (long requestId : List.copyOf(callsByRequestId.keySet())) {
      Call call = callsByRequestId.get(requestId);
      if (call != null && call.peer().equals(peer)) {
        Throwable cause = host.getConnectionFailure(call.nodeId());
        String detail = cause == null ? "connection closed" : cause.getMessage();
        failCall(
            requestId,
            cause instanceof UnsupportedVersionException
                ? new UnsupportedVersionException(peer + ": " + detail)
                : new IOException(peer + ": " + detail, cause));
      }
    }
  }

  private void failCall(long requestId, Exception failure) {
    Call call = callsByRequestId.remove(requestId);
    if (call != null) {
      call.reply().completeExceptionally(failure);
    }
  }
}
