package io.sealstore.simulator.mutation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Keeps the patches current. {@code scripts/mutation-check} runs them. */
class MutantTest {
  private static final int RULE_COUNT = 19;

  @Test
  void appliesEveryPatch() throws IOException {
    for (Mutant mutant : Mutant.loadMutants()) {
      assertThat(mutant.applyPatch()).isNotEqualTo(Files.readString(mutant.file()));
    }
  }

  @Test
  void coversEveryRule() throws IOException {
    assertThat(Mutant.loadMutants().stream().map(Mutant::rule))
        .containsAll(IntStream.rangeClosed(1, RULE_COUNT).boxed().toList());
  }
}
