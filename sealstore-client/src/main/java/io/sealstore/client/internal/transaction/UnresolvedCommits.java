package io.sealstore.client.internal.transaction;

import io.sealstore.client.IdempotencyKey;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.TransactionOptions;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The commits of one thread that have an idempotency key and an unknown outcome. A repeat that ends
 * without a write leaves its key unused, so it decides those commits first (rule 9). Otherwise one
 * of them could follow the repeat's refusal.
 */
final class UnresolvedCommits {
  /** Bounds the memory for callers that never repeat. */
  private static final int MAX_NAME_COUNT = 1 << 16;

  private record UnknownCommit(String transactionId, OptionalLong fingerprint) {
    boolean isOfOtherRequest(IdempotencyKey key) {
      return fingerprint.isPresent()
          && key.fingerprint().isPresent()
          && !fingerprint.equals(key.fingerprint());
    }
  }

  /** The oldest name is the first. */
  private final Map<String, List<UnknownCommit>> commitsByName = new LinkedHashMap<>();

  void recordFailure(@Nullable IdempotencyKey key, RuntimeException failure) {
    if (key != null && failure instanceof OutcomeUnknownException unknown) {
      commitsByName
          .computeIfAbsent(key.name(), name -> new ArrayList<>())
          .add(new UnknownCommit(unknown.getTransactionId(), key.fingerprint()));
      if (commitsByName.size() > MAX_NAME_COUNT) {
        commitsByName.remove(commitsByName.keySet().iterator().next());
      }
    }
  }

  /**
   * Runs {@code start} on the environment's thread when no earlier commit of the request with
   * {@code key} can take effect any more. If a lookup fails, so does {@code result}, with that
   * commit's id.
   */
  void startAfterResolution(
      Session session,
      TransactionOptions options,
      @Nullable IdempotencyKey key,
      Runnable start,
      CompletableFuture<?> result) {
    session.dispatcher.dispatchTask(
        key == null ? start : () -> resolveCommits(session, options, key, start, result), result);
  }

  private void resolveCommits(
      Session session,
      TransactionOptions options,
      IdempotencyKey key,
      Runnable start,
      CompletableFuture<?> result) {
    List<UnknownCommit> commits = commitsByName.get(key.name());
    if (commits == null) {
      start.run();
      return;
    }
    CompletableFuture<?>[] lookups =
        List.copyOf(commits).stream()
            .filter(commit -> !commit.isOfOtherRequest(key))
            .map(commit ->
                new OutcomeLookup(session, options, commit.transactionId())
                    .startLookup()
                    .handle((position, failure) -> finishLookup(key.name(), commit, failure)))
            .toArray(CompletableFuture<?>[]::new);
    var unused =
        CompletableFuture.allOf(lookups)
            .thenRun(start)
            .exceptionally(failure -> {
              result.completeExceptionally(failure.getCause());
              return null;
            });
  }

  private @Nullable Void finishLookup(
      String name, UnknownCommit commit, @Nullable Throwable failure) {
    if (failure instanceof OutcomeUnknownException unknown && !unknown.isForgotten()) {
      throw unknown;
    }
    List<UnknownCommit> commits = commitsByName.get(name);
    if (commits != null && commits.remove(commit) && commits.isEmpty()) {
      commitsByName.remove(name);
    }
    return null;
  }
}
