package io.sealstore.protocol.log;

/** One run of a node. A restart draws a new {@code incarnation} and so ends membership (rule 3). */
public record Member(String nodeId, long incarnation) {
  @Override
  public String toString() {
    return nodeId + "/" + Long.toHexString(incarnation);
  }
}
