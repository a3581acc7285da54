package io.sealstore.log.layout.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.Fixtures;
import io.sealstore.log.layout.cluster.NodeState;
import io.sealstore.log.layout.placement.Candidate.Defect;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Member;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The second character of a node's id is its failure domain. */
class PlacementTest {
  @Test
  void keepsMembersAndPromotesSpareFromUnusedDomain() {
    assertThat(
            placeGroups(
                List.of(Fixtures.createGroup("a1", "b2", "c3")),
                1,
                1,
                createCandidates("d1", "e3", "b2", "a1")))
        .containsExactly("a1 b2 e3");
  }

  @Test
  void startsToSeparateMembersOfOneDomainWithoutSpare() {
    List<Group> groups =
        List.of(Fixtures.createGroup("a1", "b1", "c2"), Fixtures.createGroup("d2", "e3", "f3"));

    assertThat(placeGroups(groups, 2, 1, createCandidates("a1", "b1", "c2", "d2", "e3", "f3")))
        .containsExactly("e3 b1 c2", "d2 a1 f3");
  }

  @Test
  void shrinksInsteadOfSharingDomain() {
    assertThat(
            placeGroups(
                List.of(Fixtures.createGroup("a1", "b2", "c3")),
                1,
                1,
                createCandidates("a1", "b2", "d1")))
        .containsExactly("a1 b2");
  }

  @Test
  void failsBelowQuorumSize() {
    assertThat(
            Placement.placeGroups(
                List.of(Fixtures.createGroup("a1", "b2", "c3", "d4", "e5")),
                1,
                2,
                createCandidates("a1", "b2")))
        .isEmpty();
  }

  @Test
  void givesScarceSpareToGroupThatNeedsIt() {
    List<Group> groups =
        List.of(Fixtures.createGroup("a1", "b2"), Fixtures.createGroup("c1", "d2"));

    assertThat(placeGroups(groups, 2, 1, createCandidates("a1", "b2", "c1", "e3")))
        .containsExactly("a1 b2", "c1 e3");
  }

  @Test
  void returnsNodeToItsLastStripe() {
    List<Candidate> candidates = createCandidates("a1", "b2", "c1", "d2");
    candidates.add(
        new Candidate(Fixtures.createMember("e3"), "3", true, Defect.NONE, false, true, 1));
    List<Group> groups =
        List.of(Fixtures.createGroup("a1", "b2"), Fixtures.createGroup("c1", "d2"));

    assertThat(placeGroups(groups, 2, 1, candidates)).containsExactly("a1 b2", "c1 d2 e3");
  }

  @ParameterizedTest
  @CsvSource({
    "DRAINED,NONE,SLOW,d4",
    "DRAINED,SLOW,SLOW,a1",
    "DRAINED,NONE,FULL,a1",
    "SLOW,NONE,SLOW,a1"
  })
  void usesSlowSpareOnlyForDrainedMemberBesideFastQuorum(
      Defect memberDefect, Defect otherDefect, Defect spareDefect, String expectedId) {
    List<Candidate> candidates =
        List.of(
            createCandidate("a1", memberDefect),
            createCandidate("b2", otherDefect),
            createCandidate("c3", Defect.NONE),
            createCandidate("d4", spareDefect));

    assertThat(placeGroups(List.of(Fixtures.createGroup("a1", "b2", "c3")), 1, 1, candidates))
        .containsExactly(expectedId + " b2 c3");
  }

  @Test
  void usesAvoidedNodeOnlyToReachQuorumSize() {
    List<Candidate> candidates = createCandidates("a1");
    candidates.add(createAvoidedCandidate("b2"));
    candidates.add(createAvoidedCandidate("c3"));

    assertThat(placeGroups(List.of(Fixtures.createGroup("a1", "b2", "c3")), 1, 1, candidates))
        .containsExactly("a1 b2");
  }

  @Test
  void addsOnlyFullGroupsAndLeavesDistinctDomainsForEach() {
    List<Candidate> candidates = createCandidates("a1", "b2", "c3", "d4", "e4", "f5", "g1", "h2");

    assertThat(placeGroups(List.of(), 3, 1, candidates)).containsExactly("a1 b2 d4", "c3 e4 f5");
  }

  @Test
  void rotatesAwayFromAvoidedSequencer() {
    Member current = Fixtures.createMember("a1");
    Candidate preferred = createCandidates("c3").getFirst();

    assertThat(Placement.placeSequencer(current, createCandidates("a1", "b2"))).contains(current);
    assertThat(
            Placement.placeSequencer(
                current,
                List.of(createAvoidedCandidate("a1"), createAvoidedCandidate("b2"), preferred)))
        .contains(preferred.member());
    assertThat(
            Placement.placeSequencer(
                current, List.of(createAvoidedCandidate("a1"), createAvoidedCandidate("b2"))))
        .contains(Fixtures.createMember("b2"));
  }

  private static List<String> placeGroups(
      List<Group> groups, int groupCount, int tolerance, List<Candidate> candidates) {
    return Placement.placeGroups(groups, groupCount, tolerance, candidates).orElseThrow().stream()
        .map(group -> String.join(" ", group.getNodeIds()))
        .toList();
  }

  private static List<Candidate> createCandidates(String... nodeIds) {
    List<Candidate> candidates = new ArrayList<>();
    for (String nodeId : nodeIds) {
      candidates.add(createCandidate(nodeId, Defect.NONE));
    }
    return candidates;
  }

  private static Candidate createCandidate(String nodeId, Defect defect) {
    return new Candidate(
        Fixtures.createMember(nodeId),
        nodeId.substring(1),
        true,
        defect,
        false,
        true,
        NodeState.NO_STRIPE);
  }

  private static Candidate createAvoidedCandidate(String nodeId) {
    return new Candidate(
        Fixtures.createMember(nodeId),
        nodeId.substring(1),
        false,
        Defect.NONE,
        false,
        true,
        NodeState.NO_STRIPE);
  }
}
