package io.sealstore.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.BatchStamp;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares replay of random logs with {@link ReplayModel}, across shards and across a restore. */
class ReplayerModelTest {
  private static final int ENTRY_COUNT = 400;
  private static final int MAX_COUNTER_COUNT = 4;
  private static final ReplayFormat NO_EVICTION =
      new ReplayFormat(10_000, 5, 200, 3, Integer.MAX_VALUE, MAX_COUNTER_COUNT);

  /** Most entries end in the generation in which they start, so {@link BatchSearch} applies. */
  private static final ReplayFormat LARGE_GENERATIONS =
      new ReplayFormat(10_000, 24, 200, 8, Integer.MAX_VALUE, MAX_COUNTER_COUNT);

  private static final ReplayFormat FREQUENT_EVICTION =
      new ReplayFormat(3, 7, 200, 5, Integer.MAX_VALUE, MAX_COUNTER_COUNT);

  static LongStream listSeeds() {
    return LongStream.range(0, 25);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void equalsModelWithoutEviction(long seed) {
    for (ReplayFormat format : List.of(NO_EVICTION, LARGE_GENERATIONS)) {
      Set<Verdict> verdicts = replayAgainstModel(seed, format, Set.of());

      assertThat(verdicts)
          .isEqualTo(EnumSet.complementOf(EnumSet.of(Verdict.SNAPSHOT_TOO_OLD, Verdict.RESTORING)));
    }
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void abortsButNeverCommitsBecauseOfEviction(long seed) {
    Set<Verdict> verdicts =
        replayAgainstModel(
            seed, FREQUENT_EVICTION, Set.of(Verdict.SNAPSHOT_TOO_OLD, Verdict.UNKNOWN));

    assertThat(verdicts).isEqualTo(EnumSet.complementOf(EnumSet.of(Verdict.RESTORING)));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void decidesEquallyAfterImportingSnapshotThatWasExportedDuringReplay(long seed) {
    var generator = new RandomRecords(seed);
    var original = new TestShard(FREQUENT_EVICTION, BucketRange.ALL);
    var restored = new TestShard(FREQUENT_EVICTION, BucketRange.ofShard(1, 2));
    long startOffset = 1 + 7 * seed;
    for (long offset = 1; offset <= startOffset; offset++) {
      original.applyBatch(offset, generator.createBatch(offset));
    }
    ReplaySnapshot snapshot = original.replayer.takeSnapshot();
    List<List<TransactionRecord>> batches = new ArrayList<>();
    List<List<Outcome>> outcomes = new ArrayList<>();
    for (long offset = startOffset + 1; offset <= ENTRY_COUNT; offset++) {
      batches.add(generator.createBatch(offset));
      outcomes.add(original.applyBatch(offset, batches.getLast()));
      if (snapshot.hasNextPart()) {
        restored.replayer.importPart(snapshot.exportNextPart(40));
      }
    }

    assertThat(snapshot.hasNextPart()).isFalse();
    for (int index = 0; index < batches.size(); index++) {
      assertThat(restored.applyBatch(startOffset + 1 + index, batches.get(index)))
          .isEqualTo(outcomes.get(index));
    }
    assertThat(restored.replayer.getDigest()).isEqualTo(original.replayer.getDigest());
    assertThat(restored.replayer.getLogBytes()).isEqualTo(original.replayer.getLogBytes());
  }

  /** Returns the verdicts that occurred. Only {@code inexactVerdicts} may differ from the model. */
  private static Set<Verdict> replayAgainstModel(
      long seed, ReplayFormat format, Set<Verdict> inexactVerdicts) {
    var generator = new RandomRecords(seed);
    var model = new ReplayModel();
    var first = new TestShard(format, BucketRange.ofShard(0, 2));
    var second = new TestShard(format, BucketRange.ofShard(1, 2));
    Set<Verdict> verdicts = EnumSet.noneOf(Verdict.class);
    for (long offset = 1; offset <= ENTRY_COUNT; offset++) {
      List<TransactionRecord> batch = generator.createBatch(offset);
      var stamp = new BatchStamp(0, 0, /* isMemoryFull= */ offset % 100 < 30);
      model.isMemoryFull = stamp.isMemoryFull();
      List<Outcome> outcomes = first.applyBatch(offset, stamp, batch);
      assertThat(second.applyBatch(offset, stamp, batch)).isEqualTo(outcomes);
      for (int index = 0; index < batch.size(); index++) {
        TransactionRecord record = batch.get(index);
        Outcome outcome = outcomes.get(index);
        boolean isFirstCopy = model.isFirstCopy(record);
        boolean mayBeInexact = isFirstCopy || outcome.verdict() == Verdict.UNKNOWN;
        if (!mayBeInexact || !inexactVerdicts.contains(outcome.verdict())) {
          assertThat(outcome)
              .isEqualTo(
                  model.decideRecord(record, Position.pack(offset, index), outcome.causeHash()));
        }
        if (isFirstCopy && outcome.verdict() != Verdict.UNKNOWN) {
          model.applyFirstCopy(record, outcome);
        }
        verdicts.add(outcome.verdict());
      }
      Map<Key, String> records = new TreeMap<>(first.records);
      records.putAll(second.records);
      assertThat(records).isEqualTo(model.getRecords());
      assertThat(first.records.size() + second.records.size()).isEqualTo(records.size());
    }
    assertThat(first.replayer.getDigest()).isEqualTo(second.replayer.getDigest());
    return verdicts;
  }
}
