package io.sealstore.log.layout.cluster;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Member;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * How one layout server classifies a node.
 *
 * @param member the incarnation of its last heartbeat
 * @param isUp whether this server hears it
 * @param hasFailed whether f+1 layout servers suspect it
 * @param knowsEpoch whether that heartbeat was sent in the current epoch
 * @param degradations the reasons to prefer another node
 * @param drainedIncarnation the last that an operator has drained, or 0
 * @param stoppedIncarnation one that has just stopped gracefully and is expected back, or 0
 * @param lastStripeIndex the stripe whose entries it probably holds, or {@link #NO_STRIPE}
 */
public record NodeState(
    Member member,
    boolean isUp,
    boolean hasFailed,
    boolean knowsEpoch,
    Health health,
    Set<Degradation> degradations,
    long drainedIncarnation,
    long stoppedIncarnation,
    int lastStripeIndex) {
  public static final int NO_STRIPE = -1;

  /** A degraded node ranks last, but stays eligible. */
  public enum Degradation {
    /** At least one layout server does not hear it. */
    SUSPECTED,
    /** It keeps losing its membership. */
    QUARANTINED,
    /** It is the sequencer, and is stopping or an operator has asked it to hand over. */
    HANDING_OVER,
    /** It is the sequencer, and a standby has long been much faster. */
    SLOW_SEQUENCER
  }

  public boolean hasDegradation(Degradation degradation) {
    return degradations.contains(degradation);
  }

  /** Returns whether exactly the incarnation {@code named} is up. */
  public boolean isRunning(Member named) {
    return isUp && member.equals(named);
  }

  /** Returns whether another incarnation than {@code named} knows the current epoch. */
  public boolean hasReplaced(Member named) {
    return knowsEpoch && !member.equals(named);
  }

  /** Returns the running incarnation if its disk is ready for {@code role}. */
  public @Nullable Member findReadyMember(Role role) {
    boolean hasReadDisk =
        switch (role) {
          case LAYOUT -> health.layout().storedEpoch() >= 0;
          case STORAGE -> health.storage().isStorageReady();
          case SEQUENCER, READER, GATEWAY -> true;
        };
    return isUp && hasReadDisk && health.canWriteState(role) ? member : null;
  }
}
