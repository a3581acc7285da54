package io.sealstore.bench;

/** The kinds of transaction that have a latency objective of their own. */
public enum LatencyClass {
  COLD,
  HOT,
  READ_ONLY
}
