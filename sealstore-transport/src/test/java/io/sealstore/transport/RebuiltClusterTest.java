package io.sealstore.transport;

import static io.sealstore.transport.ClusterAddresses.UNKNOWN_CLUSTER_ID;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.netty.channel.EventLoopGroup;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A client has only the addresses of a pair, and has followed a failover from east to west. */
class RebuiltClusterTest {
  private final EventLoopGroup eventLoops = EventLoops.createGroup("test", 1);
  private final NetworkHost client =
      new NetworkHost(
          eventLoops.next(),
          "client",
          new ClusterAddresses(
              UNKNOWN_CLUSTER_ID,
              Map.of(),
              /* credentials= */ null,
              /* delegator= */ null,
              /* secondClusterId= */ UNKNOWN_CLUSTER_ID));

  @BeforeEach
  void connectToBothClusters() throws HandshakeException {
    client.acceptPreamble("east", "gateway-1");
    client.acceptPreamble("west", "gateway-1");
  }

  @AfterEach
  void stopEventLoop() {
    EventLoops.shutDownGroup(eventLoops).awaitUninterruptibly();
  }

  @Test
  void acceptsRebuiltClusterWithFormerId() {
    assertThatCode(() -> client.acceptPreamble("east", "gateway-1")).doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail(
      value = "standby-client-refuses-rebuilt-cluster",
      withExceptions = HandshakeException.class)
  void acceptsRebuiltClusterWithNewId() throws HandshakeException {
    client.acceptPreamble("rebuilt-east", "gateway-1");
  }
}
