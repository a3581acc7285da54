package io.sealstore.protocol.log;

/** A Paxos ballot. The incarnation keeps a restarted proposer from reusing one (rule 3). */
public record Ballot(long round, long incarnation) implements Comparable<Ballot> {
  /** Lower than every ballot that a proposer uses. */
  public static final Ballot NONE = new Ballot(0, 0);

  @Override
  public int compareTo(Ballot other) {
    return round != other.round
        ? Long.compare(round, other.round)
        : Long.compare(incarnation, other.incarnation);
  }
}
