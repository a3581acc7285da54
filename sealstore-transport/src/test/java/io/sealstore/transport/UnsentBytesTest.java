package io.sealstore.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import java.io.IOException;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  /** After one such reply, a peer writes the next into a buffer of this capacity. */
  @Test
  @ExpectedToFail(
      value = "stress-unsent-replies-exhaust-direct-memory",
      withExceptions = AssertionError.class)
  void countsMemoryOfPartlyFilledBuffer() throws IOException {
    assertThat(measureUncountedBytes(/* capacityBytes= */ 512 << 10)).isNotPositive();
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
