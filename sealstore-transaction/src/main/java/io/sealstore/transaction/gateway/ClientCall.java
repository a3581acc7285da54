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
import org.jspecify.annotations.Nullable;

/** An admitted request. Exactly one reply ends it and returns its share of the gateway's memory. */
record ClientCall(
    AdmissionControl admission,
    ClientSession session,
    Kind kind,
    long requestId,
    long sizeBytes,
    LatencySampler.@Nullable Measurement measurement) {
  /** What a request waits for. */
  enum Kind {
    /** A reader. It starts through {@link ClientSession#startRead}. */
    READ,
    /** The verdict of a commit. */
    COMMIT,
    /** The verdict of a validation. */
    VALIDATION,
    /** A future commit, so its duration is no sign of overload. */
    LONG_POLL
  }

  void sendOutcome(Outcome outcome, boolean isFromLog) {
    finishCall(new CommitReply(requestId, outcome, isFromLog));
  }

  /** Sends {@code reply} under the client's request id. */
  void sendReply(ClientMessage reply) {
    finishCall(
        switch (reply) {
          case ReadReply read -> new ReadReply(requestId, read.snapshot(), read.values());
          case ValidateReply validation ->
              new ValidateReply(requestId, validation.snapshot(), validation.outcome());
          case ScanReply scan ->
              new ScanReply(
                  requestId, scan.snapshot(), scan.rows(), scan.hasMore(), scan.lastSortKey());
          case TableScanReply page ->
              new TableScanReply(
                  requestId, page.snapshot(), page.shardCount(), page.rows(), page.resumeToken());
          case ChangeReply page ->
              new ChangeReply(
                  requestId,
                  page.position(),
                  page.latestPosition(),
                  page.rows(),
                  page.commitTimesMillis());
          case CommitReply conflict -> conflict;
          case Refusal refusal -> new Refusal(requestId, refusal.reason(), refusal.detail());
          default -> throw new IllegalArgumentException("reply=" + reply + " is not from a reader");
        });
  }

  private void finishCall(ClientMessage reply) {
    if (measurement != null) {
      measurement.recordEnd();
    }
    admission.finishCall(this);
    if (kind == Kind.READ) {
      session.finishRead(reply);
    } else {
      session.client.send(reply);
    }
  }
}
