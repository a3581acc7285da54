package io.sealstore.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.sealstore.client.AsyncSealstoreClient;
import io.sealstore.client.internal.ClientCore;
import io.sealstore.client.internal.connection.ClientHost;
import io.sealstore.protocol.log.GatewayWeight;
import io.sealstore.protocol.message.ClientMessage.Pong;
import io.sealstore.protocol.runtime.Peer;
import io.sealstore.simulator.runtime.Host;
import io.sealstore.simulator.runtime.Property;
import io.sealstore.simulator.runtime.SimulatedNetwork;
import io.sealstore.simulator.runtime.SimulatedProcess;
import io.sealstore.simulator.runtime.Simulation;
import io.sealstore.simulator.runtime.Transmission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A process on a host of its own that runs the production client. */
public final class SimulatedClient {
  /** So small that the ranges of a workload take several pages. */
  private static final int DELETION_PAGE_SIZE = 2;

  private static final long LATE_CONNECTION_NANOS = MILLISECONDS.toNanos(50);

  private final String id;
  private final SimulatedProcess process;
  private final ClientCore core;
  private final AsyncSealstoreClient api;

  SimulatedClient(Simulation simulation, Host host, List<String> gatewayIds, int gatewayIndex) {
    host.markAsClient();
    boolean hasTwoClusters = gatewayIds.getLast().startsWith(SimulatedNetwork.PEER_PREFIX);
    Map<Peer, String> gatewayIdsByPeer = new HashMap<>();
    this.id = host.getId();
    this.process =
        host.startProcess(failure ->
            simulation.reportFailure(
                Property.NO_EXCEPTION.createViolation("client=" + host.getId(), failure)));
    var clientHost =
        new ClientHost() {
          @Override
          public Peer createPeer(String gatewayId) {
            Peer peer = process.createPeer(gatewayId);
            gatewayIdsByPeer.put(peer, gatewayId);
            return peer;
          }

          @Override
          public Pong translatePong(Peer sender, Pong pong) {
            if (!hasTwoClusters) {
              return pong;
            }
            String gatewayId = Objects.requireNonNull(gatewayIdsByPeer.get(sender));
            int weight =
                GatewayWeight.findPrimaryWeight(
                    pong.weights(), gatewayId.replace(SimulatedNetwork.PEER_PREFIX, ""));
            return new Pong(
                pong.requestId(),
                List.of(new GatewayWeight(gatewayId, weight)),
                pong.isCongested());
          }

          @Override
          public boolean isSameCluster(String gatewayId, String otherGatewayId) {
            return gatewayId.startsWith(SimulatedNetwork.PEER_PREFIX)
                == otherGatewayId.startsWith(SimulatedNetwork.PEER_PREFIX);
          }

          @Override
          public void dispatchTask(Runnable task) {
            process.runEvent(task);
          }
        };
    this.core = new ClientCore(process.getEnvironment(), clientHost, gatewayIds);
    this.api = createConnection(gatewayIndex);
  }

  /** Returns a further client of this process, with a connection of its own. */
  public AsyncSealstoreClient createConnection(int gatewayIndex) {
    return core.createClient(core.createChannel(gatewayIndex, null), DELETION_PAGE_SIZE);
  }

  public String getId() {
    return id;
  }

  public SimulatedProcess getProcess() {
    return process;
  }

  /** Like a proxy, this uses a connection of which the client knows nothing. */
  public void sendLateCopy(Transmission copy) {
    process.runEvent(() -> {
      Peer gateway = process.createPeer(copy.receiverId());
      gateway.send(copy.message());
      process.getEnvironment().schedule(LATE_CONNECTION_NANOS, gateway::disconnect);
    });
  }

  /** Returns the client, whose futures complete while the simulation runs. */
  public AsyncSealstoreClient getApi() {
    return api;
  }
}
