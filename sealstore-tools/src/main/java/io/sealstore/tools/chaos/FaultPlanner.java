package io.sealstore.tools.chaos;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Draws rounds of overlapping faults. A round affects at most f nodes of each role, apart from a
 * full restart, and the planner uses every kind once before it repeats one as a round's first.
 */
final class FaultPlanner {
  private static final List<Role> ROLES =
      List.of(Role.LAYOUT, Role.STORAGE, Role.READER, Role.GATEWAY);
  private static final int MIN_DURATION_MILLIS = 100;
  private static final int MAX_DURATION_MILLIS = 2500;

  /** Short enough for a later fault to hit the reconfiguration that the first one causes. */
  private static final int MAX_DELAY_MILLIS = 600;

  private final Topology topology;
  private final List<FaultKind> kinds;
  private final SplittableRandom random;
  private final List<FaultKind> pendingKinds = new ArrayList<>();

  FaultPlanner(Topology topology, List<FaultKind> kinds, long seed) {
    this.topology = topology;
    this.kinds = kinds;
    this.random = new SplittableRandom(seed);
  }

  /** Returns the next round, in which {@code sequencerId} is the most likely layout node. */
  List<Fault> planRound(String sequencerId) {
    if (pendingKinds.isEmpty()) {
      pendingKinds.addAll(kinds);
      Collections.shuffle(pendingKinds, random);
    }
    FaultKind firstKind = pendingKinds.removeLast();
    List<String> candidateIds = selectCandidates(sequencerId);
    List<Fault> faults = new ArrayList<>();
    int attemptCount = random.nextInt(1, 2 * topology.tolerance() + 3);
    addFault(faults, firstKind, candidateIds);
    for (int attempt = 1; attempt < attemptCount; attempt++) {
      FaultKind kind = kinds.get(random.nextInt(kinds.size()));
      boolean isCompatible =
          firstKind == FaultKind.FULL_RESTART
              ? kind == FaultKind.WIPE || kind == FaultKind.CORRUPT
              : kind != FaultKind.FULL_RESTART;
      if (isCompatible) {
        addFault(faults, kind, candidateIds);
      }
    }
    return faults;
  }

  /** Returns whether a checkpoint runs during the next round. */
  boolean planCheckpoint() {
    return random.nextInt(3) == 0;
  }

  private List<String> selectCandidates(String sequencerId) {
    List<String> candidateIds = new ArrayList<>();
    for (Role role : ROLES) {
      List<String> nodeIds = new ArrayList<>(topology.getNodeIds(role));
      Collections.shuffle(nodeIds, random);
      if (random.nextInt(3) > 0 && nodeIds.remove(sequencerId)) {
        nodeIds.addFirst(sequencerId);
      }
      candidateIds.addAll(nodeIds.subList(0, topology.tolerance()));
    }
    Collections.shuffle(candidateIds, random);
    return candidateIds;
  }

  private void addFault(List<Fault> faults, FaultKind kind, List<String> candidateIds) {
    int delayMillis = faults.isEmpty() ? 0 : random.nextInt(MAX_DELAY_MILLIS);
    int durationMillis = random.nextInt(MIN_DURATION_MILLIS, MAX_DURATION_MILLIS);
    long seed = random.nextLong();
    if (kind == FaultKind.FULL_RESTART) {
      faults.add(new Fault(kind, "", delayMillis, durationMillis, seed));
      return;
    }
    for (String nodeId : candidateIds) {
      Topology.Node node = topology.getNode(nodeId);
      if (!kind.isDiskFault() || node.hasRole(Role.LAYOUT) || node.hasRole(Role.STORAGE)) {
        candidateIds.remove(nodeId);
        faults.add(new Fault(kind, nodeId, delayMillis, durationMillis, seed));
        return;
      }
    }
  }
}
