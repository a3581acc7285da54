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
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Reads ranges of stored files: from the members of their stripe, and then from every other storage
 * node, which may be a former member. A storage node returns only bytes that pass its checksums.
 */
public final class FileReader {
  /** After this long without any reply the next node is asked too. A busy node is left alone. */
  private static final long HEDGE_DELAY_NANOS = 3 * Timing.RETRY_INTERVAL_NANOS;

  /** A slow link may need this long for the replies that are queued on it. */
  private static final long REPLY_TIMEOUT_NANOS = Timing.SETTLING_TIME_NANOS;

  private static final class Read {
    final ReadFile range;
    final BooleanSupplier isDispensable;
    final Consumer<byte[]> onBytes;
    final Queue<String> remainingNodeIds;
    int pendingRequestCount;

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

  private record Request(Read read, String nodeId, Peer peer, long sendNanos, boolean isHedged) {}

  private final NodeContext context;
  private final Environment environment;
  private final OnDemandTimer timer;
  private final Map<Long, Request> requests = new LinkedHashMap<>();

  /** Until then, a node that was slow or unreachable is asked last. */
  private final Map<String, Long> penaltyEndNanosByNode = new HashMap<>();

  private final Map<String, Long> replyNanosByNode = new HashMap<>();
  private final Map<String, Long> pendingBytesByNode = new HashMap<>();
  private int readCount;

  public FileReader(NodeContext context) {
    this.context = context;
    this.environment = context.environment();
    this.timer = new OnDemandTimer(environment, this::checkTimeouts);
    environment.addMessageHandler(FileData.class, (_, data) -> handleData(data));
    environment.addDisconnectHandler(peer -> failRequests(request -> request.peer().equals(peer)));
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
            .thenComparing(
                nodeId -> penaltyEndNanosByNode.getOrDefault(nodeId, nowNanos) - nowNanos > 0)
            .thenComparing(nodeId -> !localIds.contains(nodeId))
            // A scan waits for its slowest read, so a busy replica must get fewer.
            .thenComparingLong(nodeId -> pendingBytesByNode.getOrDefault(nodeId, 0L)));
    return nodeIds;
  }

  private void askNextNode(Read read) {
    String nodeId = read.remainingNodeIds.poll();
    if (nodeId == null) {
      if (read.pendingRequestCount == 0) {
        read.onBytes.accept(new byte[0]);
      }
      return;
    }
    long requestId = environment.createRequestId();
    Peer peer = environment.getPeer(nodeId);
    read.pendingRequestCount++;
    requests.put(
        requestId,
        new Request(read, nodeId, peer, environment.getNanoTime(), /* isHedged= */ false));
    ReadFile range = read.range;
    pendingBytesByNode.merge(nodeId, (long) range.sizeBytes(), Long::sum);
    peer.send(new ReadFile(requestId, range.file(), range.position(), range.sizeBytes()));
    timer.arm(Timing.RETRY_INTERVAL_NANOS);
  }

  private void handleData(FileData data) {
    Request request = requests.remove(data.requestId());
    if (request == null) {
      return;
    }
    replyNanosByNode.put(request.nodeId(), environment.getNanoTime());
    Read read = request.read();
    finishRequest(request);
    if (data.bytes().length != read.range.sizeBytes()) {
      askNextNode(read);
      return;
    }
    if (read.pendingRequestCount > 0) {
      removeRequests(other -> other.read().equals(read)).forEach(this::finishRequest);
    }
    read.onBytes.accept(data.bytes());
  }

  private void checkTimeouts() {
    long nowNanos = environment.getNanoTime();
    failRequests(request ->
        nowNanos - request.sendNanos() >= REPLY_TIMEOUT_NANOS
            || (request.isHedged() && request.read().isDispensable.getAsBoolean()));
    for (long requestId : List.copyOf(requests.keySet())) {
      Request request = requests.get(requestId);
      if (request != null
          && !request.isHedged()
          && nowNanos - request.sendNanos() >= HEDGE_DELAY_NANOS
          && nowNanos - replyNanosByNode.getOrDefault(request.nodeId(), request.sendNanos())
              >= HEDGE_DELAY_NANOS) {
        requests.put(
            requestId,
            new Request(
                request.read(),
                request.nodeId(),
                request.peer(),
                request.sendNanos(),
                /* isHedged= */ true));
        penalizeNode(request.nodeId());
        askNextNode(request.read());
      }
    }
    if (!requests.isEmpty()) {
      timer.arm(Timing.RETRY_INTERVAL_NANOS);
    }
  }

  private void failRequests(Predicate<Request> hasFailed) {
    for (Request request : removeRequests(hasFailed)) {
      penalizeNode(request.nodeId());
      finishRequest(request);
      askNextNode(request.read());
    }
  }

  private List<Request> removeRequests(Predicate<Request> filter) {
    List<Request> removedRequests = requests.values().stream().filter(filter).toList();
    requests.values().removeIf(filter);
    return removedRequests;
  }

  private void finishRequest(Request request) {
    request.read().pendingRequestCount--;
    pendingBytesByNode.merge(request.nodeId(), (long) -request.read().range.sizeBytes(), Long::sum);
  }

  private void penalizeNode(String nodeId) {
    penaltyEndNanosByNode.put(nodeId, environment.getNanoTime() + Timing.LOSS_TIMEOUT_NANOS);
  }
}
