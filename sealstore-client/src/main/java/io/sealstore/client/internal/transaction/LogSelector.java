package io.sealstore.client.internal.transaction;

import io.sealstore.protocol.log.LogIds;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.message.ClientMessage.Refusal;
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
    if (senderLogId == LogIds.NONE || message instanceof Refusal || message instanceof Pong) {
      environment.deliverMessage(sender, message);
    } else if (environment.getLogId() == LogIds.NONE || message instanceof LogReport) {
      environment.setLogId(senderLogId);
      recentPosition.clearPosition();
      environment.deliverMessage(sender, message);
    }
  }
}
