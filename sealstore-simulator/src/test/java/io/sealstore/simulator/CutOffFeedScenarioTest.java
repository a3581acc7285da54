package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Position;
import io.sealstore.client.ChangePage;
import io.sealstore.client.TransactionOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/**
 * A subscriber has only one gateway, as the HTTP service has. That gateway is cut off, so its pages
 * must fail, or the stream's client never moves to another.
 */
class CutOffFeedScenarioTest {
  private static final TransactionOptions OPTIONS = TransactionOptions.DEFAULT;

  @AutoClose
  private final SimulatedCluster cluster =
      SimulatedCluster.startCluster(1, ClusterSpec.of(1, 1, 1, 0));

  private final SimulatedClient subscriber = cluster.connectClient();
  private final ScenarioClient writer = new ScenarioClient(cluster);

  @Test
  void returnsNoEmptyPageAtGatewayThatIsCutOffAlone() {
    assertThat(readPagesAfterCut(subscriber.getId(), "gateway-0")).isEmpty();
  }

  @Test
  void returnsNoEmptyPageAtGatewayThatIsCutOffWithReader() {
    assertThat(readPagesAfterCut(subscriber.getId(), "gateway-0", "reader-0")).isEmpty();
  }

  /** Returns the pages that succeed long after the cut, none of which can have the last commit. */
  private List<ChangePage> readPagesAfterCut(String... hostIds) {
    writer.commitRecord(0, 1);
    Position after = cluster.waitForResult(subscriber.getApi().fetchLatestPosition(OPTIONS));
    cluster.runFor(Duration.ofSeconds(1));
    var _ = cluster.getNetwork().isolateHosts(List.of(hostIds));
    cluster.runFor(Duration.ofSeconds(5));
    writer.commitRecord(1, 1);
    cluster.runFor(Duration.ofSeconds(15));
    List<ChangePage> pages = new ArrayList<>();
    for (int count = 0; count < 10; count++) {
      var _ =
          subscriber
              .getApi()
              .readChanges(
                  OPTIONS, after, new Position(Long.MAX_VALUE), Set.of(ScenarioClient.TABLE))
              .thenAccept(pages::add);
      cluster.runFor(Duration.ofSeconds(2));
    }
    return pages;
  }
}
