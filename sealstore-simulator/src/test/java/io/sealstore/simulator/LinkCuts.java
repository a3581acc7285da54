package io.sealstore.simulator;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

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
  private final List<String> nodeIds;

  /** Each maps the index of a node to that of its new name. */
  private List<int[]> renamings;

  LinkCuts(Topology topology) {
    List<Topology.Node> nodes = topology.nodes();
    nodeIds = nodes.stream().map(Topology.Node::id).toList();
    renamings = List.of(IntStream.range(0, nodes.size()).toArray());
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
          IntStream.range(0, nodes.size())
              .filter(index -> nodes.get(index).roles().equals(List.of(role)))
              .toArray());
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
      Map<Long, Set<Cut>> setsByCode = new LinkedHashMap<>();
      for (Set<Cut> smaller : smallerSets) {
        for (Cut link : links) {
          List<Set<Cut>> variants = listVariants(link);
          if (Collections.disjoint(smaller, variants.getLast())) {
            for (Set<Cut> variant : variants) {
              SortedSet<Cut> cuts = new TreeSet<>(smaller);
              cuts.addAll(variant);
              setsByCode.putIfAbsent(findCanonicalCode(cuts), cuts);
            }
          }
        }
      }
      smallerSets = List.copyOf(setsByCode.values());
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

  /** Returns the lowest number, over all renamings, that has the sorted cuts as its digits. */
  private long findCanonicalCode(Set<Cut> cuts) {
    int[] senders = cuts.stream().mapToInt(cut -> nodeIds.indexOf(cut.senderId())).toArray();
    int[] receivers = cuts.stream().mapToInt(cut -> nodeIds.indexOf(cut.receiverId())).toArray();
    int[] digits = new int[cuts.size()];
    long lowestCode = Long.MAX_VALUE;
    for (int[] renaming : renamings) {
      Arrays.setAll(
          digits, index -> renaming[senders[index]] * nodeIds.size() + renaming[receivers[index]]);
      Arrays.sort(digits);
      long code = 0;
      for (int digit : digits) {
        // No node is cut from itself, so no digit is 0.
        code = Math.addExact(Math.multiplyExact(code, nodeIds.size() * nodeIds.size()), digit);
      }
      lowestCode = Math.min(lowestCode, code);
    }
    return lowestCode;
  }

  /** Combines the renamings so far with every permutation of {@code nodeIndexes}. */
  private void addRenamings(int[] nodeIndexes) {
    for (int last = 1; last < nodeIndexes.length; last++) {
      List<int[]> extended = new ArrayList<>();
      for (int[] renaming : renamings) {
        for (int other = 0; other <= last; other++) {
          int[] swapped = renaming.clone();
          swapped[nodeIndexes[last]] = renaming[nodeIndexes[other]];
          swapped[nodeIndexes[other]] = renaming[nodeIndexes[last]];
          extended.add(swapped);
        }
      }
      renamings = extended;
    }
  }
}
