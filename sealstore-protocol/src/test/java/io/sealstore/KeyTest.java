package io.sealstore;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.Arrays;
import java.util.List;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyTest {
  private static final byte[] EMPTY = {};

  @Property(seed = "1")
  void preservesItsPartsThroughEncoding(@ForAll byte[] partitionKey, @ForAll byte[] sortKey) {
    Key original = Key.of("täble", partitionKey, sortKey);

    Key decoded = Key.wrapEncoded(original.getEncoded().clone());

    assertThat(decoded).isEqualTo(original).hasSameHashCodeAs(original);
    assertThat(decoded.getTable()).isEqualTo("täble");
    assertThat(decoded.getPartitionKeyBytes()).isEqualTo(partitionKey);
    assertThat(decoded.getSortKeyBytes()).isEqualTo(sortKey);
  }

  @Property(seed = "1")
  void ordersPartitionByUnsignedSortKey(@ForAll byte[] left, @ForAll byte[] right) {
    Key partition = Key.of("table", "partition");

    int order = partition.withSortKey(left).compareTo(partition.withSortKey(right));

    assertThat(Integer.signum(order))
        .isEqualTo(Integer.signum(Arrays.compareUnsigned(left, right)));
    assertThat(partition.withSortKey(left).getPartitionHash())
        .isEqualTo(partition.getPartitionHash());
  }

  @Test
  void distinguishesKeysWithEqualConcatenations() {
    List<Key> keys =
        List.of(
            Key.of("ab", "c"),
            Key.of("a", "bc"),
            Key.of("a", "b", "c"),
            Key.of("a", "", "bc"),
            Key.of("a", "bc").toCounterKey(),
            Key.ofSystemTable("a", "bc".getBytes(UTF_8), EMPTY));

    assertThat(keys).doesNotHaveDuplicates();
    assertThat(keys).extracting(Key::getHash).doesNotHaveDuplicates();
  }

  @Test
  void acceptsPartsAtTheirLimits() {
    Key key =
        Key.of(
            "t".repeat(Limits.MAX_TABLE_BYTES),
            new byte[Limits.MAX_PARTITION_KEY_BYTES],
            new byte[Limits.MAX_SORT_KEY_BYTES]);

    assertThat(key.isCounter()).isFalse();
    assertThat(key.toCounterKey().isCounter()).isTrue();
    assertThat(key.toCounterKey().getSortKeySize()).isEqualTo(Limits.MAX_SORT_KEY_BYTES);
  }

  @Test
  void namesThePartThatExceedsItsLimit() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Key.of("é".repeat(33), ""))
        .withMessageContaining("tableBytes=66");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Key.of("table", new byte[65_536], EMPTY))
        .withMessageContaining("partitionKeyBytes=65536");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> Key.of("table", "").withSortKey(new byte[1025]))
        .withMessageContaining("sortKeyBytes=1025");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "$system", "#counter"})
  void rejectsEmptyAndReservedTables(String table) {
    assertThatIllegalArgumentException().isThrownBy(() -> Key.of(table, "partition"));
  }

  @Test
  void rejectsOnlyUnpairedSurrogates() {
    String pair = Character.toString(0x1F3AB);

    assertThat(Key.of("table", pair).getPartitionKey()).isEqualTo(pair);
    for (String text : List.of(pair.substring(0, 1), pair.substring(1), pair.charAt(0) + "x")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> Key.of("table", text))
          .withMessageContaining("unpaired surrogate");
    }
  }

  @Test
  void rejectsEncodingThatEndsBeforeItsSortKey() {
    byte[] encoded = Key.of("table", "partition").getEncoded();

    for (int size = 0; size < encoded.length; size++) {
      byte[] truncated = Arrays.copyOf(encoded, size);
      assertThatIllegalArgumentException().isThrownBy(() -> Key.wrapEncoded(truncated));
    }
  }
}
