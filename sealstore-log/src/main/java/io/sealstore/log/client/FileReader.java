package io.sealstore.log.client;

import io.sealstore.log.NodeContext;
import io.sealstore.log.OnDemandTimer;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.protocol.message.FileMessage;
import io.sealstore.protocol.message.FileMessage.FileData;
import io.sealstore.protocol.message.FileMessage.ReadFile;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.protocol.runtime.Timing;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads ranges of stored files: from the members of their stripe, and then from every other storage
 * node, which may be a former member. A storage node returns only bytes that pass its checksums.
 */
public final class FileReader {
  /** After this long without any reply the next node is asked too. A busy node is left alone. */
  private static final long HEDGE_DELAY_NANOS = 3 * Timing.RETRY_INTERVAL_NANOS;

  /** A slow link may need this long for the replies that are queued on it. */
  private static final long REPLY_TIMEOUT_NANOS = Timing.SETTLING_TIME_NANOS;

  /** Requests that are further apart are answered in order, unless the first is stuck. */
  private static final long REORDER_WINDOW_NANOS = Timing.RETRY_INTERVAL_NANOS;

  private static final long NO_TIME = Long.MIN_VALUE;

  private static final class Read {
    final ReadFile range;
    final BooleanSupplier isDispensable;
    final Consumer<byte[]> onBytes;
    final Queue<String> remainingNodeIds;
    int pendingRequestCount;
    boolean isFinished;

    Read(
        ReadFile range,
        BooleanSupplier isDispensable,
        Consumer<byte[]> onBytes,
        List<String> nodeIds) {
      this.range = range;
      this.isDispensable = isDispensable;
      this.onBytes = onBytes;
      this.remainingNodeIds = new ArrayDeque<>(nodeIds);
    }
  }

  /** What the replies of one storage node have shown. */
  private static final class Source {
    long pendingBytes;

    /** Until then, a node that was slow or unreachable is asked last. */
    long penaltyEndNanos = NO_TIME;

    long replyNanos = NO_TIME;

    /** When the newest of the answered requests was sent. */
    long answeredSendNanos = NO_TIME;

    /** Since when the node has owed a reply without sending one. */
    long silenceStartNanos = NO_TIME;

    /** The copy of a request to this node that tests whether another node is faster. */
    @Nullable Request probe;
  }

  private static final class Request {
    final Read read;
    final Source source;
    final Peer peer;
    final long sendNanos;
    boolean isPending = true;
    boolean isHedged;

    /** A probe stays pending after its read has finished, because it still occupies the link. */
    boolean isProbe;

    Request(Read read, Source source, Peer peer, long sendNanos) {
      this.read = read;
      this.source = source;
      this.peer = peer;
      this.sendNanos = sendNanos;
    }
  }

  private final NodeContext context;
  private final Environment environment;
  private final OnDemandTimer timer;
  private final Map<Long, Request> requests = new LinkedHashMap<>();
  private final Map<String, Source> sourcesByNodeId = new LinkedHashMap<>();

  /** When the newest request was sent that any node has answered with its bytes. */
  private long servedSendNanos = NO_TIME;

  private int readCount;

  public FileReader(NodeContext context) {
    this.context = context;
    this.environment = context.environment();
    this.timer = new OnDemandTimer(environment, this::checkTimeouts);
    environment.addMessageHandler(FileData.class, this::handleData);
    environment.addDisconnectHandler(peer -> failRequests(request -> request.peer.equals(peer)));
  }

  /**
   * Calls {@code onBytes} once, in a later event. The array is empty if no storage node has
   * returned the range: they are down, or the file has been replaced and deleted. The caller may
   * retry after a delay, and should have only a few MiB in flight.
   *
   * @param sizeBytes at most {@link FileMessage#MAX_READ_BYTES}
   */
  public void readRange(StoredFile file, long position, int sizeBytes, Consumer<byte[]> onBytes) {
    readRange(file, position, sizeBytes, /* isDispensable= */ () -> false, onBytes);
  }

  /** While {@code isDispensable} is true, the read does not wait for a silent node. */
  public void readRange(
      StoredFile file,
      long position,
      int sizeBytes,
      BooleanSupplier isDispensable,
      Consumer<byte[]> onBytes) {
    if (!FileMessage.isValidRange(file, position, sizeBytes)) {
      throw new IllegalArgumentException(
          "position=%s and sizeBytes=%s are no readable range of file=%s"
              .formatted(position, sizeBytes, file));
    }
    List<String> nodeIds = listSources(file);
    if (nodeIds.isEmpty()) {
      environment.schedule(0, () -> onBytes.accept(new byte[0]));
    } else {
      askNextNode(
          new Read(new ReadFile(0, file, position, sizeBytes), isDispensable, onBytes, nodeIds));
    }
  }

  private List<String> listSources(StoredFile file) {
    List<String> memberIds =
        context.layouts().getLayout().getOwners(file.stripeIndex()).getNodeIds();
    List<String> nodeIds = new ArrayList<>(memberIds);
    Collections.rotate(nodeIds, readCount++);
    context.getTopology().getNodeIds(Role.STORAGE).stream()
        .filter(nodeId -> !memberIds.contains(nodeId))
        .forEach(nodeIds::add);
    Set<String> localIds = context.listLocalNodeIds(Role.STORAGE);
    long nowNanos = environment.getNanoTime();
    nodeIds.sort(
        Comparator.comparing((String nodeId) -> !memberIds.contains(nodeId))
            .thenComparing(nodeId -> getSource(nodeId).penaltyEndNanos > nowNanos)
            .thenComparing(nodeId -> !localIds.contains(nodeId))
            // A scan waits for its slowest read, so a busy replica must get fewer.
            .thenComparingLong(nodeId -> getSource(nodeId).pendingBytes));
    return nodeIds;
  }

