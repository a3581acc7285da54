package io.sealstore.log.client;

/**
 * What the replicas' clocks proved in one round of the {@link ReadBarrier} (rule 13).
 *
 * @param offset an offset that had been released when the round started
 * @param passedMillis a time that had passed at the end of the round
 * @param upperMillis a time that had not passed at its start
 */
public record BarrierTime(long offset, long passedMillis, long upperMillis) {
  /** No round has finished. */
  public static final BarrierTime NONE = new BarrierTime(0, 0, 0);
}
