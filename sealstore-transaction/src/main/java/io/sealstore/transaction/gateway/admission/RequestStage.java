package io.sealstore.transaction.gateway.admission;

import io.sealstore.protocol.message.ClientMessage;
import java.util.function.Consumer;

/** What a request waits for at its gateway, in the {@link SlowRequestLog}. */
public enum RequestStage {
  /** A read barrier, which needs the sequencer and a quorum of replicas. */
  BARRIER,
  /** A reader's reply, or the tick that an overdue record needs. */
  READER,
  /** A commit's comparison of conditions, its stamp and the upload of its parts. */
  CHECKS,
  /** Earlier requests of the gateway or the connection. */
  QUEUE,
  /** The offset of a commit's batch. */
  SEQUENCER,
  /** The replication and the replay of a commit's entry, and of all earlier ones. */
  LOG;

  /** A shorter stage is not recorded, so that a fast request allocates nothing. */
  public static final long MIN_DURATION_NANOS = SlowRequestLog.THRESHOLD_NANOS / 10;

  /** Ends this stage of the request that {@code onReply} answers, if that is a client's. */
  public void finishFor(Consumer<ClientMessage> onReply) {
    if (onReply instanceof ClientCall call) {
      call.finishStage(this);
    }
  }
}
