package io.sealstore.transaction.reader;

import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.transaction.format.MutationSink;

/** Passes each mutation to both sinks, and log time to the first. */
record CopyingSink(MutationSink sink, MutationSink copySink) implements MutationSink {
  @Override
  public void applyMutation(
      long position,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    sink.applyMutation(
        position,
        bytes,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        valueSize,
        expiryMillis);
    copySink.applyMutation(
        position,
        bytes,
        prefixOffset,
        sortKeyOffset,
        sortKeySize,
        valueOffset,
        valueSize,
        expiryMillis);
  }

  @Override
  public void setLogTime(long position, LogTime time) {
    sink.setLogTime(position, time);
  }
}
