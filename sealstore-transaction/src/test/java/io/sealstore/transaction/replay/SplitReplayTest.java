package io.sealstore.transaction.replay;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.TagRange;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchStamp;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.format.PartReference;
import io.sealstore.transaction.format.SplitPayloadWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Replays split commits (rule 14) on three shards, each with only its own fragments. */
class SplitReplayTest {
  private static final int SHARD_COUNT = 3;
  private static final ReplayFormat FORMAT = new ReplayFormat(4, 1000, 50_000, 100, 100, 100);
  private static final BatchStamp STAMP = new BatchStamp(1000, 2000, /* isMemoryFull= */ false);
  private static final TransactionRecord RECORD = createRecord();

  private static final class Shards {
    final List<Replayer> replayers =
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> new Replayer(FORMAT, getBuckets(shard), new Metrics()))
            .toList();
    final List<String> writes = new ArrayList<>();
    long offset;

    /** Returns the verdicts, on which all shards must agree. */
    List<Verdict> applyEntry(byte[] entry) {
      offset++;
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        var tags = new TagRange(getBuckets(shard).from(), getBuckets(shard).to());
        replayers
            .get(shard)
            .applyBatch(offset, Entries.selectFragments(entry, tags), this::addWrite);
      }
      assertThat(replayers).map(Replayer::getDigest).containsOnly(replayers.getFirst().getDigest());
      return replayers.getFirst().collectOutcomes().stream().map(Outcome::verdict).toList();
    }

    private void addWrite(
        long position,
        byte[] bytes,
        int prefixOffset,
        int sortKeyOffset,
        int sortKeySize,
        int valueOffset,
        int valueSize,
        long expiryMillis) {
      Key key = MutationSink.copyKey(bytes, prefixOffset, sortKeyOffset, sortKeySize);
      String value =
          HexFormat.of().formatHex(bytes, valueOffset, valueOffset + Math.max(0, valueSize));
      writes.add("%s %d %s %d".formatted(key, valueSize, value, expiryMillis));
    }
  }

  private final Shards shards = new Shards();

  @ParameterizedTest
  @ValueSource(ints = {3, 17, 100, 1000, 100_000})
  void writesWhatUnsplitBatchWritesForAnyOrderAndCopiesOfParts(int partBytes) {
    var unsplit = new Shards();
    var _ = unsplit.applyEntry(BatchEntry.encodeEntry(1, 1, STAMP, List.of(RECORD)));
    List<byte[]> parts = encodeParts(/* uploadId= */ 1, partBytes);
    List<byte[]> copies = new ArrayList<>(parts);
    copies.addAll(parts);
    Collections.shuffle(copies, new Random(partBytes));
    copies.forEach(shards::applyEntry);
    assertThat(shards.writes).isEmpty();

    assertThat(applyRecord(/* uploadId= */ 1, parts)).isEqualTo(Verdict.COMMITTED);
    assertThat(shards.writes).hasSameSizeAs(RECORD.mutations()).isEqualTo(unsplit.writes);
    assertThat(shards.replayers).noneMatch(Replayer::hasParts);
    assertThat(applyRecord(/* uploadId= */ 1, parts)).isEqualTo(Verdict.COMMITTED);
    assertThat(shards.writes).isEqualTo(unsplit.writes);
  }

  @Test
  void decidesNothingIfAnyPartIsMissingAndCommitsLaterCopy() {
    int partCount = encodeParts(0, 500).size();
    for (int missingIndex = 0; missingIndex < partCount; missingIndex++) {
      List<byte[]> parts = encodeParts(/* uploadId= */ missingIndex, 500);
      parts.subList(0, missingIndex).forEach(shards::applyEntry);
      parts.subList(missingIndex + 1, partCount).forEach(shards::applyEntry);
      assertThat(applyRecord(missingIndex, parts)).isEqualTo(Verdict.UNKNOWN);
    }
    assertThat(shards.writes).isEmpty();

    List<byte[]> parts = encodeParts(/* uploadId= */ -1, 500);
    parts.forEach(shards::applyEntry);
    assertThat(applyRecord(/* uploadId= */ -1, parts)).isEqualTo(Verdict.COMMITTED);
  }

  @Test
  void takesSnapshotOnlyAfterDiscard() {
    List<byte[]> parts = encodeParts(/* uploadId= */ 1, 500);
    parts.forEach(shards::applyEntry);
    assertThatThrownBy(shards.replayers.getFirst()::takeSnapshot)
        .isInstanceOf(IllegalStateException.class);

    var _ = shards.applyEntry(BatchEntry.encodePartDiscard());
    assertThat(shards.replayers.getFirst().takeSnapshot().hasNextPart()).isTrue();
    assertThat(applyRecord(/* uploadId= */ 1, parts)).isEqualTo(Verdict.UNKNOWN);
  }

  @Test
  void evictsOldestUploadAtTheSameOffsetOnEveryShard() {
    List<byte[]> first = encodeParts(/* uploadId= */ 0, 500);
    long uploadBytes = first.stream().mapToLong(part -> part.length).sum();
    for (int uploadId = 0; uploadId <= FORMAT.getMaxPartBytes() / uploadBytes; uploadId++) {
      encodeParts(uploadId, 500).forEach(shards::applyEntry);
    }
    assertThat(applyRecord(/* uploadId= */ 0, first)).isEqualTo(Verdict.UNKNOWN);
    assertThat(applyRecord(/* uploadId= */ 1, first)).isEqualTo(Verdict.COMMITTED);
  }

  @Test
  void acceptsOrRefusesWholeEveryPartWithOneChangedByte() {
    byte[] part = encodeParts(/* uploadId= */ 1, 100_000).getFirst();
    byte[] record = BatchEntry.encodeSplitBatch(1, 1, STAMP, RECORD, new PartReference(1, 1));
    int refusalCount = 0;
    for (int index = 0; index < part.length; index++) {
      byte[] changed = part.clone();
      changed[index] ^= (byte) 0x81;
      var decoder = new BatchEntry(BucketRange.ALL);
      try {
        decoder.decodeEntry(changed);
        decoder.decodeEntry(record);
        decoder.decodeParts(List.of(changed));
      } catch (MalformedDataException _) {
        refusalCount++;
        continue;
      }
      decoder.emitMutations(decoder.getSection().getRecord(0), 1, shards::addWrite);
    }
    assertThat(refusalCount).isGreaterThan(RECORD.mutations().size());
  }

  private Verdict applyRecord(long uploadId, List<byte[]> parts) {
    var reference = new PartReference(uploadId, parts.size());
    return shards
        .applyEntry(BatchEntry.encodeSplitBatch(1, 1, STAMP, RECORD, reference))
        .getFirst();
  }

  private static List<byte[]> encodeParts(long uploadId, int partBytes) {
    var writer = new SplitPayloadWriter(RECORD.mutations());
    List<byte[]> parts = new ArrayList<>();
    while (writer.hasNextPart()) {
      var reference = new PartReference(uploadId, parts.size());
      parts.add(BatchEntry.encodePart(1, 1, reference, writer.encodeNextPart(partBytes)));
    }
    return parts;
  }

  private static BucketRange getBuckets(int shard) {
    return BucketRange.ofShard(shard, SHARD_COUNT);
  }

  private static TransactionRecord createRecord() {
    var random = new Random(1);
    List<Mutation> mutations = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      Key key = Key.of("t", "partition-" + index / 2, index % 4 == 0 ? "" : "key-" + index);
      byte[] value = new byte[index * index / 3];
      random.nextBytes(value);
      mutations.add(
          switch (index % 3) {
            case 0 ->
                index % 2 == 0
                    ? Mutation.ofPut(key, value)
                    : Mutation.ofPut(key, value, Instant.ofEpochMilli(index));
            case 1 -> Mutation.ofPut(key, value, Duration.ofSeconds(index));
            default -> Mutation.ofDelete(key);
          });
    }
    return new TransactionRecord(
        new TransactionId(1, 0, 1), 0, 0, ReadSet.EMPTY, mutations, List.of());
  }
}
