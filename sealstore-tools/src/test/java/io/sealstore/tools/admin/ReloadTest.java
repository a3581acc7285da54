package io.sealstore.tools.admin;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.sealstore.client.config.Address;
import io.sealstore.client.config.ClusterConfig;
import io.sealstore.client.config.NodeConfig;
import io.sealstore.log.NodeHealth;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.log.ClusterStatus;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.Group;
import io.sealstore.protocol.log.Health;
import io.sealstore.protocol.log.Layout;
import io.sealstore.protocol.log.Member;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which omissions of nodes a reload refuses. The file has only the node {@code kept}. */
class ReloadTest {
  private static final long EPOCH = 2;
  private static final Member KEPT = new Member("kept", 1);
  private static final Member OMITTED = new Member("omitted", 1);
  private static final ClusterConfig CONFIG =
      new ClusterConfig(
          "test",
          0,
          1,
          1,
          null,
          List.of(
              new NodeConfig(
                  "kept",
                  new Address("a", 7400),
                  List.of(Role.values()),
                  "data",
                  null,
                  null,
                  null)));

  /** A silence of -1 is that of a layout server that has restarted since the node stopped. */
  @ParameterizedTest
  @CsvSource({"true, 0", "false, 5000", "false, -1"})
  void omitsFormerReplicaOnlyAfterRepair(boolean isUp, long silenceMillis) {
    Health health = silenceMillis < 0 ? Health.UNKNOWN : createStorageHealth(0);
    var former = new NodeStatus(OMITTED, isUp, true, silenceMillis, EPOCH, health);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> checkChange(KEPT, List.of(createKeptStatus(0), former)))
        .withMessageContaining("still needs node=omitted");
    assertThatNoException()
        .isThrownBy(() -> checkChange(KEPT, List.of(createKeptStatus(EPOCH), former)));
  }

  @Test
  void refusesOmissionOfMemberThatLayoutServerHasNotConfigured() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> checkChange(OMITTED, List.of(createKeptStatus(0))))
        .withMessageContaining("still needs node=omitted");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesOmissionOfStorageNodeThatHasNotOpenedItsDisk(boolean isUp) {
    Health health = new NodeHealth().createSnapshot();
    var storage = new NodeStatus(OMITTED, isUp, true, 0, EPOCH, health, /* hasStorageRole= */ true);
    var gateway =
        new NodeStatus(OMITTED, isUp, true, 0, EPOCH, health, /* hasStorageRole= */ false);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> checkChange(KEPT, List.of(createKeptStatus(0), storage)))
        .withMessageContaining("keep its disk");
    assertThatNoException()
        .isThrownBy(() -> checkChange(KEPT, List.of(createKeptStatus(0), gateway)));
  }

  private static void checkChange(Member replica, List<NodeStatus> nodes) {
    var layout =
        new Layout(
            EPOCH,
            0,
            1,
            1,
            KEPT,
            new Group(List.of(KEPT)),
            List.of(new Group(List.of(replica))),
            List.of());
    Reload.checkChange(
        CONFIG,
        new ClusterStatus(
            layout, true, false, 1, 1, nodes, List.of(), List.of(), List.of(), List.of()));
  }

  private static NodeStatus createKeptStatus(long repairedEpoch) {
    return new NodeStatus(KEPT, true, true, 0, EPOCH, createStorageHealth(repairedEpoch));
  }

  private static Health createStorageHealth(long repairedEpoch) {
    var health = new NodeHealth();
    health.isStorageReady = true;
    health.repairedEpoch = repairedEpoch;
    return health.createSnapshot();
  }
}
