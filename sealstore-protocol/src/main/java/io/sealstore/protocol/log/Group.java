package io.sealstore.protocol.log;

import java.util.List;
import java.util.function.Predicate;

/** The replicas of one stripe, or the layout servers: between f+1 and 2f+1 members. */
public record Group(List<Member> members) {
  /** Returns the index of exactly this incarnation, or -1. */
  public int getIndex(Member member) {
    return members.indexOf(member);
  }

  /** Returns whether exactly this incarnation is a member. */
  public boolean isNamed(Member member) {
    return members.contains(member);
  }

  /** Returns whether any incarnation of {@code nodeId} is a member. */
  public boolean hasNode(String nodeId) {
    return getNodeIds().contains(nodeId);
  }

  public List<String> getNodeIds() {
    return members.stream().map(Member::nodeId).toList();
  }

  public List<String> selectNodeIds(Predicate<Member> isSelected) {
    return members.stream().filter(isSelected).map(Member::nodeId).toList();
  }
}
