package io.sealstore.tools.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.tools.local.LocalTopology;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FaultPlannerTest {
  private static final List<FaultKind> KINDS = List.of(FaultKind.values());

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void reachesButNeverExceedsTolerance(int tolerance) {
    Topology topology = createTopology(tolerance);
    List<List<Fault>> rounds = planRounds(topology, 1, 500);

    for (Role role : List.of(Role.LAYOUT, Role.STORAGE, Role.READER, Role.GATEWAY)) {
      List<String> nodeIds = topology.getNodeIds(role);
      assertThat(
              rounds.stream()
                  .mapToLong(
                      round -> round.stream().map(Fault::nodeId).filter(nodeIds::contains).count())
                  .max())
          .hasValue(tolerance);
    }
  }

  @Test
  void usesEveryKindAndRepeatsWithSeed() {
    List<List<Fault>> rounds = planRounds(createTopology(1), 7, KINDS.size());

    assertThat(rounds.stream().map(round -> round.getFirst().kind()))
        .containsExactlyInAnyOrderElementsOf(KINDS);
    assertThat(planRounds(createTopology(1), 7, KINDS.size())).isEqualTo(rounds);
    assertThat(planRounds(createTopology(1), 8, KINDS.size())).isNotEqualTo(rounds);
  }

  private static Topology createTopology(int tolerance) {
    return LocalTopology.createDefault(tolerance).createConfig("test").toTopology();
  }

  private static List<List<Fault>> planRounds(Topology topology, long seed, int count) {
    var planner = new FaultPlanner(topology, KINDS, seed);
    return Stream.generate(() -> planner.planRound("layout-1")).limit(count).toList();
  }
}
