package io.sealstore.tools.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.checker.history.Operation;
import io.sealstore.checker.history.Operation.OperationType;
import io.sealstore.checker.history.Operation.Status;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TimelinePlotTest {
  /** An interval is 100 ms long, so only the last commit has no neighbor. */
  @Test
  void drawsCircleForCommitBetweenTwoGaps() {
    List<Operation> history = Stream.of(50, 150, 550).map(TimelinePlotTest::createCommit).toList();

    String plot = TimelinePlot.formatPlot(new Timeline(history, 1_000_000_000), List.of());

    assertThat(plot)
        .containsOnlyOnce("<circle class='p99'")
        .containsOnlyOnce("<circle class='median'");
  }

  private static Operation createCommit(int completeMillis) {
    return new Operation(
        completeMillis,
        0,
        OperationType.APPEND,
        Status.COMMITTED,
        0,
        completeMillis * 1_000_000L,
        1,
        List.of(),
        new int[0],
        0,
        null,
        List.of());
  }
}
