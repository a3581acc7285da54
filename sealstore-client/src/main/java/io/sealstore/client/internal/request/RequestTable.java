package io.sealstore.client.internal.request;

import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The outstanding requests, each at the index given by the low bits of its id. Ids whose index is
 * taken are skipped, so there are no collisions. A parallel array of times replaces per-request
 * timers: finding the due requests reads only that array.
 */
final class RequestTable {
  private static final int INITIAL_CAPACITY = 16;
  private static final long NEVER = Long.MAX_VALUE;

  private final Environment environment;
  private @Nullable Request[] requests = new Request[INITIAL_CAPACITY];
  private long[] dueNanos = createTimes(INITIAL_CAPACITY);
  private boolean[] isPostponed = new boolean[INITIAL_CAPACITY];
  private int size;

  @SuppressWarnings("UnusedVariable") // See Request.prefetchReferents.
  private long prefetchSum;

  RequestTable(Environment environment) {
    this.environment = environment;
  }

  boolean isEmpty() {
    return size == 0;
  }

  /** Gives {@code request} an id above all earlier ones. */
  void addRequest(Request request, long requestDueNanos) {
    if (2 * ++size > requests.length) {
      doubleCapacity();
    }
    long requestId;
    do {
      requestId = environment.createRequestId();
    } while (requests[getIndex(requestId)] != null);
    request.setRequestId(requestId);
    requests[getIndex(requestId)] = request;
    dueNanos[getIndex(requestId)] = requestDueNanos;
  }

  @Nullable Request findRequest(long requestId) {
    Request request = requests[getIndex(requestId)];
    return request != null && request.getRequestId() == requestId ? request : null;
  }

  /**
   * After a round trip, every object of a request has left the cache. In these short loops the
   * misses of all {@code replies} overlap, whereas their handlers would wait for each in turn.
   */
  void prefetchRequests(List<Message> replies) {
    List<Request> answered = new ArrayList<>(replies.size());
    for (int index = 0; index < replies.size(); index++) {
      Request request =
          replies.get(index) instanceof ClientMessage reply ? findRequest(reply.requestId()) : null;
      if (request != null) {
        answered.add(request);
      }
    }
    for (int index = 0; index < answered.size(); index++) {
      prefetchSum += answered.get(index).prefetchReferents();
    }
    for (int index = 0; index < answered.size(); index++) {
      prefetchSum += answered.get(index).prefetchState();
    }
  }

  void removeRequest(Request request) {
    int index = getIndex(request.getRequestId());
    requests[index] = null;
    dueNanos[index] = NEVER;
    isPostponed[index] = false;
    size--;
  }

  /** Moves the time of {@code request}, which is due, to {@code requestDueNanos}. */
  void postponeRequest(Request request, long requestDueNanos) {
    int index = getIndex(request.getRequestId());
    dueNanos[index] = requestDueNanos;
    isPostponed[index] = true;
  }

  List<Request> collectDueRequests(long nowNanos, boolean includesPostponed) {
    List<Request> dueRequests = new ArrayList<>();
    for (int index = 0; index < dueNanos.length; index++) {
      if (dueNanos[index] <= nowNanos || (includesPostponed && isPostponed[index])) {
        Request request = requests[index];
        if (request != null) {
          dueRequests.add(request);
        }
      }
    }
    return dueRequests;
  }

  List<Request> collectAllRequests() {
    return collectDueRequests(NEVER, /* includesPostponed= */ true);
  }

  private int getIndex(long requestId) {
    return (int) requestId & (requests.length - 1);
  }

  /** Ids that differ modulo the old capacity also differ modulo the new one. */
  private void doubleCapacity() {
    @Nullable Request[] oldRequests = requests;
    long[] oldDueNanos = dueNanos;
    boolean[] oldIsPostponed = isPostponed;
    requests = new Request[2 * oldRequests.length];
    dueNanos = createTimes(requests.length);
    isPostponed = new boolean[requests.length];
    for (int oldIndex = 0; oldIndex < oldRequests.length; oldIndex++) {
      Request request = oldRequests[oldIndex];
      if (request != null) {
        requests[getIndex(request.getRequestId())] = request;
        dueNanos[getIndex(request.getRequestId())] = oldDueNanos[oldIndex];
        isPostponed[getIndex(request.getRequestId())] = oldIsPostponed[oldIndex];
      }
    }
  }

  private static long[] createTimes(int capacity) {
    long[] times = new long[capacity];
    Arrays.fill(times, NEVER);
    return times;
  }
}
