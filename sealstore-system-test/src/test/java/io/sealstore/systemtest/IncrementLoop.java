package io.sealstore.systemtest;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.client.SealstoreClient;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Increments a counter on a thread of its own. Any failed transaction fails the final check. */
final class IncrementLoop implements AutoCloseable {
  private static final Key COUNTER = Key.of("operations", "counter");

  private final SealstoreClient client;
  private final CompletableFuture<Long> commitCount;
  private volatile boolean isFinished;

  IncrementLoop(SealstoreClient client) {
    this.client = client;
    this.commitCount =
        CompletableFuture.supplyAsync(this::commitUntilFinished, Thread::startVirtualThread);
  }

  void finishAndCheck() {
    close();
    assertThat(commitCount.join())
        .isPositive()
        .isEqualTo(client.runReadOnly(view -> view.getCounter(COUNTER)).value());
  }

  @Override
  public void close() {
    isFinished = true;
  }

  private long commitUntilFinished() {
    long count = 0;
    for (; !isFinished; count++) {
      client.runTransaction(transaction -> {
        var _ = transaction.get(Key.of("operations", UUID.randomUUID().toString()));
        transaction.addToCounter(COUNTER, 1, /* minimum= */ 0);
        return true;
      });
    }
    return count;
  }
}
