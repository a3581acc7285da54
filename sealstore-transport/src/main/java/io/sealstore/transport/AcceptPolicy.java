package io.sealstore.transport;

import io.netty.channel.ChannelConfig;
import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import io.netty.util.UncheckedBooleanSupplier;

/**
 * Lets a listener accept many connections per loop iteration. Netty's epoll listener otherwise
 * accepts one, whatever its {@code maxMessagesPerRead}, so a busy loop starves new connections.
 */
final class AcceptPolicy extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int MAX_ACCEPTS_PER_ITERATION = 256;

  @Override
  public MaxMessageHandle newHandle() {
    return new MaxMessageHandle() {
      private int acceptCount;

      @Override
      public void reset(ChannelConfig config) {
        super.reset(config);
        acceptCount = 0;
      }

      @Override
      public boolean continueReading(UncheckedBooleanSupplier hasMoreData) {
        return ++acceptCount < MAX_ACCEPTS_PER_ITERATION;
      }

      @Override
      public int guess() {
        return 0;
      }
    };
  }
}
