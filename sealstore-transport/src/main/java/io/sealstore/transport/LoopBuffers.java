package io.sealstore.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.unix.Buffer;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.List;
import java.util.stream.Stream;

/**
 * The buffers that all {@link DirectSocket}s of one event loop share, so that they stay in the
 * CPU's cache. Netty's pool instead returns the buffer that has been free for the longest time.
 */
final class LoopBuffers {
  /** The most that one system call reads or writes. */
  static final int TRANSFER_BYTES = 256 << 10;

  private static final int MIN_BUFFER_BYTES = 2048;

  /** The capacities of recycled buffers double from one size class to the next. */
  private static final int SIZE_CLASS_COUNT = 9;

  private static final int MAX_FREE_BYTES_PER_CLASS = 1 << 20;

  private static final FastThreadLocal<LoopBuffers> INSTANCES =
      new FastThreadLocal<>() {
        @Override
        protected LoopBuffers initialValue() {
          return new LoopBuffers();
        }

        @Override
        protected void onRemoval(LoopBuffers buffers) {
          buffers.plaintext.release();
          buffers.freeBuffersByClass.forEach(stack -> stack.forEach(ByteBuf::release));
        }
      };

  // A message handler can cause a write, so reads and writes have separate buffers.
  final ByteBuffer input = ByteBuffer.allocateDirect(TRANSFER_BYTES);
  final ByteBuffer output = ByteBuffer.allocateDirect(TRANSFER_BYTES);
  final long inputAddress = Buffer.memoryAddress(input);
  final long outputAddress = Buffer.memoryAddress(output);
  final ByteBuf plaintext = Sockets.ALLOCATOR.directBuffer(TRANSFER_BYTES);
  final SendBatch sendBatch = new SendBatch();

  private final List<ArrayDeque<ByteBuf>> freeBuffersByClass =
      Stream.generate(ArrayDeque<ByteBuf>::new).limit(SIZE_CLASS_COUNT).toList();

  private LoopBuffers() {}

  static LoopBuffers getInstance() {
    return INSTANCES.get();
  }

  /** Returns an empty, growable buffer. Either {@link #recycleBuffer} or its release frees it. */
  ByteBuf allocateBuffer(int minCapacityBytes) {
    int sizeClass = getSizeClass(minCapacityBytes);
    if (sizeClass >= SIZE_CLASS_COUNT) {
      return Sockets.ALLOCATOR.directBuffer(minCapacityBytes);
    }
    ByteBuf buffer = freeBuffersByClass.get(sizeClass).poll();
    return buffer != null ? buffer : Sockets.ALLOCATOR.directBuffer(MIN_BUFFER_BYTES << sizeClass);
  }

  /** As {@link #allocateBuffer}, with the content {@code bytes}. */
  ByteBuf copyArray(byte[] bytes) {
    return allocateBuffer(bytes.length).writeBytes(bytes);
  }

  void recycleBuffer(ByteBuf buffer) {
    int sizeClass = getSizeClass(buffer.capacity());
    if (sizeClass < SIZE_CLASS_COUNT
        && buffer.capacity() == MIN_BUFFER_BYTES << sizeClass
        && freeBuffersByClass.get(sizeClass).size()
            < MAX_FREE_BYTES_PER_CLASS / buffer.capacity()) {
      freeBuffersByClass.get(sizeClass).push(buffer.clear());
    } else {
      buffer.release();
    }
  }

  /** Returns the first class whose buffers hold {@code sizeBytes}. */
  private static int getSizeClass(int sizeBytes) {
    return Integer.SIZE
        - Integer.numberOfLeadingZeros(Math.max(0, sizeBytes - 1) / MIN_BUFFER_BYTES);
  }
}
