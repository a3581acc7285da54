package io.sealstore.transaction.replay;

import static io.sealstore.transaction.replay.TestRecords.createRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.BatchEntry;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionRangesTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({"2, SNAPSHOT_TOO_OLD", "3, COMMITTED"})
  void decidesManyRangesBesideWritesOutsideThem(byte formatVersion, Verdict expected) {
    var shard = new TestShard(ReplayFormat.DEFAULT, BucketRange.ALL);
    Key[] written =
        IntStream.range(0, 200).mapToObj(index -> createSeat("upper-" + index)).toArray(Key[]::new);
    shard.applyBatch(1, List.of(createRecord(1, 0, ReadSet.EMPTY, written)));
    List<RangeRead> ranges =
        IntStream.range(0, 400)
            .mapToObj(index ->
                TestRecords.readRange(
                        createSeat("floor-" + index + "/"), createSeat("floor-" + index + "0"))
                    .ranges()
                    .getFirst())
            .toList();
    var reads = new ReadSet(new long[0], ranges);
    byte[] entry =
        BatchEntry.encodeEntry(1, 2, List.of(createRecord(2, 0, reads, createSeat("floor-123/1"))));

    shard.replayer.applyBatch(2, TestRecords.convertToVersion(formatVersion, entry), shard);

    assertThat(shard.replayer.collectOutcomes().getFirst().verdict()).isEqualTo(expected);
    assertThat(shard.replayer.validateReads(0, reads).verdict())
        .isEqualTo(expected == Verdict.COMMITTED ? Verdict.CONFLICT : Verdict.COMMITTED);
  }

  /** The ranges overlap, are unbounded or have swapped bounds. */
  @Test
  void containsExactlyTheKeysOfAnyRange() {
    for (int round = 0; round < 10_000; round++) {
      List<RangeRead> reads =
          Stream.generate(() -> new RangeRead(1, new SortKeyRange(drawSortKey(), drawSortKey())))
              .limit(random.nextInt(1, 7))
              .toList();
      PartitionRanges ranges = PartitionRanges.groupReads(reads).getFirst();
      byte[] key = drawSortKey();

      assertThat(
              key.length == 0
                  ? ranges.containsEmptySortKey()
                  : ranges.containsSortKey(key, 0, key.length))
          .isEqualTo(reads.stream().anyMatch(read -> read.range().contains(key, 0, key.length)));
    }
  }

  private byte[] drawSortKey() {
    byte[] key = new byte[random.nextInt(10) == 0 ? 0 : random.nextInt(1, 3)];
    for (int index = 0; index < key.length; index++) {
      key[index] = (byte) (random.nextInt(8) << 5);
    }
    return key;
  }

  private static Key createSeat(String sortKey) {
    return Key.of("seat", "event", sortKey);
  }
}
