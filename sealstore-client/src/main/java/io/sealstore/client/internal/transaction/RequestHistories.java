package io.sealstore.client.internal.transaction;

import io.sealstore.client.IdempotencyKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;

/** The {@link RequestHistory} instances of the clients of one thread. */
final class RequestHistories {
  private record Name(long sessionId, String keyName) {}

  /** Bounds the memory for callers that never repeat. */
  private static final long MAX_BYTES = 40 << 20;

  /** The oldest name is the first. */
  private final Map<Name, List<RequestHistory>> historiesByName = new LinkedHashMap<>();

  private final AtomicLong lastSessionId = new AtomicLong();
  private long sizeBytes;

  /** Any thread may call this. */
  long createSessionId() {
    return lastSessionId.incrementAndGet();
  }

  /** Returns the history to which a new call with {@code key} belongs. */
  RequestHistory openHistory(IdempotencyKey key, long sessionId, long nowNanos) {
    List<RequestHistory> histories =
        historiesByName.computeIfAbsent(
            new Name(sessionId, key.name()), name -> new ArrayList<>(1));
    removeIdleHistories(histories, history -> !history.isOpen(nowNanos));
    for (RequestHistory history : histories) {
      if (history.isOpen(nowNanos) && !areDifferent(history.key.fingerprint(), key.fingerprint())) {
        return history;
      }
    }
    var history = new RequestHistory(key, sessionId, nowNanos);
    histories.add(history);
    return history;
  }

  /** A call of {@code history} has a result, which also answers the key's earlier histories. */
  void recordAnswer(RequestHistory history) {
    history.recordSuccess();
    var name = new Name(history.sessionId, history.key.name());
    for (RequestHistory other : historiesByName.getOrDefault(name, List.of())) {
      if (!areDifferent(other.key.fingerprint(), history.key.fingerprint())) {
        other.recordAnswer();
      }
    }
  }

  /** Keeps the history of a call that has ended only if a repeat may follow. */
  void releaseHistory(RequestHistory history) {
    sizeBytes += history.updateSizeBytes(/* isRemoved= */ false);
    historiesByName.computeIfPresent(
        new Name(history.sessionId, history.key.name()),
        (name, histories) ->
            removeIdleHistories(histories, idle -> !idle.hasUnknownReport()) ? null : histories);
    for (var oldest = historiesByName.values().iterator();
        sizeBytes > MAX_BYTES && oldest.hasNext(); ) {
      if (removeIdleHistories(oldest.next(), idle -> true)) {
        oldest.remove();
      }
    }
  }

  /** Ends the requests up to {@code through} whose keys the session has deleted. */
  void recordDeletion(long sessionId, Predicate<String> isDeleted, long through, long nowNanos) {
    historiesByName.forEach((name, histories) -> {
      if (name.sessionId() == sessionId && isDeleted.test(name.keyName())) {
        histories.forEach(history -> history.recordOwnDeletion(through, nowNanos));
      }
    });
  }

  /** Returns whether none remains. */
  private boolean removeIdleHistories(
      List<RequestHistory> histories, Predicate<RequestHistory> filter) {
    histories.removeIf(history -> {
      boolean isRemoved = history.isIdle() && filter.test(history);
      sizeBytes += history.updateSizeBytes(isRemoved);
      return isRemoved;
    });
    return histories.isEmpty();
  }

  /** A key without a fingerprint matches every request. */
  private static boolean areDifferent(OptionalLong first, OptionalLong second) {
    return first.isPresent() && second.isPresent() && !first.equals(second);
  }
}
