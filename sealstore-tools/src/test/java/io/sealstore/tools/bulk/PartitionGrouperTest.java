package io.sealstore.tools.bulk;

import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PartitionGrouperTest {
  private static final int PARTITION_COUNT = 100;
  private static final int RECORD_COUNT = 10_000;
  private static final int VALUE_BYTES = 700;

  /** A quarter of the records fit. */
  private static final long MAX_BYTES = RECORD_COUNT / 4 * 1000;

  private final List<BulkRecord> output = new ArrayList<>();
  private final PartitionGrouper grouper = new PartitionGrouper(MAX_BYTES, output::add);

  @Test
  void passesSortedRecordsAtOnce() {
    List<BulkRecord> input =
        IntStream.range(0, RECORD_COUNT).mapToObj(index -> createRecord(index / 7)).toList();

    input.forEach(grouper::addRecord);

    assertThat(output).isEqualTo(input);
  }

  @Test
  void returnsToEachPartitionFewTimesInBoundedMemory() {
    List<BulkRecord> input =
        new Random(1)
            .ints(RECORD_COUNT, 0, PARTITION_COUNT)
            .mapToObj(PartitionGrouperTest::createRecord)
            .toList();

    input.forEach(grouper::addRecord);
    assertThat((long) (RECORD_COUNT - output.size()) * VALUE_BYTES).isLessThan(MAX_BYTES);
    grouper.flushGroups();

    assertThat(output.stream().collect(groupingBy(BulkRecord::key)))
        .isEqualTo(input.stream().collect(groupingBy(BulkRecord::key)));
    long runCount =
        IntStream.range(1, RECORD_COUNT)
            .filter(index -> !output.get(index).key().equals(output.get(index - 1).key()))
            .count();
    assertThat(runCount).isLessThan(5 * PARTITION_COUNT);
  }

  /** Each record has its own array, so it equals no other. */
  private static BulkRecord createRecord(int partition) {
    return new BulkRecord(Key.of("order", "customer-" + partition), new byte[VALUE_BYTES]);
  }
}
