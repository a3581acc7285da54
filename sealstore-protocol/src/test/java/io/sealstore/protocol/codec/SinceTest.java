package io.sealstore.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** One declaration gives the encoding of each version. */
public class SinceTest {
  /** An enum that version 5 extends. */
  public enum Kind {
    OLD,
    @Since(5)
    NEW
  }

  /** The declaration of {@link Item} in a build of version 4. */
  public record OldItem(Kind kind, int id) {}

  /** A component of version 5 without a usable equality. */
  public record Extension(byte[] bytes, List<String> names) {}

  /** A record that version 5 extends. */
  public record Item(
      Kind kind,
      @Since(5) @Varint long quota,
      int id,
      @Since(value = 5, isIgnorable = true) String hint,
      @Since(5) Extension extension) {}

  /** Shows that the version reaches nested records. */
  public record Items(List<Item> items) {}

  private static final Extension EMPTY = new Extension(new byte[0], List.of());

  @Test
  void encodesEarlierVersionAsItsBuildDoes() {
    var item = new Item(Kind.OLD, 0, 7, "ignorable", EMPTY);

    assertThat(RecordCodec.encode(item, 4)).isEqualTo(RecordCodec.encode(new OldItem(Kind.OLD, 7)));
    assertThat(RecordCodec.encode(item)).isEqualTo(RecordCodec.encode(item, 4));
  }

  @Test
  void decodesAbsentComponentsAsDefaults() {
    byte[] bytes = RecordCodec.encode(new OldItem(Kind.OLD, 7));

    assertThat(RecordCodec.decode(Item.class, bytes, 4))
        .usingRecursiveComparison()
        .isEqualTo(new Item(Kind.OLD, 0, 7, "", EMPTY));
  }

  static Stream<Item> createItemsOfVersionFive() {
    return Stream.of(
        new Item(Kind.NEW, 0, 7, "hint", EMPTY),
        new Item(Kind.OLD, 1, 7, "hint", EMPTY),
        new Item(Kind.OLD, 0, 7, "hint", new Extension(new byte[1], List.of())));
  }

  @ParameterizedTest
  @MethodSource("createItemsOfVersionFive")
  void encodesNewValueOnlyInItsVersion(Item item) {
    var items = new Items(List.of(item));

    assertThat(RecordCodec.decode(Items.class, RecordCodec.encode(items, 5), 5))
        .usingRecursiveComparison()
        .isEqualTo(items);
    assertThatExceptionOfType(UnsupportedVersionException.class)
        .isThrownBy(() -> RecordCodec.encode(items, 4))
        .withMessageContaining("version=4");
  }

  @Test
  void rejectsConstantOfLaterVersion() {
    byte[] bytes = RecordCodec.encode(new OldItem(Kind.NEW, 7), 5);

    assertThatExceptionOfType(MalformedDataException.class)
        .isThrownBy(() -> RecordCodec.decode(OldItem.class, bytes, 4));
  }
}
