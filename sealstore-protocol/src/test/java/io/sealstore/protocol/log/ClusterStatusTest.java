package io.sealstore.protocol.log;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterStatusTest {
  private static final long FORMER_LOG_ID = 1;
  private static final long LOG_ID = 2;
  private static final ClusterStatus FORMER =
      createStatus(FORMER_LOG_ID, 9, /* isAvailable= */ false);

  @Test
  void selectsHighestEpochOfAvailableLog() {
    ClusterStatus newest = createStatus(LOG_ID, 3, /* isAvailable= */ false);

    assertThat(
            ClusterStatus.selectNewest(
                Stream.of(
                    FORMER,
                    FORMER,
                    FORMER,
                    createStatus(LOG_ID, 2, /* isAvailable= */ true),
                    newest)))
        .contains(newest);
  }

  @Test
  void selectsLogOfMostBootstrappedServersDuringOutage() {
    ClusterStatus current = createStatus(LOG_ID, 2, /* isAvailable= */ false);
    ClusterStatus empty = createStatus(LogIds.NONE, 0, /* isAvailable= */ false);

    assertThat(ClusterStatus.selectNewest(Stream.of(empty, empty, empty, FORMER, current, current)))
        .contains(current);
  }

  private static ClusterStatus createStatus(long logId, long epoch, boolean isAvailable) {
    var layout =
        new Layout(
            epoch,
            1,
            1,
            1,
            Layout.NONE.sequencer(),
            new Group(List.of()),
            List.of(),
            List.of(),
            logId);
    return new ClusterStatus(
        layout, isAvailable, false, 1, 1, List.of(), List.of(), List.of(), List.of(), List.of());
  }
}
