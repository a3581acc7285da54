package io.sealstore.log;

/**
 * Lengthens the period of one kind of message while this node is {@linkplain NodeHealth#idleFactor
 * idle}, which bounds what the sequencer and the layout servers of a large cluster receive.
 */
public final class IdlePeriod {
  private final NodeHealth health;
  private int skippedCount;

  public IdlePeriod(NodeContext context) {
    health = context.health();
  }

  /** Runs once per normal period, and returns whether to send. */
  public boolean pollDue() {
    skippedCount = skippedCount + 1 < health.idleFactor ? skippedCount + 1 : 0;
    return skippedCount == 0;
  }
}
