package io.sealstore.transport;

import io.netty.buffer.ByteBuf;
import io.sealstore.Limits;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.MessageCodec;
import io.sealstore.protocol.message.Message;
import java.util.zip.CRC32C;

/**
 * Encodes and checks frames. TCP's checksum is weak, and ends at each proxy.
 *
 * <pre>
 * frame = u32 size, u32 complement of size, u32 crc32c of the message, message
 * </pre>
 */
final class Frames {
  private static final int COMPLEMENT_INDEX = Integer.BYTES;
  private static final int CHECKSUM_INDEX = 2 * Integer.BYTES;
  private static final int HEADER_BYTES = 3 * Integer.BYTES;

  private Frames() {}

  /** Returns the size of the encoded {@code message}. */
  static int writeFrame(ByteBuf output, Message message, int version) {
    int headerIndex = output.writerIndex();
    MessageCodec.writeMessage(output.writeLong(0).writeInt(0), message, version);
    int sizeBytes = output.writerIndex() - headerIndex - HEADER_BYTES;
    output
        .setIntLE(headerIndex, sizeBytes)
        .setIntLE(headerIndex + COMPLEMENT_INDEX, ~sizeBytes)
        .setIntLE(
            headerIndex + CHECKSUM_INDEX,
            computeChecksum(output, headerIndex + HEADER_BYTES, sizeBytes));
    return sizeBytes;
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

  /** Consumes the first frame, which must be complete. */
  static Message readFrame(ByteBuf input, int version) {
    int frameBytes = input.getIntLE(input.readerIndex());
    int checksum = input.getIntLE(input.readerIndex() + CHECKSUM_INDEX);
    input.skipBytes(HEADER_BYTES);
    if (checksum != computeChecksum(input, input.readerIndex(), frameBytes)) {
      throw new MalformedDataException(
          "a message of frameBytes=" + frameBytes + " was damaged in transit");
    }
    int endIndex = input.writerIndex();
    input.writerIndex(input.readerIndex() + frameBytes);
    Message message = MessageCodec.readMessage(input, version);
    input.writerIndex(endIndex);
    return message;
  }

  private static int computeChecksum(ByteBuf buffer, int index, int sizeBytes) {
    var checksum = new CRC32C();
    checksum.update(buffer.internalNioBuffer(index, sizeBytes));
    return (int) checksum.getValue();
  }
}
