package io.sealstore.transport;

import static io.sealstore.transport.HostFixture.ANY_PORT;
import static io.sealstore.transport.HostFixture.SERVER_ID;
import static io.sealstore.transport.HostFixture.createWrite;
import static io.sealstore.transport.HostFixture.takeNext;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.sealstore.transport.HostFixture.RecordingHost;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** A socket filter drops the packets, which needs neither root nor a network namespace. */
@EnabledOnOs(OS.LINUX)
class PacketLossTest {
  private static final int SOL_SOCKET = 1;
  private static final int SO_ATTACH_FILTER = 26;
  private static final int BPF_RET = 6;

  @AutoClose private final HostFixture fixture = new HostFixture();
  private RecordingHost client;
  private EpollSocketChannel channel;

  @BeforeEach
  void connectClient() throws Exception {
    client = fixture.createClient(fixture.createEchoServer().host.listen(ANY_PORT));
    client.sendToServer(createWrite(0, 0));
    takeNext(client.writes);
    Field field = SocketPeer.class.getDeclaredField("channel");
    field.setAccessible(true);
    channel =
        (EpollSocketChannel)
            field.get(supplyAsync(() -> client.host.getPeer(SERVER_ID), client.host).join());
  }

  @Test
  void closesConnectionWhoseDataStaysUnacknowledged() throws Exception {
    dropIncomingPackets();

    client.sendToServer(createWrite(1, 0));

    takeNext(client.disconnects);
    assertThat(client.getConnectionFailure()).hasMessageContaining("no acknowledgement");
  }

  /** Linux measures the timeout from the last received packet, and not from the first probe. */
  @Test
  void repeatsKeepaliveProbeBeforeTimeout() {
    var config = channel.config();

    assertThat(config.getTcpUserTimeout())
        .isGreaterThan(1000 * (config.getTcpKeepIdle() + config.getTcpKeepIntvl()));
  }

  private void dropIncomingPackets() {
    ByteBuf instruction = Sockets.ALLOCATOR.directBuffer().writeLongLE(BPF_RET);
    // A sock_fprog of one instruction, which accepts 0 bytes of each packet.
    ByteBuffer program = ByteBuffer.allocateDirect(2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    program.putLong(1).putLong(instruction.memoryAddress()).flip();
    channel
        .config()
        .setOption(
            new RawUnixChannelOption("filter", SOL_SOCKET, SO_ATTACH_FILTER, program.limit()),
            program);
    instruction.release();
  }
}
