package io.sealstore.transport;

import io.sealstore.protocol.runtime.Knob;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Creates and stops the threads on which {@link NetworkHost}s run. */
public final class EventLoops {
  private EventLoops() {}

  /** Returns {@code threadCount} daemon event loops: epoll where available, and NIO elsewhere. */
  public static EventLoopGroup createGroup(String threadName, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount,
        new DefaultThreadFactory(threadName, /* daemon= */ true),
        Epoll.isAvailable() ? EpollIoHandler.newFactory(0, () -> (select, hasTasks) -> hasTasks || Knob.SPIN.value > 0 ? select.get() : io.netty.channel.SelectStrategy.SELECT) : NioIoHandler.newFactory());
  }

  /** Stops {@code group} after its queued tasks, without Netty's default quiet period. */
  public static Future<?> shutDownGroup(EventLoopGroup group) {
    return group.shutdownGracefully(0, 5, TimeUnit.SECONDS);
  }
}
