package io.sealstore.log.layout.status;

import static io.sealstore.log.Fixtures.createGroup;
import static io.sealstore.log.Fixtures.createMember;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.log.NodeHealth;
import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import io.sealstore.protocol.log.ClusterStatus.NodeStatus;
import io.sealstore.protocol.log.Layout;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ClockReportTest {
  private static final List<String> NODE_IDS = List.of("a", "b", "c");
  private static final long NOW_MILLIS = 1_000_000;
  private static final long AHEAD_MILLIS = NOW_MILLIS + 60_000;

  @Test
  void omitsClocksWithinThreeSeconds() {
    assertThat(
            createReport(1, NOW_MILLIS, NOW_MILLIS + 3000, NOW_MILLIS, NOW_MILLIS).listProblems())
        .isEmpty();
  }

  /** One cut link of a gateway lets such a clock delay expiry. */
  @Test
  void namesOutvotedClock() {
    for (ClockReport report :
        List.of(
            createReport(1, NOW_MILLIS, NOW_MILLIS, AHEAD_MILLIS, NOW_MILLIS),
            createReport(0, NOW_MILLIS, NOW_MILLIS, AHEAD_MILLIS, NOW_MILLIS))) {
      assertThat(report.getUncertaintyMillis()).isEqualTo(60_000);
      assertThat(report.listProblems())
          .singleElement()
          .asString()
          .contains("b=1970-01-01T00:17:40Z", "seconds=60");
    }
  }

  @Test
  void namesClocksThatDelayExpiry() {
    for (ClockReport report :
        List.of(
            createReport(1, NOW_MILLIS, AHEAD_MILLIS, NOW_MILLIS),
            createReport(0, NOW_MILLIS, AHEAD_MILLIS, NOW_MILLIS, NOW_MILLIS))) {
      assertThat(report.listProblems())
          .singleElement()
          .asString()
          .contains("a=1970-01-01T00:17:40Z", "seconds=60");
    }
  }

  @Test
  void namesRemedyIfLogTimeIsAhead() {
    assertThat(createReport(1, AHEAD_MILLIS, NOW_MILLIS, NOW_MILLIS).listProblems())
        .singleElement()
        .asString()
        .contains("seconds=60", "sealstore reset-time");
  }

  /** The nodes beyond {@code clocksMillis} are down. */
  private static ClockReport createReport(int tolerance, long logTimeMillis, long... clocksMillis) {
    List<NodeStatus> nodes = new ArrayList<>();
    for (long clockMillis : clocksMillis) {
      var health = new NodeHealth();
      health.wallClockMillis = clockMillis;
      health.logTimeMillis = logTimeMillis;
      health.isReaderServing = true;
      nodes.add(
          new NodeStatus(
              createMember(NODE_IDS.get(nodes.size())), true, true, 0, 1, health.createSnapshot()));
    }
    var topology =
        new Topology(
            "test",
            tolerance,
            1,
            1,
            NODE_IDS.stream()
                .map(id -> new Topology.Node(id, List.of(Role.values()), id, 0))
                .toList());
    var stripe = tolerance == 0 ? createGroup("a") : createGroup("a", "b", "c");
    var layout =
        new Layout(1, tolerance, 1, 1, createMember("a"), stripe, List.of(stripe), List.of());
    return new ClockReport(topology, layout, nodes);
  }
}
