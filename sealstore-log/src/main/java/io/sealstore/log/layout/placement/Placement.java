package io.sealstore.log.layout.placement;

import io.sealstore.log.layout.placement.Candidate.Defect;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * Assigns candidates to groups. A new member never shares a failure domain with another member, and
 * a node changes its group only to end such sharing.
 */
final class Placement {
  private final int minimumSize;
  private final int fullSize;
  private final Map<String, Candidate> spares = new LinkedHashMap<>();
  private final List<List<Candidate>> groups = new ArrayList<>();

  private Placement(int tolerance, List<Candidate> candidates) {
    minimumSize = tolerance + 1;
    fullSize = 2 * tolerance + 1;
    candidates.forEach(candidate -> spares.put(candidate.member().nodeId(), candidate));
  }

  /**
   * Returns the successors of {@code currentGroups}, or nothing if one would have fewer than f+1
   * members. Groups are added up to {@code groupCount} while 2f+1 spares are left for each.
   */
  static Optional<List<Group>> placeGroups(
      List<Group> currentGroups, int groupCount, int tolerance, List<Candidate> candidates) {
    var placement = new Placement(tolerance, candidates);
    if (!placement.refillGroups(currentGroups)) {
      return Optional.empty();
    }
    placement.replaceUnsuitableMembers();
    placement.swapMemberOfSharedDomain();
    placement.addGroups(groupCount);
    return Optional.of(
        placement.groups.stream()
            .map(group -> new Group(group.stream().map(Candidate::member).toList()))
            .toList());
  }

  /**
   * Keeps {@code current} if it is preferred, and otherwise moves on to the next candidate.
   *
   * @param candidates in the order of rotation, starting at the node of {@code current}
   */
  static Optional<Member> placeSequencer(Member current, List<Candidate> candidates) {
    return candidates.stream()
        .min(
            Comparator.comparing((Candidate candidate) -> !candidate.isPreferred())
                .thenComparing(
                    candidate -> !candidate.isPreferred() && candidate.member().equals(current)))
        .map(Candidate::member);
  }

  private boolean refillGroups(List<Group> currentGroups) {
    currentGroups.forEach(this::keepMembers);
    // A returning node needs the least repair in its last stripe, so no other stripe may take it
    // first.
    for (int index = 0; index < groups.size(); index++) {
      int stripeIndex = index;
      fillGroup(
          index,
          fullSize,
          spare ->
              spare.isPreferred()
                  && !spare.isLastChoice()
                  && spare.lastStripeIndex() == stripeIndex);
    }
    for (int index = 0; index < groups.size(); index++) {
      fillGroup(index, minimumSize, Candidate::isPreferred);
      Group currentGroup = currentGroups.get(index);
      fillGroup(index, minimumSize, spare -> currentGroup.hasNode(spare.member().nodeId()));
      fillGroup(index, minimumSize, _ -> true);
      if (groups.get(index).size() < minimumSize) {
        return false;
      }
    }
    for (int index = 0; index < groups.size(); index++) {
      fillGroup(index, fullSize, Candidate::isPreferred);
    }
    return true;
  }

  private void keepMembers(Group currentGroup) {
    List<Candidate> group = new ArrayList<>();
    for (String nodeId : currentGroup.getNodeIds()) {
      Candidate candidate = spares.get(nodeId);
      if (candidate != null && candidate.isPreferred()) {
        group.add(candidate);
        spares.remove(nodeId);
      }
    }
    groups.add(group);
  }

