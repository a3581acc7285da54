package io.sealstore.log.layout.cluster;

import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The members that a layout names. */
public record Membership(Member sequencer, Group layoutServers, List<Group> stripes) {
  public static Membership of(Layout layout) {
    return new Membership(layout.sequencer(), layout.layoutServers(), layout.stripes());
  }

  /** Returns the successor of a stripe, or the group that takes over from a removed one. */
  public Group getOwners(int stripeIndex) {
    return stripes.get(Layout.getStripeIndex(stripeIndex, stripes.size()));
  }

  public List<Member> getReplicas() {
    return stripes.stream().flatMap(stripe -> stripe.members().stream()).toList();
  }

  /** Returns each member once: the sequencer, then the replicas, then the layout servers. */
  public Set<Member> getMembers() {
    Set<Member> members = new LinkedHashSet<>();
    members.add(sequencer);
    members.addAll(getReplicas());
    members.addAll(layoutServers.members());
    return members;
  }
}
