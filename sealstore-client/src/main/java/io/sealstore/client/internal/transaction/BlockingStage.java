package io.sealstore.client.internal.transaction;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The stage of a function or handler that the thread of a blocking call runs. No deadline ends the
 * wait for it, because that call could not return any sooner.
 */
public final class BlockingStage<T extends @Nullable Object> extends CompletableFuture<T> {}
