package io.sealstore.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The limits on unsent output bound the memory only if a socket counts what its buffers occupy. */
class UnsentBytesTest {
  private static final int REPLY_BYTES = 131_100;

  @BeforeAll
  static void requireEpoll() {
    assumeTrue(Epoll.isAvailable());
  }

  @Test
  void countsMemoryOfFullBuffer() throws IOException {
    assertThat(measureUncountedBytes(/* capacityBytes= */ REPLY_BYTES)).isNotPositive();
  }

  @Test
  void countsMemoryOfPartlyFilledBuffer() throws IOException {
    assertThat(measureUncountedBytes(/* capacityBytes= */ 512 << 10)).isNotPositive();
  }

  /** Otherwise, a healthy connection would reach its limit with a fraction of that content. */
  @Test
  void freesUnusedMemoryOfLongQueue() throws IOException {
    var channel = new EpollSocketChannel();
    DirectSocket socket = DirectSocket.create(channel, new UnusedListener());
    List<ByteBuf> buffers =
        Stream.generate(() -> Unpooled.directBuffer(256 << 10).writeZero(REPLY_BYTES))
            .limit(100)
            .toList();

    buffers.forEach(socket::queueFrames);

    assertThat(buffers).filteredOn(buffer -> buffer.refCnt() > 0).hasSizeLessThan(10);
    assertThat(socket.getUnsentBytes()).isBetween(100L * REPLY_BYTES, 130L * REPLY_BYTES);
    channel.fd().close();
  }

  private static long measureUncountedBytes(int capacityBytes) throws IOException {
    var channel = new EpollSocketChannel();
    ByteBuf frames = Unpooled.directBuffer(capacityBytes).writeZero(REPLY_BYTES);
    try {
      DirectSocket socket = DirectSocket.create(channel, new UnusedListener());
      socket.queueFrames(frames);
      return frames.capacity() - socket.getUnsentBytes();
    } finally {
      frames.release();
      channel.fd().close();
    }
  }

  private static final class UnusedListener implements DirectSocket.Listener {
    @Override
    public void readFrames(ByteBuf input) {
      throw new IllegalStateException("the socket is not connected");
    }

    @Override
    public void handleFailure(Throwable cause) {
      throw new IllegalStateException(cause);
    }

    @Override
    public boolean isClientConnection() {
      return true;
    }
  }
}
