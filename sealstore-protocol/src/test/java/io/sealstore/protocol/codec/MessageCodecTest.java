package io.sealstore.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.sealstore.protocol.message.ClientMessage;
import io.sealstore.protocol.message.LogMessage.Write;
import io.sealstore.protocol.message.Message;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MessageCodecTest {
  private static final String MESSAGE_TYPES =
      "io.sealstore.protocol.codec.MessageCodec#getMessageTypes";

  public record Numbers(long[] values) {}

  private final ValueGenerator generator = new ValueGenerator(/* seed= */ 1);

  @Test
  void omitsOnlyIgnorableMessagesInEarlierVersions() {
    assertThat(MessageCodec.isOmitted(new ClientMessage.ColdNotice(1), 5)).isTrue();
    assertThat(MessageCodec.isOmitted(new ClientMessage.ColdNotice(1), 6)).isFalse();
    assertThat(MessageCodec.isOmitted(new ClientMessage.Ping(1), 5)).isFalse();
  }

  @ParameterizedTest
  @MethodSource(MESSAGE_TYPES)
  void decodesWhatItEncodes(Class<?> type) {
    for (int index = 0; index < 20; index++) {
      var message = (Message) generator.generateValue(type);

      assertThat(decodeMessage(encodeMessage(message)))
          .hasSameClassAs(message)
          .usingRecursiveComparison()
          .isEqualTo(message);
    }
  }

  @ParameterizedTest
  @MethodSource(MESSAGE_TYPES)
  void rejectsTruncatedAndExtendedInput(Class<?> type) {
    byte[] encoded = encodeMessage((Message) generator.generateValue(type));

    for (int size = 0; size <= encoded.length + 1; size++) {
      byte[] input = Arrays.copyOf(encoded, size);
      if (size != encoded.length) {
        assertThatThrownBy(() -> decodeMessage(input)).isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @ParameterizedTest
  @MethodSource(MESSAGE_TYPES)
  void throwsOnlyMalformedDataExceptionOnCorruptInput(Class<?> type) {
    var random = new SplittableRandom(1);
    for (int index = 0; index < 200; index++) {
      byte[] input = encodeMessage((Message) generator.generateValue(type));
      for (int count = 1 + random.nextInt(1 + index % input.length); count > 0; count--) {
        input[random.nextInt(input.length)] = (byte) random.nextInt();
      }

      Throwable failure = catchThrowable(() -> decodeMessage(input));

      if (failure != null) {
        assertThat(failure).isInstanceOf(MalformedDataException.class);
      }
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ffffffff07", "ffffffff0f", "8080808010", "ffffffffffffffffff01"})
  void rejectsSizeBeyondInputBeforeAllocating(String encodedSize) {
    byte[] input = HexFormat.of().parseHex(encodedSize);

    assertThatThrownBy(() -> RecordCodec.decode(Numbers.class, input))
        .isInstanceOf(MalformedDataException.class)
        .hasMessageContaining("exceeds remainingBytes=");
  }

  @Test
  void copiesFieldsOutOfTheBuffer() {
    byte[] input = encodeMessage(new Write(1, 2, new byte[] {3}, false));

    var write = (Write) decodeMessage(input);
    Arrays.fill(input, (byte) 0);

    assertThat(write.entry()).containsExactly(3);
  }

  private static byte[] encodeMessage(Message message) {
    ByteBuf output = Unpooled.buffer();
    MessageCodec.writeMessage(output, message);
    return ByteBufUtil.getBytes(output);
  }

  private static Message decodeMessage(byte[] input) {
    return MessageCodec.readMessage(Unpooled.wrappedBuffer(input));
  }
}
