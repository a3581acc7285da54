package io.sealstore.simulator.workload;

import io.sealstore.Key;
import io.sealstore.client.ScanQuery;
import io.sealstore.simulator.runtime.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** A few partitions of a few records, two of which are hot. Its size is drawn per run. */
final class KeySpace {
  static final String TABLE = "workload";

  private static final int HOT_KEY_COUNT = 2;
  private static final int COUNTER_COUNT = 3;

  private final Simulation simulation;
  private final RandomGenerator random;
  private final List<Key> keys = new ArrayList<>();
  private final int sortKeyCount;
  private final double hotKeyRate;

  KeySpace(Simulation simulation) {
    this.simulation = simulation;
    this.random = simulation.getRandom();
    this.sortKeyCount = random.nextInt(2, 12);
    this.hotKeyRate = simulation.drawElement(List.of(0.0, 0.1, 0.3, 0.6));
    int partitionCount = random.nextInt(2, 12);
    for (int index = 0; index < partitionCount * sortKeyCount; index++) {
      keys.add(Key.of(TABLE, "p" + index % partitionCount, getSortKey(index / partitionCount)));
    }
  }

  Key drawKey() {
    return keys.get(
        random.nextInt(simulation.drawBoolean(hotKeyRate) ? HOT_KEY_COUNT : keys.size()));
  }

  List<Key> drawKeys(int count) {
    List<Key> result = new ArrayList<>();
    while (result.size() < count) {
      result.add(drawKey());
    }
    return result;
  }

  Key drawCounter() {
    int index = random.nextInt(COUNTER_COUNT);
    return Key.of(TABLE, "counter" + index % 2, getSortKey(index / 2));
  }

  ScanQuery drawQuery() {
    ScanQuery query = ScanQuery.ofPartition(drawKey());
    if (random.nextBoolean()) {
      int from = random.nextInt(sortKeyCount);
      query = query.withRange(getSortKey(from), getSortKey(from + random.nextInt(1, 6)));
    }
    if (random.nextBoolean()) {
      query = query.withLimit(random.nextInt(1, 4));
    }
    return random.nextBoolean() ? query.withReverseOrder() : query;
  }

  /** The first sort key is empty, which is a special case in ranges. */
  private static String getSortKey(int index) {
    return index == 0 ? "" : "s" + (char) ('a' + index);
  }
}