  /**
   * Without a spare, such a member stays. A full one can still seal, trim and store checkpoints,
   * and one that is drained or in another member's failure domain still protects against the loss
   * of one node.
   */
  private void replaceUnsuitableMembers() {
    for (int index = 0; index < groups.size(); index++) {
      List<Candidate> group = groups.get(index);
      for (int memberIndex = 0; memberIndex < group.size(); memberIndex++) {
        Candidate member = group.remove(memberIndex);
        Candidate successor = member;
        if (member.isUnsuitable() || listDomains(index).contains(member.failureDomain())) {
          boolean acceptsSlowSpare = member.defect() == Defect.DRAINED && hasFastQuorum(group);
          Predicate<Candidate> isAllowed =
              spare -> !spare.isUnsuitable() || (acceptsSlowSpare && spare.defect() == Defect.SLOW);
          successor = selectSpare(index, isAllowed.and(Candidate::isPreferred)).orElse(member);
        }
        group.add(memberIndex, successor);
        spares.remove(successor.member().nodeId());
      }
    }
  }

  /** Returns whether commits would wait for no other disks than those of {@code members}. */
  private boolean hasFastQuorum(List<Candidate> members) {
    return members.stream().filter(member -> member.isRepaired() && !member.isUnsuitable()).count()
        >= minimumSize;
  }

  /** Both groups lack a copy until their repair, so there is one swap at a time. */
  private void swapMemberOfSharedDomain() {
    if (!groups.stream()
        .allMatch(group -> group.stream().filter(Candidate::isRepaired).count() == fullSize)) {
      return;
    }
    for (List<Candidate> group : groups) {
      for (Candidate member : group) {
        if (!canReplaceMember(group, member, member) && trySwapMember(group, member)) {
          return;
        }
      }
    }
  }

  private boolean trySwapMember(List<Candidate> group, Candidate member) {
    for (List<Candidate> otherGroup : groups) {
      for (Candidate other : otherGroup) {
        if (canReplaceMember(group, member, other)
            && canReplaceMember(otherGroup, other, member)
            && !member.isUnsuitable()
            && !other.isUnsuitable()) {
          group.set(group.indexOf(member), other);
          otherGroup.set(otherGroup.indexOf(other), member);
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Returns whether no member of {@code group} but {@code member} has the domain of {@code
   * successor}.
   */
  private static boolean canReplaceMember(
      List<Candidate> group, Candidate member, Candidate successor) {
    return group.stream()
        .allMatch(other ->
            other.equals(member) || !other.failureDomain().equals(successor.failureDomain()));
  }

  private List<String> listDomains(int index) {
    return groups.get(index).stream().map(Candidate::failureDomain).toList();
  }

  private void addGroups(int groupCount) {
    while (groups.size() < groupCount) {
      groups.add(new ArrayList<>());
      fillGroup(groups.size() - 1, fullSize, Candidate::isPreferred);
      if (groups.getLast().size() < fullSize) {
        groups.removeLast();
        return;
      }
    }
  }

  private void fillGroup(int index, int size, Predicate<Candidate> isAllowed) {
    List<Candidate> group = groups.get(index);
    while (group.size() < size) {
      Optional<Candidate> spare = selectSpare(index, isAllowed);
      if (spare.isEmpty()) {
        return;
      }
      group.add(spare.get());
      spares.remove(spare.get().member().nodeId());
    }
  }

  /** Takes from the domain with the most spares, which leaves distinct domains for later groups. */
  private Optional<Candidate> selectSpare(int index, Predicate<Candidate> isAllowed) {
    List<String> usedDomains = listDomains(index);
    List<Candidate> allowedSpares =
        spares.values().stream()
            .filter(spare -> isAllowed.test(spare) && !usedDomains.contains(spare.failureDomain()))
            .toList();
    Map<String, Integer> spareCounts = new HashMap<>();
    allowedSpares.forEach(spare -> spareCounts.merge(spare.failureDomain(), 1, Integer::sum));
    return allowedSpares.stream()
        .min(
            Comparator.comparing(Candidate::isLastChoice)
                .thenComparing(Candidate::isUnsuitable)
                .thenComparing(spare -> spare.lastStripeIndex() != index)
                .thenComparingInt(spare -> -spareCounts.getOrDefault(spare.failureDomain(), 0)));
  }
}
