package io.sealstore.client.internal.request;

import io.sealstore.client.NotAppliedException.Reason;
import io.sealstore.protocol.message.ClientMessage.Refusal;
import io.sealstore.protocol.transaction.Priority;

/** Decides whether a refused request is sent again or fails, and with which reason. */
final class RefusalPolicy {
  private RefusalPolicy() {}

  /** Fails {@code request} and returns true, or returns false if it must be sent again. */
  static boolean failIfFinal(Request request, Refusal refusal) {
    if (!request.isRefusalFinal()) {
      request.handleRefusedCopy(refusal);
      return false;
    }
    Reason reason =
        switch (refusal.reason()) {
          case UNAVAILABLE -> null;
          case OVERLOADED ->
              request.priority == Priority.HIGH || request.requester.trySpendRetryBudget()
                  ? null
                  : Reason.OVERLOADED;
          case SNAPSHOT_TOO_OLD -> Reason.SNAPSHOT_TOO_OLD;
          case POSITION_TRIMMED -> Reason.POSITION_TRIMMED;
          case DISK_FULL -> Reason.DISK_FULL;
          case MEMORY_FULL -> Reason.MEMORY_FULL;
          case QUOTA_EXCEEDED -> request.waitsForRateQuota() ? null : Reason.QUOTA_EXCEEDED;
          case PERMISSION_DENIED -> Reason.PERMISSION_DENIED;
          case INVALID_REQUEST ->
              request.waitsForRestore() && refusal.detail().equals(Refusal.RESTORE_DETAIL)
                  ? null
                  : Reason.INVALID_REQUEST;
        };
    if (reason == null) {
      return false;
    }
    String prefix = reason == Reason.OVERLOADED ? "the retry budget is exhausted: " : "";
    request.handleFailure(reason, prefix + refusal.detail());
    return true;
  }

  static void failAtDeadline(Request request) {
    Refusal refusal = request.getLastRefusal();
    String cause =
        refusal != null ? refusal.detail() : request.requester.connection.getLastFailure();
    request.handleFailure(
        Reason.TIMEOUT, "the deadline has passed" + (cause == null ? "" : "; " + cause));
  }
}
