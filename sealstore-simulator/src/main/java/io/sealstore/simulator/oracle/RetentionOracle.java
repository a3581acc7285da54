package io.sealstore.simulator.oracle;

import io.sealstore.Key;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.RecordView;
import io.sealstore.transaction.replay.ReplayFormat;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Decides whether the writes since a snapshot can have exceeded a size of the {@link ReplayFormat},
 * which alone justifies the verdict {@code SNAPSHOT_TOO_OLD} (rule 8).
 */
final class RetentionOracle {
  /** The bytes that a sort key needs besides its own, if it shares its list with no other. */
  private static final int MAX_SORT_KEY_OVERHEAD_BYTES = 24;

  private final ReplayFormat format;
  private final NavigableMap<Long, List<Key>> writtenKeysByPosition = new TreeMap<>();

  RetentionOracle(ReplayFormat format) {
    this.format = format;
  }

  void applyCommit(TransactionRecord record, long position) {
    writtenKeysByPosition.put(
        position,
        Stream.concat(
                record.mutations().stream().map(Mutation::key),
                record.counterUpdates().stream().map(CounterUpdate::key))
            .toList());
  }

  boolean maySnapshotBeTooOld(RecordView record) {
    long partitionCount =
        record.getRanges().stream().mapToLong(RangeRead::partitionHash).distinct().count();
    List<Key> writtenKeys =
        writtenKeysByPosition.tailMap(record.getSnapshot(), false).values().stream()
            .flatMap(List::stream)
            .toList();
    var sortKeys =
        writtenKeys.stream()
            .filter(key -> key.getSortKeySize() > 0)
            .mapToInt(key -> key.getSortKeySize() + MAX_SORT_KEY_OVERHEAD_BYTES)
            .summaryStatistics();
    long fullGenerationCount = format.generationCount() - 1L;
    boolean mayEvictWrites =
        writtenKeys.size() > fullGenerationCount * format.writesPerGeneration();
    boolean mayEvictSortKeys =
        sortKeys.getSum() > fullGenerationCount * format.sortKeyBytesPerGeneration();
    return (record.hasKeyReads() && mayEvictWrites)
        || (partitionCount > 0 && (mayEvictWrites || mayEvictSortKeys))
        || partitionCount * sortKeys.getCount() > format.maxRangeSteps();
  }
}
