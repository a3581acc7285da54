package io.sealstore.log.layout.placement;

import io.sealstore.log.layout.cluster.NodeState;
import io.sealstore.protocol.log.Member;

/**
 * An incarnation that the next layout may name in one role.
 *
 * @param isPreferred false if it may be named only when the role cannot be filled otherwise
 * @param defect why a spare should replace it
 * @param wasDrained whether its node has been drained, in this incarnation or an earlier one
 * @param isRepaired whether it is a replica that holds its whole stripe, outside an outage
 * @param lastStripeIndex the stripe whose entries it probably holds, or {@link NodeState#NO_STRIPE}
 */
record Candidate(
    Member member,
    String failureDomain,
    boolean isPreferred,
    Defect defect,
    boolean wasDrained,
    boolean isRepaired,
    int lastStripeIndex) {
  /** The worst that applies. */
  enum Defect {
    NONE,
    SLOW,
    FULL,
    DRAINED
  }

  boolean isUnsuitable() {
    return defect != Defect.NONE;
  }

  /** Returns whether any other spare is better. */
  boolean isLastChoice() {
    return isUnsuitable() || wasDrained;
  }
}
