package io.sealstore.log;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.Role;
import io.sealstore.protocol.Topology;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchSlotsTest {

  @ParameterizedTest
  @CsvSource({"6, 5000, 0", "48, 200, 200", "48, 8000, 8000", "48, 80000, 14400"})
  void followsRoundTripUpToLimitOfGatewayCount(
      int gatewayCount, long roundTripMicros, long expectedMicros) {
    BatchSlots slots = createSlots(gatewayCount, roundTripMicros);

    assertThat(NANOSECONDS.toMicros(slots.enterSlot(0)))
        .isBetween(expectedMicros - 1, expectedMicros);
  }

  @Test
  void givesAllCallersWithinSlotTheSameEnd() {
    BatchSlots slots = createSlots(48, 8000);
    long endNanos = slots.enterSlot(0);
    slots.recordRoundTrip(0);

    assertThat(slots.enterSlot(endNanos - 1)).isEqualTo(endNanos);
    assertThat(slots.enterSlot(endNanos)).isGreaterThan(endNanos).isLessThan(2 * endNanos);
  }

  private static BatchSlots createSlots(int gatewayCount, long roundTripMicros) {
    List<Topology.Node> nodes =
        IntStream.range(0, gatewayCount)
            .mapToObj(index -> new Topology.Node("g" + index, List.of(Role.GATEWAY), "host", 0))
            .toList();
    var node = new TestNode(new TestNetwork(), "g0");
    var slots =
        new BatchSlots(
            NodeContext.create(node.context.environment(), new Topology("test", 1, 1, 1, nodes)));
    for (int count = 0; count < 1000; count++) {
      slots.recordRoundTrip(MICROSECONDS.toNanos(roundTripMicros));
    }
    return slots;
  }
}
