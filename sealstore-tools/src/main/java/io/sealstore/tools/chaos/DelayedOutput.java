package io.sealstore.tools.chaos;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.net.Socket;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Executor;

/** Writes each chunk to a socket after a fixed delay. Many are in transit, as on a long link. */
final class DelayedOutput extends OutputStream {
  private static final int MAX_CHUNK_COUNT = 1024;

  /** One without bytes closes the socket. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Chunk(long dueNanos, byte[] bytes) {}

  private final Duration delay;
  private final BlockingQueue<Chunk> chunks = new ArrayBlockingQueue<>(MAX_CHUNK_COUNT);
  private volatile boolean hasFailed;

  DelayedOutput(Socket socket, Duration delay, Executor threads) {
    this.delay = delay;
    threads.execute(() -> deliverChunks(socket));
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int size) throws IOException {
    if (hasFailed) {
      throw new IOException("the socket is closed");
    }
    try {
      chunks.put(
          new Chunk(
              System.nanoTime() + delay.toNanos(),
              Arrays.copyOfRange(bytes, offset, offset + size)));
    } catch (InterruptedException e) {
      throw new InterruptedIOException(e.toString());
    }
  }

  @Override
  public void close() throws IOException {
    write(new byte[0], 0, 0);
  }

  private void deliverChunks(Socket socket) {
    try (socket) {
      for (Chunk chunk = chunks.take(); chunk.bytes().length > 0; chunk = chunks.take()) {
        NANOSECONDS.sleep(chunk.dueNanos() - System.nanoTime());
        socket.getOutputStream().write(chunk.bytes());
      }
    } catch (IOException | InterruptedException _) {
      // The writer learns it from its next chunk.
    }
    hasFailed = true;
    chunks.clear();
  }
}
