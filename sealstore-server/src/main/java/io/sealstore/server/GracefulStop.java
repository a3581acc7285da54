package io.sealstore.server;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.runtime.Environment;

/**
 * Lets a node exit without stopping commits. It only announces the stop in the node's health: the
 * layout servers then move the sequencer, and a gateway or reader turns new requests away.
 */
public final class GracefulStop {
  /** Longer than a heartbeat interval, and enough for gateways to move their reads. */
  private static final long MIN_DURATION_NANOS = MILLISECONDS.toNanos(200);

  /** Ends the wait if no other node can take over. Exiting is then like a crash, and as safe. */
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(3);

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  private GracefulStop() {}

  /** Runs {@code onFinished} when the node can exit. A second call has no effect. */
  public static void startStop(NodeContext context, Runnable onFinished) {
    if (!context.health().isStopping) {
      context.health().isStopping = true;
      Environment environment = context.environment();
      long deadlineNanos = environment.getNanoTime() + TIMEOUT_NANOS;
      environment.schedule(MIN_DURATION_NANOS, () -> checkWork(context, deadlineNanos, onFinished));
    }
  }

  private static void checkWork(NodeContext context, long deadlineNanos, Runnable onFinished) {
    Environment environment = context.environment();
    Layout layout = context.layouts().getLayout();
    // The hand-over can leave out a slow member, which must rejoin before this one exits.
    boolean isBusy =
        context.health().hasRequestsInFlight
            || layout.sequencer().equals(environment.getSelf())
            || layout.dependsOn(environment.getSelf());
    // The last interval lets the replies, or the new layout, leave the process.
    environment.schedule(
        POLL_INTERVAL_NANOS,
        isBusy && environment.getNanoTime() < deadlineNanos
            ? () -> checkWork(context, deadlineNanos, onFinished)
            : onFinished);
  }
}
