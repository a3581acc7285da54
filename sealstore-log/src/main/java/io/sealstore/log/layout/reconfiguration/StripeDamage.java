package io.sealstore.log.layout.reconfiguration;

import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import io.sealstore.protocol.message.LayoutMessage.Sealed;
import java.util.List;
import java.util.Optional;

/** Decides what the absence of an entry proves if disks of its stripe are damaged (rule 5). */
record StripeDamage(Layout layout, int stripeIndex, List<Sealed> replies) {
  /** Returns why f+1 members may have acknowledged an entry at the unreported {@code offset}. */
  Optional<String> findRefusalCause(long offset) {
    if (replies.stream().allMatch(reply -> reply.lostOffset() < offset)) {
      return Optional.empty();
    }
    List<String> nodeIds =
        layout.stripes().get(stripeIndex).members().stream()
            .filter(member -> !provesAbsence(member, offset))
            .map(Member::nodeId)
            .toList();
    return nodeIds.size() <= layout.tolerance()
        ? Optional.empty()
        : Optional.of(
            "In stripe %d, no replica holds offset=%d, and the disks of nodes=%s are damaged or missing. That exceeds tolerance=%d, so committed data may be missing."
                .formatted(stripeIndex, offset, nodeIds, layout.tolerance()));
  }

  private boolean provesAbsence(Member member, long offset) {
    return replies.stream()
        .filter(reply -> reply.replica().nodeId().equals(member.nodeId()))
        .anyMatch(reply -> reply.hasStartRecord(member) && reply.lostOffset() < offset);
  }
}
