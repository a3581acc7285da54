package io.sealstore.transaction.gateway;

import io.sealstore.protocol.runtime.Timing;

/** When one commit has last passed the {@link OverdueGuard}. */
final class ExpiryCheck {
  private boolean hasPassed;
  private long passNanos;
  private boolean isRenewing;

  void recordPass(long nowNanos) {
    hasPassed = true;
    passNanos = nowNanos;
    isRenewing = false;
  }

  boolean isValid(long nowNanos) {
    return hasPassed && nowNanos - passNanos < Timing.MAX_LAG_NANOS;
  }

  /** Leaves a renewal half of the time for which a check is valid. */
  boolean isRenewalDue(long nowNanos) {
    return !isRenewing && !isValid(nowNanos + Timing.MAX_LAG_NANOS / 2);
  }

  void recordRenewalStart() {
    isRenewing = true;
  }
}
