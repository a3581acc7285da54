package io.sealstore.transaction.format;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.RecordFormat;
import io.sealstore.protocol.transaction.SortKeyLists;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A gateway copies the bytes of a client into the log, so it must trust none of them. */
class ReceivedRecordTest {
  private static final long BASE_MILLIS = 5000;
  private static final TransactionId ID = new TransactionId(1, 2, 3);
  private static final Key SEAT = Key.of("seat", "A", "1");
  private static final Key HOLD = Key.of("hold", "7");
  private static final List<Mutation> WRITES =
      List.of(
          Mutation.ofPut(HOLD, new byte[] {1}, Duration.ofSeconds(1)),
          Mutation.ofPut(Key.of("seat", "A", "22"), new byte[0], Instant.ofEpochMilli(77)),
          Mutation.ofPut(SEAT, new byte[] {2, 3}, Duration.ofSeconds(2)),
          Mutation.ofDelete(Key.of("seat", "A")),
          Mutation.ofPut(SEAT, new byte[] {4}));

  static Stream<TransactionRecord> listRecords() {
    var range = new RangeRead(5, new SortKeyRange(new byte[] {1}, new byte[] {2, 3}));
    var reads = new ReadSet(new long[] {SEAT.getHash(), 9, HOLD.getHash()}, List.of(range));
    var update = new CounterUpdate(HOLD.toCounterKey(), 1, 0, 10);
    return Stream.of(
        new TransactionRecord(
            ID, 4, 5, reads.limitValidUntil(6).withDeadline(7, 8), WRITES, List.of(update)),
        new TransactionRecord(ID, 4, 4, ReadSet.EMPTY, WRITES.subList(3, 5), List.of()),
        TransactionRecord.ofPurge(ID, 4, List.of(SEAT, HOLD)),
        TransactionRecord.ofPin(ID, 4, 11, reads),
        TransactionRecord.ofCancellation(ID, 4));
  }

  @ParameterizedTest
  @MethodSource("listRecords")
  void decodesWhatWasSent(TransactionRecord sent) {
    TransactionRecord received = TransactionRecord.wrapEncoded(sent.getEncoded());

    assertThat(received)
        .usingRecursiveComparison()
        .ignoringFields("reads", "mutations")
        .isEqualTo(sent);
    assertThat(received.mutations()).usingRecursiveComparison().isEqualTo(sent.mutations());
    assertThat(received.reads())
        .usingRecursiveComparison()
        .ignoringFields("keyHashes")
        .isEqualTo(sent.reads());
    assertThat(received.reads().keyHashes()).containsExactlyInAnyOrder(sent.reads().keyHashes());
  }

  @Test
  void decodesMoreKeysThanAreMatchedOrFitOneRun() {
    List<Mutation> deletes =
        IntStream.range(0, 1000)
            .mapToObj(index -> Mutation.ofDelete(Key.of("seat", "A", "row-" + index % 990)))
            .toList();
    long[] hashes =
        deletes.reversed().stream().mapToLong(delete -> delete.key().getHash()).toArray();
    var sent = new TransactionRecord(ID, 4, 4, new ReadSet(hashes, List.of()), deletes, List.of());

    decodesWhatWasSent(sent);
    assertReplaysItsKeys(sent);
  }

  @ParameterizedTest
  @MethodSource("listRecords")
  void acceptsOnlyDamageThatReplayHandles(TransactionRecord sent) {
    int acceptedCount = 0;
    for (int bit = 0; bit < sent.getEncoded().length * Byte.SIZE; bit++) {
      byte[] damaged = sent.getEncoded().clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << bit % Byte.SIZE);
      TransactionRecord received;
      try {
        received = TransactionRecord.wrapEncoded(damaged);
      } catch (RuntimeException _) {
        continue;
      }
      assertReplaysItsKeys(received);
      acceptedCount++;
    }
    assertThat(acceptedCount).isGreaterThanOrEqualTo(RecordFormat.HASH_COUNT_OFFSET * Byte.SIZE);
  }

  @Test
  void rejectsWrittenHashWithoutKey() {
    var reads = new ReadSet(new long[] {SEAT.getHash()}, List.of());
    byte[] encoded = TransactionRecord.ofCancellation(ID, 4).withReads(reads).getEncoded();
    encoded[RecordFormat.WRITE_START_OFFSET] = 0;

    assertThatThrownBy(() -> TransactionRecord.wrapEncoded(encoded))
        .hasMessageContaining("writtenHashCount=1");
  }

  private static void assertReplaysItsKeys(TransactionRecord received) {
    byte[] entry =
        BatchEntry.encodeEntry(1, 1, new BatchStamp(0, BASE_MILLIS, false), List.of(received));
    var batch = new BatchEntry(BucketRange.ALL);
    batch.decodeEntry(entry);
    ConflictSection section = batch.getSection();
    RecordView record = section.getRecord(0);
    List<Key> keys = new ArrayList<>();
    List<Long> expiryTimes = new ArrayList<>();
    batch.emitMutations(
        record,
        1,
        (_, bytes, prefix, sortKey, sortKeySize, _, _, expiryMillis) -> {
          keys.add(MutationSink.copyKey(bytes, prefix, sortKey, sortKeySize));
          expiryTimes.add(expiryMillis);
        });

    List<Mutation> mutations = received.mutations();
    assertThat(keys).isEqualTo(mutations.stream().map(Mutation::key).toList());
    assertThat(expiryTimes)
        .isEqualTo(mutations.stream().map(ReceivedRecordTest::computeExpiryMillis).toList());
    assertThat(record.isMemoryFull()).isFalse();
    assertThat(record.hasValidity() || !received.hasTimeToLive()).isTrue();
    assertThat(record.isPin()).isEqualTo(received.isPin());
    if (received.isPurge()) {
      return; // A gateway refuses it.
    }
    assertThat(record.isPurge()).isFalse();
    assertThat(
            Arrays.copyOfRange(section.getHashes(), record.getWriteStart(), record.getWriteEnd()))
        .containsExactlyInAnyOrder(keys.stream().mapToLong(Key::getHash).toArray());
    for (int run = 0; run < section.getRunCount(); run++) {
      assertThat(keys)
          .map(key -> BucketRange.getBucket(key.getPartitionHash()))
          .contains(section.getBucket(run));
    }
    for (int list = 0; list < section.getListCount(); list++) {
      assertThat(keys)
          .map(Key::getPartitionHash)
          .contains(SortKeyLists.getPartitionHash(entry, section.getListOffset(list)));
    }
  }

  private static long computeExpiryMillis(Mutation mutation) {
    return mutation.millis()
        + (mutation.kind() == Mutation.Kind.PUT_WITH_TIME_TO_LIVE ? BASE_MILLIS : 0);
  }
}
