package io.sealstore.tools.chaos;

/**
 * One planned fault.
 *
 * @param delayMillis the time from the start of its round
 * @param seed the source of its remaining random choices
 */
public record Fault(FaultKind kind, String nodeId, int delayMillis, int durationMillis, long seed) {
  @Override
  public String toString() {
    return kind == FaultKind.FULL_RESTART ? kind.toString() : kind + " " + nodeId;
  }
}
