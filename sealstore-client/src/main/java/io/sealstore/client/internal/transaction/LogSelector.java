package io.sealstore.client.internal.transaction;

import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage.ChangeReply;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.FeedReply;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.message.LayoutMessage.LogReport;
import io.sealstore.protocol.message.Message;
import io.sealstore.protocol.runtime.Environment;
import io.sealstore.protocol.runtime.Peer;

/**
 * Sets the log of one thread's clients (rule 15): that of the first served request, and later that
 * of a gateway that works and has another. A gateway of a former log cannot work, and is left like
 * any other that is unavailable.
 */
final class LogSelector implements Environment.LogMismatchHandler {
  private final Environment environment;
  private final RecentPosition recentPosition;

  LogSelector(Environment environment, RecentPosition recentPosition) {
    this.environment = environment;
    this.recentPosition = recentPosition;
  }

  @Override
  public void handleMismatch(Peer sender, long senderLogId, Message message) {
    boolean hasLog = environment.getLogId() != LogIds.NONE;
    if (senderLogId != LogIds.NONE
        && (hasLog ? message instanceof LogReport : followsBarrier(message))) {
      environment.setLogId(senderLogId);
      recentPosition.clearPosition();
      environment.deliverMessage(sender, message);
    } else if (senderLogId == LogIds.NONE
        || !hasLog
        || message instanceof Refusal
        || message instanceof Pong) {
      environment.deliverMessage(sender, message);
    }
  }

  /** Returns whether a client without a log gets {@code message} only from a log that works. */
  private static boolean followsBarrier(Message message) {
    return message instanceof ReadReply
        || message instanceof ScanReply
        || message instanceof TableScanReply
        || message instanceof ChangeReply
        || message instanceof FeedReply
        || message instanceof ValidateReply
        || message instanceof CommitReply
        || message instanceof LogReport;
  }
}
