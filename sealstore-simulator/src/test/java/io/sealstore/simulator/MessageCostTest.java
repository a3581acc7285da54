package io.sealstore.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.message.LayoutMessage.Echo;
import io.sealstore.simulator.runtime.SimulatedNetwork;
import io.sealstore.simulator.runtime.SimulatedProcess;
import io.sealstore.simulator.runtime.Simulation;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MessageCostTest {
  @Test
  void delaysBurstByCostOfEachMessageAndKeepsItsOrder() {
    var simulation = new Simulation(1);
    var network = new SimulatedNetwork(simulation, /* latencyNanos= */ 1000);
    network.setMessageCost(Duration.ofMillis(1));
    SimulatedProcess sender = network.addHost("a").startProcess(simulation::reportFailure);
    SimulatedProcess receiver = network.addHost("b").startProcess(simulation::reportFailure);
    List<Long> requestIds = new ArrayList<>();
    receiver
        .getEnvironment()
        .addMessageHandler(Echo.class, (_, echo) -> requestIds.add(echo.requestId()));

    sender.runEvent(
        () -> LongStream.range(0, 100).forEach(id -> sender.getPeer("b").send(new Echo(id))));
    var _ = simulation.runUntil(() -> false, Duration.ofMillis(50).toNanos());

    assertThat(requestIds).isEqualTo(LongStream.range(0, 50).boxed().toList());
  }
}
