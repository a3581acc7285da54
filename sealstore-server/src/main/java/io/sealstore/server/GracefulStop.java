package io.sealstore.server;

import io.sealstore.log.NodeContext;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.runtime.DetectionTiming;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Timing;

/**
 * Lets a node exit without stopping commits. It only announces the stop in the node's health: the
 * layout servers then move the sequencer, and a gateway or reader turns new requests away.
 */
public final class GracefulStop {

  private GracefulStop() {}

  /** Runs {@code onFinished} when the node can exit. A second call has no effect. */
  public static void startStop(NodeContext context, Runnable onFinished) {
    if (!context.health().isStopping) {
      context.health().isStopping = true;
      Environment environment = context.environment();
      // If no other node can take over, exiting is like a crash, and as safe.
      long deadlineNanos = environment.getNanoTime() + Timing.READ_TIMEOUT_NANOS;
      // By then the heartbeats have announced the stop, and gateways have moved their reads.
      environment.schedule(
          DetectionTiming.STALL_TIMEOUT_NANOS, () -> checkWork(context, deadlineNanos, onFinished));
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
        Timing.TICK_NANOS,
        isBusy && environment.getNanoTime() < deadlineNanos
            ? () -> checkWork(context, deadlineNanos, onFinished)
            : onFinished);
  }
}
