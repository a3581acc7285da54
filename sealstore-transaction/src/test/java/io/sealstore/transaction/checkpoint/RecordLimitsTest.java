package io.sealstore.transaction.checkpoint;

import static io.sealstore.Limits.MAX_PARTITION_KEY_BYTES;
import static io.sealstore.Limits.MAX_SORT_KEY_BYTES;
import static io.sealstore.Limits.MAX_TABLE_BYTES;
import static io.sealstore.Limits.MAX_TRANSACTION_BYTES;
import static io.sealstore.Limits.MAX_TRANSACTION_KEYS;
import static io.sealstore.Limits.MAX_VALUE_BYTES;
import static io.sealstore.transaction.checkpoint.ReaderCluster.getReaderId;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Named.named;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.VersionedValue;
import io.sealstore.transaction.reader.ReaderSettings;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Takes records at the documented limits through the log, a checkpoint and a restore. */
class RecordLimitsTest {
  private static final String TABLE = "t".repeat(MAX_TABLE_BYTES);
  private static final String READER_ID = getReaderId(0, 0);
  private static final int LONGEST_KEY_COUNT =
      MAX_TRANSACTION_BYTES / (createLongestKey(0, 0).getEncoded().length + 3 * Long.BYTES);

  private final ReaderCluster cluster = new ReaderCluster(ReaderSettings.DEFAULT);
  private long lastClientId;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  static List<Named<List<Mutation>>> listLargestTransactions() {
    return List.of(
        named(
            "longest keys, one partition",
            createPuts(LONGEST_KEY_COUNT, 1, index -> createLongestKey(0, index))),
        named(
            "longest keys, many partitions",
            createPuts(LONGEST_KEY_COUNT, 0, index -> createLongestKey(index, 0))),
        named(
            "largest values",
            createPuts(7, MAX_VALUE_BYTES, index -> createLongestKey(index % 2, index))),
        named(
            "most keys, one partition",
            createPuts(
                MAX_TRANSACTION_KEYS,
                300,
                index -> Key.of("t", "", index == 9_999 ? "" : "s" + index))),
        named(
            "most keys, no sort keys",
            createPuts(MAX_TRANSACTION_KEYS, 0, index -> Key.of("t", "p" + index))));
  }

  @ParameterizedTest
  @MethodSource("listLargestTransactions")
  void restoresValuesAndConflictHistory(List<Mutation> puts) {
    long[] hashes = puts.stream().mapToLong(put -> put.key().getHash()).toArray();
    long position = commitAndRestore(new ReadSet(hashes, List.of()), puts, List.of());

    for (Mutation put : puts) {
      VersionedValue value = readValue(put.key());
      assertThat(value.version()).isEqualTo(position);
      assertThat(value.value()).isEqualTo(put.value());
    }
    for (int index : new int[] {0, puts.size() / 2 - 1, puts.size() - 1}) {
      assertReadsConflict(puts.get(index).key());
    }
  }

  @Test
  void restoresCountersWithLongestKeys() {
    List<CounterUpdate> updates =
        IntStream.range(0, LONGEST_KEY_COUNT)
            .mapToObj(index ->
                new CounterUpdate(
                    createLongestKey(index % 3, index).toCounterKey(), Long.MAX_VALUE, 0))
            .toList();
    commitAndRestore(ReadSet.EMPTY, List.of(), updates);

    for (CounterUpdate update : updates) {
      assertThat(ByteBuffer.wrap(readValue(update.key()).value()).getLong())
          .isEqualTo(Long.MAX_VALUE);
    }
    assertThat(cluster.sumReaderMetrics("replay_counters")).isEqualTo(updates.size());
    assertReadsConflict(updates.getLast().key());
  }

  /** Returns the position of the commit. The restored checkpoint is of another shard count. */
  private long commitAndRestore(ReadSet reads, List<Mutation> puts, List<CounterUpdate> updates) {
    cluster.startReaders(2, 1);
    long position = Position.pack(cluster.log.getNextOffset(), 0);
    appendRecord(reads, puts, updates);
    cluster.requestCheckpoint(READER_ID);
    cluster.startReaders(1, 1);
    cluster.assertReadersEqualReference();
    assertThat(cluster.sumReaderMetrics("restore_starts_total")).isOne();
    return position;
  }

  /** Reads {@code key} at snapshot 0, alone and as a range. The adjacent range has no write. */
  private void assertReadsConflict(Key key) {
    byte[] sortKey = key.getSortKeyBytes();
    byte[] successor = Arrays.copyOf(sortKey, sortKey.length + 1);
    byte[] afterSuccessor = successor.clone();
    afterSuccessor[sortKey.length] = 1;

    assertThat(isCommitted(new ReadSet(new long[] {key.getHash()}, List.of()))).isFalse();
    assertThat(isCommitted(createRangeRead(key, sortKey, successor))).isFalse();
    assertThat(isCommitted(createRangeRead(key, successor, afterSuccessor))).isTrue();
  }

  private boolean isCommitted(ReadSet reads) {
    Key key = Key.of("probe", Long.toString(lastClientId));
    appendRecord(reads, List.of(Mutation.ofPut(key, new byte[1])), List.of());
    cluster.assertReadersEqualReference();
    return readValue(key).version() > 0;
  }

  private void appendRecord(ReadSet reads, List<Mutation> puts, List<CounterUpdate> updates) {
    var id = new TransactionId(++lastClientId, 0, 1);
    cluster.appendBatch(List.of(new TransactionRecord(id, 0, 0, reads, puts, updates)));
  }

  private VersionedValue readValue(Key key) {
    return cluster.getStore(READER_ID).getValue(key, Long.MAX_VALUE);
  }

  private static ReadSet createRangeRead(Key partition, byte[] from, byte[] to) {
    var read = new RangeRead(partition.getPartitionHash(), new SortKeyRange(from, to));
    return new ReadSet(new long[0], List.of(read));
  }

  private static List<Mutation> createPuts(
      int putCount, int valueBytes, IntFunction<Key> keyFactory) {
    var random = new Random(1);
    return IntStream.range(0, putCount)
        .mapToObj(index -> {
          byte[] value = new byte[valueBytes];
          random.nextBytes(value);
          return Mutation.ofPut(keyFactory.apply(index), value);
        })
        .toList();
  }

  private static Key createLongestKey(int partitionIndex, int sortIndex) {
    return Key.of(
        TABLE,
        ByteBuffer.allocate(MAX_PARTITION_KEY_BYTES).putInt(partitionIndex).array(),
        ByteBuffer.allocate(MAX_SORT_KEY_BYTES)
            .putInt(MAX_SORT_KEY_BYTES - Integer.BYTES, sortIndex)
            .array());
  }
}
