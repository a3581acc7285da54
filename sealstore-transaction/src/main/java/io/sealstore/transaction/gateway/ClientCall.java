package io.sealstore.transaction.gateway;

import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.ClientMessage.ChangeReply;
import io.sealstore.protocol.message.ClientMessage.CommitReply;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.message.ClientMessage.ScanReply;
import io.sealstore.protocol.message.ClientMessage.TableScanReply;
import io.sealstore.protocol.message.ClientMessage.ValidateReply;
import io.sealstore.protocol.transaction.Outcome;

/** An admitted request. Exactly one reply ends it and returns its share of the gateway's memory. */
record ClientCall(AdmissionControl.Session session, long requestId, long sizeBytes) {
  void sendOutcome(Outcome outcome, boolean isFromLog) {
    session.finishCall(sizeBytes, new CommitReply(requestId, outcome, isFromLog));
  }

  /** Sends {@code reply} under the client's request id. */
  void sendReply(ClientMessage reply) {
    session.finishCall(
        sizeBytes,
        switch (reply) {
          case ReadReply read -> new ReadReply(requestId, read.snapshot(), read.values());
          case ValidateReply validation ->
              new ValidateReply(requestId, validation.snapshot(), validation.outcome());
          case ScanReply scan ->
              new ScanReply(requestId, scan.snapshot(), scan.rows(), scan.hasMore());
          case TableScanReply page ->
              new TableScanReply(
                  requestId, page.snapshot(), page.shardCount(), page.rows(), page.resumeToken());
          case ChangeReply page -> new ChangeReply(requestId, page.position(), page.rows());
          case Refusal refusal -> new Refusal(requestId, refusal.reason(), refusal.detail());
          default -> throw new IllegalArgumentException("reply=" + reply + " is not from a reader");
        });
  }
}
