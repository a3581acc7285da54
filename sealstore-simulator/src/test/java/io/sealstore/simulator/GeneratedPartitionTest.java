package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.simulator.PartitionCheck.Deployment;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A subset of the sets of cut links that scripts/partition-check runs. */
class GeneratedPartitionTest {
  @Test
  void commitsDespiteAnySingleLink() {
    assertNoViolation(PartitionCheck.listExhaustiveChecks(Deployment.SEPARATE, 1), 1);
  }

  @Test
  void commitsOrNamesLinksBetweenSharedNodes() {
    assertNoViolation(PartitionCheck.listExhaustiveChecks(Deployment.SHARED, 6), 41);
  }

  @Test
  void commitsOrNamesLinksForRandomSets() {
    assertNoViolation(PartitionCheck.drawChecks(Deployment.SEPARATE, 100), 1);
  }

  /** The first leaves no working gateway. In the second, one reaches only the readers. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "sequencer-0>gateway-0 sequencer-0>gateway-1 gateway-2>reader-0 gateway-2>reader-1",
        "gateway-0>sequencer-0 gateway-0>storage-0 gateway-0>storage-1 gateway-0>storage-2"
            + " gateway-0>layout-0 gateway-0>layout-1 gateway-0>layout-2"
            + " gateway-0>gateway-1 gateway-0>gateway-2"
      })
  void commitsDespiteKnownSet(String cuts) {
    for (int seed = 0; seed < 4; seed++) {
      PartitionCheck.Result result =
          PartitionCheck.parseCheck("SEPARATE " + seed + " " + cuts).runCheck();

      assertThat(result.hasPlacement()).isTrue();
      assertThat(result.violation()).isEmpty();
    }
  }

  @Test
  void commitsAfterSequencerIsCutOffTogetherWithGateway() {
    String cuts = " node-0>node-1 node-2>node-0 node-3>node-0 node-3>node-1";
    assertNoViolation(
        IntStream.range(0, 20)
            .mapToObj(seed -> PartitionCheck.parseCheck("SHARED " + seed + cuts))
            .toList(),
        1);
  }

  @Test
  void commitsDespiteRandomSet206() {
    assertNoViolationWithAnySeed(
        "gateway-1>layout-1 gateway-1>reader-1 gateway-1>sequencer-0 gateway-2>reader-1"
            + " layout-0>reader-0 layout-0>sequencer-0 layout-1>gateway-1 layout-2>reader-1"
            + " layout-2>storage-2 reader-0>reader-1 reader-0>sequencer-1 reader-1>sequencer-0"
            + " sequencer-0>reader-1 sequencer-1>storage-2 storage-1>gateway-0 storage-2>layout-1"
            + " storage-2>reader-0 storage-2>sequencer-1");
  }

  @Test
  void commitsDespiteRandomSet3470() {
    assertNoViolationWithAnySeed(
        "gateway-0>reader-0 layout-0>storage-0 layout-2>gateway-1 reader-1>gateway-2"
            + " sequencer-0>layout-1 sequencer-0>layout-2 sequencer-1>storage-1"
            + " storage-0>gateway-1 storage-1>sequencer-1");
  }

  @Test
  void commitsDespiteRandomSet3905() {
    assertNoViolationWithAnySeed(
        "gateway-1>sequencer-1 gateway-2>storage-1 layout-1>reader-1 layout-1>sequencer-0"
            + " layout-2>reader-1 layout-2>storage-2 sequencer-0>layout-1 sequencer-0>storage-0"
            + " sequencer-0>storage-2 sequencer-1>gateway-2 storage-0>sequencer-0"
            + " storage-1>sequencer-0");
  }

  @Test
  void commitsDespiteRandomSet498() {
    assertNoViolationWithAnySeed(
        "gateway-0>layout-1 gateway-0>storage-1 gateway-1>layout-0 gateway-2>storage-0"
            + " gateway-2>storage-1 layout-0>gateway-1 layout-0>sequencer-1 layout-1>gateway-0"
            + " layout-2>gateway-0 reader-0>layout-0 reader-0>layout-1 reader-0>layout-2"
            + " reader-0>sequencer-0 reader-0>storage-1 reader-1>sequencer-0 sequencer-0>layout-2"
            + " sequencer-0>reader-0 sequencer-0>reader-1 sequencer-0>storage-1 sequencer-1>layout-0"
            + " sequencer-1>storage-0 storage-0>reader-1 storage-0>sequencer-1 storage-1>gateway-2"
            + " storage-1>reader-0 storage-1>sequencer-0 storage-2>reader-0");
  }

  /** A set that exceeds the limit does so with only some seeds. */
  private static void assertNoViolationWithAnySeed(String cuts) {
    for (int seed = 0; seed < 40; seed++) {
      assertNoViolation(List.of(PartitionCheck.parseCheck("SEPARATE " + seed + " " + cuts)), 1);
    }
  }

  private static void assertNoViolation(List<PartitionCheck> checks, int stride) {
    assertThat(
            IntStream.range(0, checks.size())
                .filter(index -> index % stride == 0)
                .mapToObj(index -> checks.get(index).runCheck().violation())
                .flatMap(Optional::stream))
        .isEmpty();
  }
}
