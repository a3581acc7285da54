package io.sealstore.transaction.gateway.read;

import io.sealstore.Key;
import io.sealstore.log.client.ReadBarrier;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Metrics.Counter;

/** What every read of a gateway uses. */
public record ReadContext(
    Environment environment,
    ReadBarrier barrier,
    BarrierClock clock,
    LogTicker ticker,
    ReaderPool readers,
    ReaderCalls calls,
    Counter repeatedReadCount) {
  public ReadContext(
      Environment environment,
      ReadBarrier barrier,
      BarrierClock clock,
      LogTicker ticker,
      ReaderPool readers,
      ReaderCalls calls) {
    this(
        environment,
        barrier,
        clock,
        ticker,
        readers,
        calls,
        environment
            .getMetrics()
            .getCounter("gateway_repeated_reads", "Reads that ran again after their barrier"));
  }

  /**
   * Returns {@code callMillis}, or the time of the finished round if that is earlier or the call
   * has none.
   */
  long limitToRound(long callMillis) {
    long roundMillis = clock.getPassedMillis();
    return callMillis > 0 ? Math.min(callMillis, roundMillis) : roundMillis;
  }

  /** The result is valid until the next event. */
  int getShard(Key key) {
    return readers.getShard(BucketRange.getBucket(key.getPartitionHash()));
  }
}
