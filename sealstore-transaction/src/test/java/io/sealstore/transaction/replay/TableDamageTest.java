package io.sealstore.transaction.replay;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.transaction.format.EntryKind;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Flips each bit of a table's arrays in turn. Every result must be unchanged, or an exception. */
class TableDamageTest {
  private static final List<Key> KEYS =
      IntStream.range(0, 8).mapToObj(index -> Key.of("t", "p" + index % 3, "s" + index)).toList();

  @Test
  void hidesNoWrittenKey() throws IllegalAccessException {
    var generation = new HashGeneration(16);
    generation.addRows(KEYS.stream().mapToLong(Key::getHash).toArray(), 0, KEYS.size(), 9);

    assertDetectsDamage(
        generation,
        key -> {
          int row =
              generation.testFilter(key.getHash()) == 0
                  ? HashGeneration.NO_ROW
                  : generation.findRow(key.getHash(), 1);
          return row == HashGeneration.NO_ROW ? 0 : generation.getPosition(row);
        });
    assertDetectsDamage(generation, _ -> exportRows(generation));
  }

  @Test
  void hidesNoWriteIntoRange() throws IllegalAccessException {
    var table = new ConflictTable(new ReplayFormat(4, 20, 600, 10, 100, 4), 4, 100);
    KEYS.forEach(key -> table.insertWrite(key, 9));
    Generation generation = table.getTables().getLast().getGeneration(0);

    assertDetectsDamage(
        generation,
        key -> {
          byte[] from = key.getSortKey().getBytes(UTF_8);
          var range =
              new RangeRead(
                  key.getPartitionHash(),
                  new SortKeyRange(from, Arrays.copyOf(from, from.length + 1)));
          return Optional.ofNullable(
              table.findConflict(1, new long[0], 0, 0, List.of(range), EntryKind.FORMAT_VERSION));
        });
    assertDetectsDamage(generation, _ -> exportRows(generation));
  }

  @Test
  void changesNoRowOfClient() throws IllegalAccessException {
    var generation = new SlotGeneration(() -> 100);
    KEYS.forEach(key -> generation.setValue(generation.findOrAddRow(key.getHash()), 2, 9));

    assertDetectsDamage(
        generation,
        key -> {
          int row = generation.findRow(key.getHash());
          return row == SlotGeneration.NO_ROW ? 0 : generation.getValue(row, 2);
        });
    assertDetectsDamage(generation, _ -> exportRows(generation));
  }

  @Test
  void hidesNoCounter() throws IllegalAccessException {
    var segment = new CounterSegment();
    KEYS.forEach(key -> segment.setValue(key, 9));

    assertDetectsDamage(segment, segment::getValue);
  }

  private static ByteBuffer exportRows(Generation generation) {
    ByteBuffer output = ByteBuffer.allocate(1024);
    generation.takeSnapshot().exportRows(0, output.capacity(), output);
    return output.flip();
  }

  private static void assertDetectsDamage(Object table, Function<Key, Object> query)
      throws IllegalAccessException {
    List<Object> expected = KEYS.stream().map(query).toList();
    for (Field field : table.getClass().getDeclaredFields()) {
      if (field.getType().isArray() && !Modifier.isStatic(field.getModifiers())) {
        field.setAccessible(true);
        Object array = field.get(table);
        for (int bit = 0; tryFlipBit(array, bit); bit++) {
          assertNoWrongResult(query, expected, field.getName() + " with flipped bit=" + bit);
          tryFlipBit(array, bit);
        }
      }
    }
  }

  private static void assertNoWrongResult(
      Function<Key, Object> query, List<Object> expected, String description) {
    for (int index = 0; index < KEYS.size(); index++) {
      try {
        assertThat(query.apply(KEYS.get(index))).as(description).isEqualTo(expected.get(index));
      } catch (RuntimeException _) {
        // Any exception makes the reader reload.
      }
    }
  }

  /** Returns false if {@code bit} is beyond the end of {@code array}. */
  private static boolean tryFlipBit(Object array, int bit) {
    switch (array) {
      case long[] longs when bit / 64 < longs.length -> longs[bit / 64] ^= 1L << bit;
      case int[] ints when bit / 32 < ints.length -> ints[bit / 32] ^= 1 << bit;
      case char[] chars when bit / 16 < chars.length -> chars[bit / 16] ^= (char) (1 << (bit % 16));
      case byte[] bytes when bit / 8 < bytes.length -> bytes[bit / 8] ^= (byte) (1 << (bit % 8));
      default -> {
        return false;
      }
    }
    return true;
  }
}
