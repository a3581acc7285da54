package io.sealstore.simulator.fuzz;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The seeded run of each target. {@code scripts/fuzz} runs them with coverage guidance. */
class DecoderFuzzTest {
  @ParameterizedTest
  @CsvSource({
    "MESSAGE, 20000",
    "BATCH, 10000",
    "FILTER_INPUT, 10000",
    "CHECKPOINT, 3000",
    "DATA_DIRECTORY, 300"
  })
  void acceptsOrRejectsMutatedInput(FuzzTarget target, int inputCount) {
    List<byte[]> seeds = target.createSeeds();
    var mutator = new Mutator(/* seed= */ 1);
    int acceptedCount = 0;
    for (int index = 0; index < inputCount; index++) {
      acceptedCount +=
          target.checkInput(mutator.mutateInput(seeds.get(index % seeds.size()))) ? 1 : 0;
    }

    // Otherwise the mutations would test nothing behind the first check.
    assertThat(acceptedCount).isGreaterThan(inputCount / 50);
  }
}
