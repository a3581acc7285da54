package io.sealstore.transaction.checkpoint;

/** What the {@link Evictor} takes from a share of the cache size on. */
enum Pressure {
  NONE(0),
  /** Partitions without a recent use or load, whose old versions no snapshot needs. */
  LOW(0.85),
  /** Also those that were loaded once. */
  MEDIUM(0.9),
  /** Also those with recent inserts, and then see {@code Evictor.mayRaiseHorizon}. */
  HIGH(0.95);

  final double minShare;

  Pressure(double minShare) {
    this.minShare = minShare;
  }
}
