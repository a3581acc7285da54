package io.sealstore.client.internal.transaction;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The stage of a function or handler that the thread of a blocking call runs. No deadline ends the
 * wait for it, because that call could not return any sooner.
 */
public final class BlockingStage<T extends @Nullable Object> extends CompletableFuture<T> {
  /** A transaction's function that only hands its work to the thread of a blocking call. */
  public record Starter<A, T extends @Nullable Object>(Function<A, T> function, Executor caller)
      implements Function<A, CompletionStage<T>> {
    @Override
    public CompletionStage<T> apply(A transaction) {
      return new BlockingStage<T>().completeAsync(() -> function.apply(transaction), caller);
    }

    @Override
    public <V> Starter<V, T> compose(Function<? super V, ? extends A> before) {
      return new Starter<>(function.compose(before), caller);
    }
  }
}
