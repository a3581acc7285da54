package io.sealstore.protocol.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/** The timeouts of writes to storage nodes. */
public final class AppendTiming {
  /** Extends the timeout of a large entry as for a link of 20 MB/s. */
  public static final long TRANSFER_NANOS_PER_BYTE = 50;

  /** The range of a timeout that follows the latency of storage nodes. */
  public static final Backoff STORAGE_TIMEOUT = Backoff.ofDoublings(MILLISECONDS.toNanos(25), 6);

  private AppendTiming() {}
}
