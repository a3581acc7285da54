package io.sealstore.transport;

import io.netty.buffer.ByteBuf;
import io.sealstore.Limits;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.message.Message;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/**
 * Encodes and checks frames. TCP's checksum is weak, and ends at each proxy. The small messages of
 * one write share a frame, and so its header and the fixed cost of its checksum.
 *
 * <pre>
 * frame = u32 size, u32 complement of size, u32 crc32c of the messages, message+
 * </pre>
 */
final class Frames {
  /** The index of the open frame of an output that has none. */
  static final int NO_FRAME = -1;

  /**
   * No message starts this far into its frame, which bounds the work that one frame can ask for.
   */
  static final int FULL_FRAME_BYTES = 4096;

  private static final int COMPLEMENT_INDEX = Integer.BYTES;
  private static final int CHECKSUM_INDEX = 2 * Integer.BYTES;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  private Frames() {}

  /**
   * Appends {@code message} to the open frame at {@code frameIndex} or to a new one, and returns
   * that frame's index.
   */
  static int addMessage(ByteBuf output, int frameIndex, Message message, int version) {
    if (frameIndex != NO_FRAME) {
      if (getSizeBytes(output, frameIndex) < FULL_FRAME_BYTES) {
        int messageIndex = output.writerIndex();
        MessageCodec.writeMessage(output, message, version);
        if (getSizeBytes(output, frameIndex) <= Limits.MAX_FRAME_BYTES) {
          return frameIndex;
        }
        output.writerIndex(messageIndex);
      }
      closeFrame(output, frameIndex);
    }
    int newFrameIndex = output.writerIndex();
    MessageCodec.writeMessage(output.writeLong(0).writeInt(0), message, version);
    return newFrameIndex;
  }

  /** Returns the size of the messages in the open frame. */
  static int getSizeBytes(ByteBuf output, int frameIndex) {
    return output.writerIndex() - frameIndex - HEADER_BYTES;
  }

  /** Fills in the header of the open frame, if there is one. */
  static void closeFrame(ByteBuf output, int frameIndex) {
    if (frameIndex != NO_FRAME) {
      int sizeBytes = getSizeBytes(output, frameIndex);
      output
          .setIntLE(frameIndex, sizeBytes)
          .setIntLE(frameIndex + COMPLEMENT_INDEX, ~sizeBytes)
          .setIntLE(
              frameIndex + CHECKSUM_INDEX,
              computeChecksum(output, frameIndex + HEADER_BYTES, sizeBytes));
    }
  }

  /** Returns how many bytes the first frame lacks, as far as its header is known. */
  static int getMissingBytes(ByteBuf input) {
    if (input.readableBytes() < HEADER_BYTES) {
      return HEADER_BYTES - input.readableBytes();
    }
    long frameBytes = input.getUnsignedIntLE(input.readerIndex());
    // A damaged size would make the connection wait for bytes that are never sent.
    if (input.getIntLE(input.readerIndex() + COMPLEMENT_INDEX) != ~(int) frameBytes) {
      throw new MalformedDataException("frameBytes=" + frameBytes + " was damaged in transit");
    }
    if (frameBytes > Limits.MAX_FRAME_BYTES) {
      throw new MalformedDataException(
          "frameBytes=" + frameBytes + " exceeds the limit of " + Limits.MAX_FRAME_BYTES);
    }
    return HEADER_BYTES + (int) frameBytes - input.readableBytes();
  }

  /** Consumes the first frame, which must be complete, and passes on its messages. */
  static void readFrame(ByteBuf input, int version, boolean isLastHop, Consumer<Message> receiver) {
    int frameBytes = input.getIntLE(input.readerIndex());
    int checksum = input.getIntLE(input.readerIndex() + CHECKSUM_INDEX);
    int startIndex = input.skipBytes(HEADER_BYTES).readerIndex();
    if (checksum != computeChecksum(input, startIndex, frameBytes)) {
      throw new MalformedDataException(
          "a frame of frameBytes=" + frameBytes + " was damaged in transit");
    }
    int endIndex = input.writerIndex();
    input.writerIndex(startIndex + frameBytes);
    do {
      if (input.readerIndex() - startIndex >= FULL_FRAME_BYTES) {
        throw new MalformedDataException(
            "a message starts after fullFrameBytes=" + FULL_FRAME_BYTES);
      }
      receiver.accept(MessageCodec.readNextMessage(input, version, isLastHop));
    } while (input.isReadable());
    input.writerIndex(endIndex);
  }

  private static int computeChecksum(ByteBuf buffer, int index, int sizeBytes) {
    var checksum = new CRC32C();
    checksum.update(buffer.internalNioBuffer(index, sizeBytes));
    return (int) checksum.getValue();
  }
}
