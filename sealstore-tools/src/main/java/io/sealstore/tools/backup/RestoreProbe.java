package io.sealstore.tools.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.Key;
import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.NotAppliedException;
import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.replay.RestoreFence;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.stream.IntStream;

/**
 * Detects an incomplete restore, during which every shard refuses reads. So any shard's answer
 * suffices, and a backup does not depend on the readers of one shard.
 */
final class RestoreProbe {
  /** The other shards are asked if that of the fence has not answered by then. */
  private static final long HEDGE_DELAY_MILLIS = 100;

  private RestoreProbe() {}

  static boolean detectRestore(AsyncSealstoreClient client, int shardCount)
      throws InterruptedException {
    var result = new CompletableFuture<Boolean>();
    List<CompletableFuture<?>> reads = new ArrayList<>();
    try {
      reads.add(startRead(client, RestoreFence.COUNTER_NAME, result));
      try {
        return result.get(HEDGE_DELAY_MILLIS, MILLISECONDS);
      } catch (TimeoutException _) {
        for (int shard = 0; shard < shardCount; shard++) {
          BucketRange buckets = BucketRange.ofShard(shard, shardCount);
          if (!hasCounter(buckets, RestoreFence.COUNTER_NAME)) {
            reads.add(startRead(client, findCounterName(buckets), result));
          }
        }
        return result.get();
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
    } finally {
      reads.forEach(read -> read.cancel(/* mayInterruptIfRunning= */ false));
    }
  }

  /** Only the read of the fence can fail {@code result}, because a gateway may admit no other. */
  private static CompletableFuture<?> startRead(
      AsyncSealstoreClient client, Key counterName, CompletableFuture<Boolean> result) {
    CompletableFuture<?> read = client.runReadOnly(view -> view.getCounter(counterName));
    var _ =
        read.whenComplete((_, failure) -> {
          if (failure == null) {
            result.complete(false);
          } else if (isRestoreRefusal(failure)) {
            result.complete(true);
          } else if (counterName.equals(RestoreFence.COUNTER_NAME)) {
            result.completeExceptionally(failure);
          }
        });
    return read;
  }

  private static boolean isRestoreRefusal(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    return cause instanceof NotAppliedException refusal
        && refusal.getReason() == NotAppliedException.Reason.INVALID_REQUEST;
  }

  private static Key findCounterName(BucketRange buckets) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index ->
            Key.ofSystemTable("restore", Integer.toString(index).getBytes(UTF_8), new byte[0]))
        .filter(name -> hasCounter(buckets, name))
        .findFirst()
        .orElseThrow();
  }

  private static boolean hasCounter(BucketRange buckets, Key name) {
    return buckets.contains(BucketRange.getBucket(name.toCounterKey().getPartitionHash()));
  }
}
