package io.sealstore.log.layout.placement;

import io.sealstore.log.layout.cluster.ClusterState;
import io.sealstore.log.layout.cluster.Membership;
import io.sealstore.protocol.log.DiskSpace;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Decides when the last stripes leave a layout that has more than the cluster file. The remaining
 * ones then copy their entries and files. See journal/decisions/elastic-nodes.md.
 */
public final class StripeRemoval {
  /** A stripe's live files, and the reserve for them, as a multiple of its part of a checkpoint. */
  private static final int FILE_SPACE_FACTOR = 3;

  private final ClusterState state;
  private final Layout layout;

  public StripeRemoval(ClusterState state) {
    this.state = state;
    this.layout = state.layout();
  }

  /** Returns the groups that have a successor in the next layout. */
  List<Group> listKeptStripes() {
    return state.stripeCount() < layout.stripes().size() && findRemedy().isEmpty()
        ? layout.stripes().subList(0, state.stripeCount())
        : layout.stripes();
  }

  /** Returns what must happen before the surplus stripes are removed, if anything. */
  public Optional<String> findRemedy() {
    if (layout.clusterVersion() < Layout.STRIPE_REMOVAL_VERSION) {
      return Optional.of("Run 'sealstore upgrade finalize'.");
    }
    // One layout server that starts with an outdated file must not remove a stripe.
    Set<Member> members = Membership.of(layout).getMembers();
    if (members.stream().mapToInt(this::getTopologyHash).distinct().count() > 1) {
      return Optional.of("Copy the current file to every host, and run 'sealstore reload'.");
    }
    if (!members.stream().allMatch(state::isUp)
        || !Membership.of(layout).getReplicas().stream().allMatch(this::isRepaired)) {
      return Optional.of("Wait until every member is up and repaired.");
    }
    return state.checkpointBytes() < 0
        ? Optional.of(
            "Wait until a reader of every shard serves, and reports the size of its data.")
        : findLackOfSpace();
  }

  private Optional<String> findLackOfSpace() {
    List<Group> stripes = layout.stripes();
    long[] movedBytes = new long[state.stripeCount()];
    for (int index = movedBytes.length; index < stripes.size(); index++) {
      movedBytes[Layout.getStripeIndex(index, movedBytes.length)] +=
          stripes.get(index).members().stream()
                  .mapToLong(member -> getDisk(member).storedBytes())
                  .max()
                  .orElseThrow()
              + FILE_SPACE_FACTOR * state.checkpointBytes() / stripes.size();
    }
    for (int index = 0; index < movedBytes.length; index++) {
      for (Member member : stripes.get(index).members()) {
        long freeBytes = getDisk(member).capacityBytes() - getDisk(member).storedBytes();
        if (freeBytes < movedBytes[index]) {
          return Optional.of(
              "Run 'sealstore checkpoint', or add disk space: node=%s has freeBytes=%s, and needs %s."
                  .formatted(member.nodeId(), Math.max(0, freeBytes), movedBytes[index]));
        }
      }
    }
    return Optional.empty();
  }

  private int getTopologyHash(Member member) {
    return state.getHealth(member.nodeId()).topologyHash();
  }

  private boolean isRepaired(Member replica) {
    return state.getHealth(replica.nodeId()).storage().repairedEpoch() >= layout.epoch();
  }

  private DiskSpace getDisk(Member replica) {
    return state.getHealth(replica.nodeId()).storage().disk();
  }
}
