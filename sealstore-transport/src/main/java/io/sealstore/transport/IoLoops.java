package io.sealstore.transport;

import io.netty.channel.*;
import io.sealstore.protocol.runtime.Knob;

final class IoLoops {
  static final int COUNT = Integer.getInteger("k.io", 0);
  static final EventLoopGroup GROUP = COUNT == 0 ? null : EventLoops.createGroup("io", COUNT);
  static final Knob PERIOD = new Knob("ioloop", 0);
  static final ThreadLocal<long[]> STATE = ThreadLocal.withInitial(() -> new long[2]);

  static final class Pace extends ChannelInboundHandlerAdapter {
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (!context.channel().config().isAutoRead() || context.pipeline().get(Handshake.class) != null) {
        context.fireChannelReadComplete();
      }
      long[] state = STATE.get();
      if (state[0] == 0 && PERIOD.get() > 0) {
        state[0] = 1;
        ((SingleThreadEventLoop) context.executor()).executeAfterEventLoopIteration(() -> {
          state[0] = 0;
          long delay = state[1] + PERIOD.get() * 1000 - System.nanoTime();
          if (delay > 0) { java.util.concurrent.locks.LockSupport.parkNanos(delay); }
          state[1] = System.nanoTime();
        });
      }
    }
  }
}
