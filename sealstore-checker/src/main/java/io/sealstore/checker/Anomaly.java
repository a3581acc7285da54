package io.sealstore.checker;

/** A kind of violation, with the number of the promise that it breaks. */
public enum Anomaly {
  /** The final read lacks an acknowledged commit. */
  LOST_COMMIT(1),
  /** An outcome lookup contradicts the reply or another lookup. */
  CHANGED_OUTCOME(1),
  /** A read contains an element that no committed operation appended to that list. */
  ABORTED_READ(2),
  /** A list contains an element twice. */
  DUPLICATE_EFFECT(2),
  /** A committed operation did not read the state just before its position. */
  NON_SERIALIZABLE_COMMIT(2),
  /** A position is below that of an operation that completed before this one was invoked. */
  REAL_TIME_INVERSION(2),
  /** No serial order satisfies the dependencies, whatever the positions are. */
  DEPENDENCY_CYCLE(2),
  /** The counter is negative, or is not the sum of the committed additions. */
  WRONG_COUNTER(2),
  /** A condition or a bound was reported as failed although it held throughout the call. */
  UNJUSTIFIED_REJECTION(2),
  /** Of two reads of one list, neither is a prefix of the other. */
  DIVERGENT_READS(3),
  /** An operation's reads are not the state after a prefix of the log that it may have read. */
  INCONSISTENT_SNAPSHOT(3),
  /** A read lacks an acknowledged commit of the same client. */
  MISSED_OWN_COMMIT(3),
  /** A restored cluster is not the state after a prefix of the log that ends as requested. */
  WRONG_RESTORE(3),
  /** Two operations were committed at one position. */
  DUPLICATE_POSITION(4),
  /** A call did not return, or no lookup could determine its outcome. */
  UNRESOLVED_OUTCOME(5);

  private final int promise;

  Anomaly(int promise) {
    this.promise = promise;
  }

  public int getPromise() {
    return promise;
  }
}
