package io.sealstore.protocol.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class EnvironmentTest {
  private final Environment environment = new ManualScheduler().createEnvironment();

  @Test
  void flushesInOrderOfStagesWhateverOrderOfRegistration() {
    List<FlushStage> stages = new ArrayList<>(List.of(FlushStage.values()));
    stages.addAll(List.of(FlushStage.values()));
    Collections.shuffle(stages, new Random(1));
    List<FlushStage> flushedStages = new ArrayList<>();
    stages.forEach(stage -> environment.addFlushHandler(stage, () -> flushedStages.add(stage)));

    environment.flush();

    assertThat(flushedStages).hasSameSizeAs(stages).isSorted();
  }
}
