package io.sealstore.simulator.conformance;

import io.sealstore.protocol.log.Member;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Numbers the nodes and incarnations of one model. A restart becomes a step when the new
 * incarnation first acts, because until then it is indistinguishable from a silent old one.
 */
final class ModelNodes {
  /** The models hold sets of nodes and of incarnations in one byte. */
  static final int MAX_COUNT = Byte.SIZE;

  /** What has happened to a node since it last acted. */
  enum Change {
    NONE,
    RESTART,
    OTHER_DISK
  }

  private final List<String> nodeIds = new ArrayList<>();
  private final Map<String, List<Member>> incarnations = new HashMap<>();
  private final Map<String, Integer> diskNumbers = new HashMap<>();

  /** Other nodes are spares, and get the next numbers. */
  ModelNodes(List<Member> firstMembers) {
    for (Member member : firstMembers) {
      nodeIds.add(member.nodeId());
      incarnations.put(member.nodeId(), new ArrayList<>(List.of(member)));
    }
  }

  int getCount() {
    return nodeIds.size();
  }

  int getNumber(String nodeId) {
    if (!nodeIds.contains(nodeId)) {
      nodeIds.add(nodeId);
    }
    return nodeIds.indexOf(nodeId);
  }

  int getSet(List<Member> members) {
    return members.stream().mapToInt(member -> 1 << getNumber(member.nodeId())).sum();
  }

  /** Returns -1 for an incarnation that has never acted. */
  int getIncarnation(Member member) {
    return incarnations.getOrDefault(member.nodeId(), List.of()).indexOf(member);
  }

  /** Returns whether a later incarnation of {@code member} has acted. */
  boolean isSuperseded(Member member) {
    int incarnation = getIncarnation(member);
    return incarnation >= 0 && incarnation < incarnations.get(member.nodeId()).size() - 1;
  }

  Change observeActor(Event event) {
    List<Member> known = incarnations.computeIfAbsent(event.getNodeId(), _ -> new ArrayList<>());
    if (known.contains(event.actor())) {
      return Change.NONE;
    }
    if (known.size() == MAX_COUNT) {
      throw new OutsideModelException("nodeId=" + event.getNodeId() + " has too many incarnations");
    }
    known.add(event.actor());
    int oldDiskNumber = diskNumbers.getOrDefault(event.getNodeId(), 0);
    diskNumbers.put(event.getNodeId(), event.diskNumber());
    if (known.size() == 1) {
      return Change.NONE;
    }
    return event.diskNumber() == oldDiskNumber ? Change.RESTART : Change.OTHER_DISK;
  }
}
