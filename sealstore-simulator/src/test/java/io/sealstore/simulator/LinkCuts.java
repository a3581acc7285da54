package io.sealstore.simulator;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/** Generates sets of cut links between the nodes of a topology. */
final class LinkCuts {
  /** No rule depends on the order of these nodes. Layout servers and sequencers have ranks. */
  private static final List<Role> INTERCHANGEABLE_ROLES =
      List.of(Role.STORAGE, Role.READER, Role.GATEWAY);

  /** Two nodes that both have only such a role exchange no messages. */
  private static final List<List<Role>> UNLINKED_ROLES =
      List.of(List.of(Role.GATEWAY), List.of(Role.SEQUENCER));

  /** No packet gets from {@code senderId} to {@code receiverId}. */
  record Cut(String senderId, String receiverId) implements Comparable<Cut> {
    @Override
    public int compareTo(Cut other) {
      int order = senderId.compareTo(other.senderId);
      return order != 0 ? order : receiverId.compareTo(other.receiverId);
    }

    @Override
    public String toString() {
      return senderId + ">" + receiverId;
    }
  }

  private final List<Cut> links = new ArrayList<>();
  private List<Map<String, String>> renamings = List.of(Map.of());

  LinkCuts(Topology topology) {
    List<Topology.Node> nodes = topology.nodes();
    for (int index = 0; index < nodes.size(); index++) {
      for (Topology.Node other : nodes.subList(0, index)) {
        if (!other.roles().equals(nodes.get(index).roles())
            || !UNLINKED_ROLES.contains(other.roles())) {
          links.add(new Cut(other.id(), nodes.get(index).id()));
        }
      }
    }
    for (Role role : INTERCHANGEABLE_ROLES) {
      addRenamings(
          nodes.stream()
              .filter(node -> node.roles().equals(List.of(role)))
              .map(Topology.Node::id)
              .toList());
    }
  }

  /**
   * Returns every set of 1 to {@code maxLinkCount} links, each cut in either direction or in both.
   * Of the sets that differ only in the names of interchangeable nodes, it returns one.
   */
  List<Set<Cut>> listAllSets(int maxLinkCount) {
    List<Set<Cut>> allSets = new ArrayList<>();
    List<Set<Cut>> smallerSets = List.of(Set.of());
    for (int linkCount = 1; linkCount <= maxLinkCount; linkCount++) {
      Map<String, Set<Cut>> setsByName = new LinkedHashMap<>();
      for (Set<Cut> smaller : smallerSets) {
        for (Cut link : links) {
          List<Set<Cut>> variants = listVariants(link);
          if (Collections.disjoint(smaller, variants.getLast())) {
            for (Set<Cut> variant : variants) {
              SortedSet<Cut> cuts = new TreeSet<>(smaller);
              cuts.addAll(variant);
              setsByName.putIfAbsent(findCanonicalName(cuts), cuts);
            }
          }
        }
      }
      smallerSets = List.copyOf(setsByName.values());
      allSets.addAll(smallerSets);
    }
    return allSets;
  }

  Set<Cut> drawSet(RandomGenerator random, int linkCount) {
    List<Cut> shuffledLinks = new ArrayList<>(links);
    Collections.shuffle(shuffledLinks, random);
    SortedSet<Cut> cuts = new TreeSet<>();
    for (Cut link : shuffledLinks.subList(0, linkCount)) {
      cuts.addAll(listVariants(link).get(random.nextInt(3)));
    }
    return cuts;
  }

  int getLinkCount() {
    return links.size();
  }

  private static List<Set<Cut>> listVariants(Cut link) {
    var reverse = new Cut(/* senderId= */ link.receiverId(), /* receiverId= */ link.senderId());
    return List.of(Set.of(link), Set.of(reverse), Set.of(link, reverse));
  }

  private String findCanonicalName(Set<Cut> cuts) {
    return renamings.stream()
        .map(names ->
            cuts.stream()
                .map(cut ->
                    names.getOrDefault(cut.senderId(), cut.senderId())
                        + ">"
                        + names.getOrDefault(cut.receiverId(), cut.receiverId()))
                .sorted()
                .collect(Collectors.joining(",")))
        .min(String::compareTo)
        .orElseThrow();
  }

  /** Combines the renamings so far with every permutation of {@code nodeIds}. */
  private void addRenamings(List<String> nodeIds) {
    for (String nodeId : nodeIds) {
      List<Map<String, String>> extended = new ArrayList<>();
      for (Map<String, String> names : renamings) {
        for (String newId : nodeIds) {
          if (!names.containsValue(newId)) {
            extended.add(new HashMap<>(names));
            extended.getLast().put(nodeId, newId);
          }
        }
      }
      renamings = extended;
    }
  }
}
