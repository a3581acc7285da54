package io.sealstore.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Small windows put every kind of field across a window's end, at every offset. */
class FieldWindowTest {
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void writesAndReadsLikeBufferWithoutWindow() {
    for (int windowBytes = Long.BYTES; windowBytes <= 40; windowBytes++) {
      var output = new FieldOutput(windowBytes);
      var input = FieldInput.createBuffered(windowBytes);
      for (int count = 0; count < 50; count++) {
        checkRandomFields(output, input);
      }
    }
  }

  @Test
  void doesNotReadBytesOfPreviousSource() {
    var input = FieldInput.createBuffered(16);
    input.open(Unpooled.wrappedBuffer(new byte[32]));
    input.open(Unpooled.wrappedBuffer(new byte[7]));

    assertThatThrownBy(input::readLong)
        .isInstanceOf(MalformedDataException.class)
        .hasMessage("fieldBytes=8 exceeds remainingBytes=7");
  }

  private void checkRandomFields(FieldOutput output, FieldInput input) {
    ByteBuf expected = Unpooled.buffer();
    ByteBuf actual = Unpooled.buffer();
    List<Runnable> readChecks = new ArrayList<>();
    output.open(actual);
    for (int count = random.nextInt(20); count > 0; count--) {
      long number = random.nextLong();
      switch (random.nextInt(4)) {
        case 0 -> {
          expected.writeByte((int) number);
          output.writeByte((int) number);
          readChecks.add(() -> assertThat(input.readByte()).isEqualTo((byte) number));
        }
        case 1 -> {
          expected.writeIntLE((int) number);
          output.writeInt((int) number);
          readChecks.add(() -> assertThat(input.readInt()).isEqualTo((int) number));
        }
        case 2 -> {
          expected.writeLongLE(number);
          output.writeLong(number);
          readChecks.add(() -> assertThat(input.readLong()).isEqualTo(number));
        }
        default -> {
          byte[] bytes = new byte[random.nextInt(50)];
          random.nextBytes(bytes);
          expected.writeBytes(bytes);
          output.writeBytes(bytes);
          readChecks.add(() -> assertThat(input.readBytes(bytes.length)).isEqualTo(bytes));
        }
      }
    }
    output.flush();
    assertThat(actual).isEqualTo(expected);

    input.open(actual);
    readChecks.forEach(Runnable::run);
    assertThat(input.getRemainingBytes()).isZero();
    assertThat(actual.isReadable()).isFalse();
  }
}