  private Source getSource(String nodeId) {
    return sourcesByNodeId.computeIfAbsent(nodeId, _ -> new Source());
  }

  /** Returns the new request, or null if no node is left. */
  private @Nullable Request askNextNode(Read read) {
    String nodeId = read.isFinished ? null : read.remainingNodeIds.poll();
    if (nodeId == null) {
      if (read.pendingRequestCount == 0 && !read.isFinished) {
        read.isFinished = true;
        read.onBytes.accept(new byte[0]);
      }
      return null;
    }
    long requestId = environment.createRequestId();
    Source source = getSource(nodeId);
    var request = new Request(read, source, environment.getPeer(nodeId), environment.getNanoTime());
    read.pendingRequestCount++;
    requests.put(requestId, request);
    ReadFile range = read.range;
    source.pendingBytes += range.sizeBytes();
    if (source.silenceStartNanos == NO_TIME) {
      source.silenceStartNanos = request.sendNanos;
    }
    request.peer.send(new ReadFile(requestId, range.file(), range.position(), range.sizeBytes()));
    timer.arm(Timing.RETRY_INTERVAL_NANOS);
    return request;
  }

  private void handleData(Peer sender, FileData data) {
    Request request = requests.remove(data.requestId());
    if (request == null) {
      sourcesByNodeId.forEach((nodeId, source) -> {
        if (environment.getPeer(nodeId).equals(sender) && source.pendingBytes == 0) {
          source.silenceStartNanos = NO_TIME;
        }
      });
      return;
    }
    finishRequest(request);
    Source source = request.source;
    source.replyNanos = environment.getNanoTime();
    source.silenceStartNanos = source.pendingBytes > 0 ? source.replyNanos : NO_TIME;
    Read read = request.read;
    if (data.bytes().length != read.range.sizeBytes()) {
      askNextNode(read);
      return;
    }
    source.answeredSendNanos = Math.max(source.answeredSendNanos, request.sendNanos);
    servedSendNanos = Math.max(servedSendNanos, request.sendNanos);
    if (read.isFinished) {
      return;
    }
    read.isFinished = true;
    if (read.pendingRequestCount > 0) {
      removeRequests(other -> other.read.equals(read) && !other.isProbe)
          .forEach(this::finishRequest);
    }
    read.onBytes.accept(data.bytes());
  }

  private void checkTimeouts() {
    long nowNanos = environment.getNanoTime();
    failRequests(request ->
        nowNanos - computeTimeoutStartNanos(request) >= REPLY_TIMEOUT_NANOS
            || (request.isHedged && request.read.isDispensable.getAsBoolean()));
    for (Request request : List.copyOf(requests.values())) {
      if (request.isPending
          && !request.isHedged
          && !request.read.isFinished
          && nowNanos - Math.max(request.sendNanos, request.source.replyNanos)
              >= HEDGE_DELAY_NANOS) {
        hedgeRequest(request);
      }
    }
    if (!requests.isEmpty()) {
      timer.arm(Timing.RETRY_INTERVAL_NANOS);
    }
  }

  /** A request that is queued behind replies which keep arriving is not overdue. */
  private static long computeTimeoutStartNanos(Request request) {
    boolean isOvertaken =
        request.source.answeredSendNanos > request.sendNanos + Timing.MAX_LAG_NANOS;
    return isOvertaken ? request.sendNanos : Math.max(request.sendNanos, request.source.replyNanos);
  }

  /**
   * A slow link makes all nodes look silent, and copies would only delay their replies. So a silent
   * node gets one probe at a time, until another has served a request from during that silence.
   */
  private void hedgeRequest(Request request) {
    Source source = request.source;
    boolean needsProbe =
        servedSendNanos < source.silenceStartNanos + REORDER_WINDOW_NANOS
            && !request.read.isDispensable.getAsBoolean();
    if (needsProbe && source.probe != null && source.probe.isPending) {
      return;
    }
    request.isHedged = true;
    penalizeSource(source);
    Request copy = askNextNode(request.read);
    if (needsProbe && copy != null) {
      copy.isProbe = true;
      source.probe = copy;
    }
  }

  private void failRequests(Predicate<Request> hasFailed) {
    for (Request request : removeRequests(hasFailed)) {
      penalizeSource(request.source);
      finishRequest(request);
      askNextNode(request.read);
    }
  }

  private List<Request> removeRequests(Predicate<Request> filter) {
    List<Request> removedRequests = requests.values().stream().filter(filter).toList();
    requests.values().removeIf(filter);
    return removedRequests;
  }

  private void finishRequest(Request request) {
    request.isPending = false;
    request.read.pendingRequestCount--;
    request.source.pendingBytes -= request.read.range.sizeBytes();
  }

  private void penalizeSource(Source source) {
    source.penaltyEndNanos = environment.getNanoTime() + Timing.LOSS_TIMEOUT_NANOS;
  }
}
