package io.sealstore.transport;

import io.netty.buffer.ByteBuf;
import org.jspecify.annotations.Nullable;

/** The output of a connection whose I/O has left its channel's pipeline. */
interface EstablishedSocket {
  long getUnsentBytes();

  /** Takes ownership of {@code frames}, which the next flush sends. */
  void queueFrames(ByteBuf frames);

  /** Takes ownership of {@code frames}, and sends them after the queued ones. */
  void flushFrames(@Nullable ByteBuf frames);

  /** Drops the unsent output and closes the channel. */
  void abortConnection();
}
