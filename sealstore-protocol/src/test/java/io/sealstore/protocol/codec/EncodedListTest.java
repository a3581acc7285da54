package io.sealstore.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.netty.buffer.Unpooled;
import io.sealstore.protocol.message.ClientMessage.ReadReply;
import io.sealstore.protocol.transaction.VersionedValue;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EncodedListTest {
  private static final int COUNT_OFFSET = 2 * Long.BYTES;

  private final EncodedListBuilder builder = new EncodedListBuilder();
  private final SplittableRandom random = new SplittableRandom(1);

  /** The lists are compared at the end, so a later one must not have overwritten an earlier one. */
  @Test
  void buildsAndForwardsEncodingOfDeclaration() {
    List<ReadReply> expected = new ArrayList<>();
    List<ReadReply> actual = new ArrayList<>();
    for (int round = 0; round < 200; round++) {
      var unused = addValues();
      expected.add(new ReadReply(1, 2, addValues()));
      actual.add(new ReadReply(1, 2, builder.buildList(VersionedValue.class)));
    }

    for (int index = 0; index < expected.size(); index++) {
      byte[] bytes = RecordCodec.encode(expected.get(index));
      ReadReply received = RecordCodec.decode(ReadReply.class, bytes);
      assertThat(RecordCodec.encode(actual.get(index))).isEqualTo(bytes);
      assertThat(RecordCodec.encode(received)).isEqualTo(bytes);
      assertThat(List.of(actual.get(index), received, readAtLastHop(bytes)))
          .allSatisfy(reply ->
              assertThat(RecordCodec.encode(new ReadReply(1, 2, List.copyOf(reply.values()))))
                  .isEqualTo(bytes));
    }
  }

  @ParameterizedTest
  @ValueSource(bytes = {0, 1, 3})
  void rejectsCountThatDiffersFromElements(byte elementCount) {
    byte[] bytes =
        RecordCodec.encode(
            new ReadReply(1, 2, List.of(VersionedValue.ABSENT, VersionedValue.ABSENT)));
    bytes[COUNT_OFFSET] = elementCount;

    assertThatExceptionOfType(MalformedDataException.class)
        .isThrownBy(() -> RecordCodec.decode(ReadReply.class, bytes).values().get(0));
    assertThatExceptionOfType(MalformedDataException.class).isThrownBy(() -> readAtLastHop(bytes));
  }

  private static ReadReply readAtLastHop(byte[] bytes) {
    TypeCodec codec =
        RecordCodec.getCodec(ReadReply.class, VersionRange.FIRST_VERSION, /* isLastHop= */ true);
    return RecordCodec.read(codec, ReadReply.class, Unpooled.wrappedBuffer(bytes));
  }

  private List<VersionedValue> addValues() {
    builder.startList();
    List<VersionedValue> values = new ArrayList<>();
    for (int count = random.nextInt(5); count > 0; count--) {
      var value =
          new VersionedValue(
              random.nextLong(),
              new byte[random.nextInt(1 << random.nextInt(16))],
              random.nextLong() >>> random.nextInt(64));
      random.nextBytes(value.value());
      values.add(value);
      builder.startElement();
      builder.addLong(value.version());
      int offset = builder.addBytes(value.value().length);
      System.arraycopy(value.value(), 0, builder.getArray(), offset, value.value().length);
      builder.addVarint(value.expiryMillis());
    }
    return values;
  }
}
