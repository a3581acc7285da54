package io.sealstore.http.api;

import java.util.Map;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The keys for whose turn transactions are waiting in requests to this node. A failed comparison
 * does not say that its key has a queue, which no attempt without a reservation can pass.
 */
final class QueuedKeys {
  private final Map<Long, Integer> waiterCountsByHash = new ConcurrentHashMap<>();

  /** Counts a waiter for the key with {@code keyHash} until {@code poll} completes. */
  <T> CompletionStage<T> addWaiter(long keyHash, CompletionStage<T> poll) {
    waiterCountsByHash.merge(keyHash, 1, Integer::sum);
    return poll.whenComplete((_, _) ->
        waiterCountsByHash.computeIfPresent(keyHash, (_, count) -> count > 1 ? count - 1 : null));
  }

  boolean hasWaiter(long keyHash) {
    return waiterCountsByHash.containsKey(keyHash);
  }
}
