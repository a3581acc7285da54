package io.sealstore.client.internal.transaction;

import io.sealstore.client.IdempotencyKey;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** The commits of one thread that a {@link Repeat} must resolve, by idempotency key. */
final class UnresolvedCommits {
  /** Bounds the memory for callers that never repeat. */
  private static final long MAX_BYTES = 32 << 20;

  /** The oldest name is the first. */
  private final Map<String, List<UnknownCommit>> commitsByName = new LinkedHashMap<>();

  final RunningCalls runningCalls = new RunningCalls();
  private final AtomicLong lastSessionId = new AtomicLong();
  private long lastCallId;
  private long sizeBytes;

  /** Any thread may call this. */
  long createSessionId() {
    return lastSessionId.incrementAndGet();
  }

  long createCallId() {
    return ++lastCallId;
  }

  void addCommit(UnknownCommit commit) {
    commitsByName.computeIfAbsent(commit.key.name(), name -> new ArrayList<>()).add(commit);
    sizeBytes += commit.getSizeBytes();
    while (sizeBytes > MAX_BYTES) {
      removeCommit(commitsByName.values().iterator().next().get(0));
    }
  }

  /** Returns the commits of the request with {@code key} that are open for the session. */
  List<UnknownCommit> listCommits(IdempotencyKey key, long sessionId) {
    List<UnknownCommit> commits = commitsByName.get(key.name());
    return commits == null
        ? List.of()
        : commits.stream()
            .filter(commit -> !commit.isOfOtherRequest(key) && commit.isOpenFor(sessionId))
            .toList();
  }

  /** Returns those of {@link #listCommits} that the session has sent. */
  List<UnknownCommit> listOwnCommits(IdempotencyKey key, long sessionId) {
    return listCommits(key, sessionId).stream()
        .filter(commit -> commit.senderSessionId == sessionId)
        .toList();
  }

  /** Passes the id with which {@code call} has committed to the calls that overlap with it. */
  void recordCommit(RunningCall call) {
    for (RunningCall other : runningCalls.listCalls(call.key, call.sessionId)) {
      if (!other.equals(call)) {
        other.setOverlappingCommitId(call.retainOpenId());
      }
    }
    for (UnknownCommit commit : listOwnCommits(call.key, call.sessionId)) {
      commit.setOverlappingCommitId(call.retainOpenId());
    }
  }

  void removeCommit(UnknownCommit commit) {
    List<UnknownCommit> commits = commitsByName.get(commit.key.name());
    if (commits != null && commits.remove(commit)) {
      sizeBytes -= commit.getSizeBytes();
      if (commits.isEmpty()) {
        commitsByName.remove(commit.key.name());
      }
    }
  }
}
