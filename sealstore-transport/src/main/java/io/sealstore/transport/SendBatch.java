package io.sealstore.transport;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Collects the small encrypted outputs of one event loop, so that their system calls follow each
 * other. A thread that forwards the packets, as in a tunnel, then takes more of them per wake-up.
 * See journal/decisions/client-packets.md.
 */
final class SendBatch {
  private static final int MAX_OUTPUT_BYTES = 2048;
  private static final int MAX_OUTPUT_COUNT = 128;

  private record Output(DirectSocket socket, int startIndex, int endIndex) {}

  private final ByteBuffer bytes = ByteBuffer.allocateDirect(MAX_OUTPUT_COUNT * MAX_OUTPUT_BYTES);
  private final Queue<Output> outputs = new ArrayDeque<>();
  private int endIndex;
  private boolean isCollecting;

  /** Runs {@code writes}, whose outputs have been sent on return. */
  void runWrites(Runnable writes) {
    isCollecting = true;
    try {
      writes.run();
    } finally {
      isCollecting = false;
      sendOutputs();
    }
  }

  /**
   * Returns whether {@code output} has been copied, for a later call of {@link
   * DirectSocket#sendBatchedOutput}.
   */
  boolean tryAddOutput(DirectSocket socket, ByteBuffer output) {
    int sizeBytes = output.remaining();
    if (!isCollecting || sizeBytes > MAX_OUTPUT_BYTES || isFull()) {
      return false;
    }
    bytes.clear().put(endIndex, output, output.position(), sizeBytes);
    outputs.add(new Output(socket, endIndex, endIndex + sizeBytes));
    endIndex += sizeBytes;
    return true;
  }

  boolean isFull() {
    return outputs.size() == MAX_OUTPUT_COUNT;
  }

  void sendOutputs() {
    while (!outputs.isEmpty()) {
      Output output = outputs.remove();
      output
          .socket()
          .sendBatchedOutput(bytes.clear().limit(output.endIndex()).position(output.startIndex()));
    }
    endIndex = 0;
  }
}
