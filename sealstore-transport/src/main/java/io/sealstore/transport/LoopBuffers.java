package io.sealstore.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.unix.Buffer;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The buffers that all {@link DirectSocket}s of one event loop share, so that they stay in the
 * CPU's cache. Netty's pool instead returns the buffer that has been free for the longest time.
 */
final class LoopBuffers {
  /** The most that one system call reads or writes. */
  static final int TRANSFER_BYTES = 256 << 10;

  private static final int SMALL_BUFFER_BYTES = 2048;
  private static final int MAX_SMALL_BUFFER_COUNT = 512;

  private static final FastThreadLocal<LoopBuffers> INSTANCES =
      new FastThreadLocal<>() {
        @Override
        protected LoopBuffers initialValue() {
          return new LoopBuffers();
        }

        @Override
        protected void onRemoval(LoopBuffers buffers) {
          buffers.plaintext.release();
          buffers.smallBuffers.forEach(ByteBuf::release);
        }
      };

  // A message handler can cause a write, so reads and writes have separate buffers.
  final ByteBuffer input = ByteBuffer.allocateDirect(TRANSFER_BYTES);
  final ByteBuffer output = ByteBuffer.allocateDirect(TRANSFER_BYTES);
  final long inputAddress = Buffer.memoryAddress(input);
  final long outputAddress = Buffer.memoryAddress(output);
  final ByteBuf plaintext = Sockets.ALLOCATOR.directBuffer(TRANSFER_BYTES);

  private final Deque<ByteBuf> smallBuffers = new ArrayDeque<>();

  private LoopBuffers() {}

  static LoopBuffers getInstance() {
    return INSTANCES.get();
  }

  /** Returns an empty, growable buffer. Either {@link #recycleBuffer} or its release frees it. */
  ByteBuf allocateBuffer(int minCapacityBytes) {
    return minCapacityBytes > SMALL_BUFFER_BYTES || smallBuffers.isEmpty()
        ? Sockets.ALLOCATOR.directBuffer(Math.max(minCapacityBytes, SMALL_BUFFER_BYTES))
        : smallBuffers.pop();
  }

  void recycleBuffer(ByteBuf buffer) {
    if (buffer.capacity() == SMALL_BUFFER_BYTES && smallBuffers.size() < MAX_SMALL_BUFFER_COUNT) {
      smallBuffers.push(buffer.clear());
    } else {
      buffer.release();
    }
  }
}
