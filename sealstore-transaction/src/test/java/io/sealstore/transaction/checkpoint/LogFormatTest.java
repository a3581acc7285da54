package io.sealstore.transaction.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.ChangeFilter;
import io.sealstore.FeedDefinition;
import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.log.client.BarrierTime;
import io.sealstore.log.storage.EntryMerger;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.EntryVerdicts;
import io.sealstore.protocol.transaction.FeedKeys;
import io.sealstore.protocol.transaction.LogTime;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.RangeRead;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.SortKeyRange;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.protocol.transaction.Verdict;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkList;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import io.sealstore.transaction.file.VerdictPage;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchMerger;
import io.sealstore.transaction.format.BatchStamp;
import io.sealstore.transaction.format.PartReference;
import io.sealstore.transaction.format.SplitPayloadWriter;
import io.sealstore.transaction.format.TimeHistory;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.StoreSettings;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Compares one entry of each kind with the stored bytes of each format version, which existing logs
 * and backups hold. A difference needs a new version. Through the checkpoint, the comparison also
 * covers the key hashes, the verdicts and the sizes of {@link ReplayFormat#DEFAULT}.
 */
class LogFormatTest {
  private static final long BATCH_OFFSET = 5;
  private static final int CHUNK_BYTES = 1 << 20;
  private static final Key SEAT = Key.of("seat", "A", "1");
  private static final Key EVENT = Key.of("event", "A");
  private static final Key STOCK = Key.of("stock", "A", "1").toCounterKey();

  private static final String SPLIT_PART_OF_VERSION_TWO =
      "3000000002051b0000000000000000000000010007000000000000000800000000000000000000000100"
          + "000000000000000000009e051500000001050001000174700100004004d107000000000000";
  private static final String SPLIT_BATCH_OF_VERSION_TWO =
      "61000000020600000000e803000000000000010007000000000000000800000000000000010001000900"
          + "000000000000010000000100000000000000000000000000000001000000000001000039c7a8eeea43c5"
          + "a09e050000010000000000000001000000";

  private final List<String> lines = new ArrayList<>();

  /**
   * Replay must derive the stored checkpoint. Only the version in each entry's header has changed.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void replaysEarlierVersion(int version) throws IOException {
    List<String> stored = readLines(version);
    addDerivedLines(HexFormat.of().parseHex(stored.getFirst().substring("batch ".length())));

    assertThat(lines)
        .map(line -> line.replaceFirst("(?<=(Chunk|manifest|request) .{8})04", "0" + version))
        .isEqualTo(stored.stream().filter(line -> !line.matches("(part|splitBatch) .*")).toList());
  }

  @Test
  void encodesVersionFour() throws IOException {
    List<TransactionRecord> records = new ArrayList<>(createRecords());
    List<Mutation> writes =
        List.of(
            Mutation.ofPut(SEAT, new byte[] {4}, Duration.ofSeconds(1)), Mutation.ofExpiry(EVENT));
    records.add(
        new TransactionRecord(
            createId(6), 0, 0, ReadSet.EMPTY, writes, List.of(new CounterUpdate(STOCK, 1, 0, 11))));
    records.add(
        new TransactionRecord(
            createId(7),
            0,
            0,
            ReadSet.EMPTY,
            List.of(),
            List.of(new CounterUpdate(EVENT.toCounterKey(), 1, 0))));
    records.addAll(createTimedRecords());
    var time = new BarrierTime(BATCH_OFFSET - 1, 998, 1001);
    byte[] first =
        BatchEntry.encodeEntry(
            7, 8, new BatchStamp(1000, 1001, /* isMemoryFull= */ false), records.subList(0, 5));
    byte[] second =
        BatchEntry.encodeEntry(
            9,
            10,
            new BatchStamp(999, 1002, /* isMemoryFull= */ true, time),
            records.subList(5, records.size()));
    addDerivedLines(
        new BatchMerger()
            .mergeParts(
                List.of(
                    new EntryMerger.Part(first, new byte[0]),
                    new EntryMerger.Part(second, new byte[0]))));
    addLine(
        "part",
        BatchEntry.encodePart(
            7,
            8,
            new PartReference(1, 0),
            new SplitPayloadWriter(writes).encodeNextPart(CHUNK_BYTES)));
    addLine(
        "splitBatch",
        BatchEntry.encodeSplitBatch(
            7,
            8,
            new BatchStamp(1000, 1001, /* isMemoryFull= */ false),
            records.get(5),
            new PartReference(1, 1)));
    addLine("timeReset", BatchEntry.encodeTimeReset(time, 60_000));
    addLine(
        "timeImport",
        BatchEntry.encodeTimeImport(
            new TimeHistory(
                5, List.of(new LogTime.Reset(6, 9, 11)), new long[] {7, 10}, new long[] {7, 9})));
    Files.write(Path.of("target/log-format-4.txt"), lines);

    assertThat(lines).isEqualTo(readLines(4));
  }

  @Test
  void encodesVersionFive() throws IOException {
    var abort = new EntryVerdicts.SkippedRecord(1, new Outcome(Verdict.CONFLICT, 2, 3));
    var verdicts = new EntryVerdicts(7, List.of(abort), new long[] {4}, new long[] {6});
    addLine(
        "archive",
        ArchiveEntries.encodeEntry(
            new ArchiveEntries.ArchiveHeader(5, 8),
            new VerdictPage(0, 5, List.of(verdicts), new long[] {6})));
    var feed = new FeedDefinition("billing", new ChangeFilter(List.of("seat"), "A"), 1000);
    addLine("feedCounter", FeedKeys.createCounterName(feed).toCounterKey().getEncoded());
    Files.write(Path.of("target/log-format-5.txt"), lines);

    assertThat(lines).isEqualTo(readLines(5));
  }

  /** Its parts hold expiry times, and its split batch has no expiry base. */
  @Test
  void replaysSplitCommitOfVersionTwo() {
    assertThat(decodeExpiryTimes(SPLIT_PART_OF_VERSION_TWO, SPLIT_BATCH_OF_VERSION_TWO))
        .containsExactly(2001L);
  }

  @Test
  void replaysSplitCommitOfVersionThree() throws IOException {
    List<String> entries =
        readLines(3).reversed().stream()
            .map(line -> line.substring(line.indexOf(' ') + 1))
            .toList();

    assertThat(decodeExpiryTimes(entries.get(1), entries.get(0))).containsExactly(2001L, 0L);
  }

  private static List<Long> decodeExpiryTimes(String partHex, String batchHex) {
    byte[] part = HexFormat.of().parseHex(partHex);
    var batch = new BatchEntry(BucketRange.ALL);
    batch.decodeEntry(HexFormat.of().parseHex(batchHex));
    batch.decodeParts(List.of(part));
    List<Long> expiryTimes = new ArrayList<>();
    batch.emitMutations(
        batch.getSection().getRecord(0),
        1,
        (_, _, _, _, _, _, _, expiryMillis) -> expiryTimes.add(expiryMillis));
    return expiryTimes;
  }

  private static List<String> readLines(int version) throws IOException {
    try (InputStream input =
        LogFormatTest.class.getResourceAsStream("/log-format-" + version + ".txt")) {
      return new String(input.readAllBytes(), UTF_8).lines().toList();
    }
  }

  private void addDerivedLines(byte[] batch) {
    addLine("batch", batch);
    addChunks(batch);
    byte[] manifest =
        ChunkWriter.encodeManifest(
            new ManifestHeader(BucketRange.ALL, BATCH_OFFSET, batch.length, 1000),
            new ChunkList(1, new long[] {1, 2}, new long[] {6, 7}));
    addLine("manifest", manifest);
    addLine("request", CheckpointEntries.encodeRequest(/* fenceValue= */ 0));
  }

  private void addChunks(byte[] batch) {
    var header = new ChunkHeader(BucketRange.ALL, BATCH_OFFSET);
    var replayer = new Replayer(ReplayFormat.DEFAULT, BucketRange.ALL, new Metrics());
    try (var store = new RecordStore(StoreSettings.DEFAULT)) {
      replayer.applyBatch(BATCH_OFFSET, batch, store);
      ChunkWriter.encodeTableChunks(header, replayer, CHUNK_BYTES)
          .forEach(chunk -> addLine("tableChunk", chunk));
      ChunkWriter.encodeRecordChunks(header, store, CHUNK_BYTES)
          .forEach(chunk -> addLine("recordChunk", chunk));
    }
  }

  private void addLine(String name, byte[] bytes) {
    lines.add(name + " " + HexFormat.of().formatHex(bytes));
  }

  /** Returns a commit with every field, and a record for each verdict that the tables store. */
  private static List<TransactionRecord> createRecords() {
    long snapshot = Position.getSnapshotAt(BATCH_OFFSET - 1);
    var range = new SortKeyRange(new byte[] {'0'}, new byte[] {'9'});
    var reads =
        new ReadSet(
            new long[] {SEAT.getHash(), STOCK.getHash()},
            List.of(new RangeRead(SEAT.getPartitionHash(), range)));
    List<Mutation> writes =
        List.of(
            Mutation.ofPut(SEAT, new byte[] {1}),
            Mutation.ofPut(Key.of("seat", "A", "2"), new byte[0]),
            Mutation.ofDelete(Key.of("seat", "A", "3")),
            Mutation.ofPut(EVENT, new byte[] {2, 3}));
    List<CounterUpdate> increment = List.of(new CounterUpdate(STOCK, 10, 0));
    List<CounterUpdate> decrement = List.of(new CounterUpdate(STOCK, -11, 0));
    return List.of(
        new TransactionRecord(createId(1), 0, snapshot, reads, writes, increment),
        new TransactionRecord(createId(2), snapshot, snapshot, reads, writes, List.of()),
        new TransactionRecord(createId(3), 0, 0, ReadSet.EMPTY, List.of(), decrement),
        new TransactionRecord(createId(4), 0, Long.MAX_VALUE, ReadSet.EMPTY, List.of(), increment),
        TransactionRecord.ofCancellation(createId(5), snapshot));
  }

  /** Returns a pin, a record with every field of a validity, and a purge. */
  private static List<TransactionRecord> createTimedRecords() {
    TransactionRecord first = createRecords().getFirst();
    ReadSet reads = ReadSet.EMPTY.limitValidUntil(2000).withDeadline(3000, 0).withPinId(12);
    return List.of(
        TransactionRecord.ofPin(createId(8), 0, /* pinId= */ 11, first.reads()),
        new TransactionRecord(createId(9), 0, 0, reads, first.mutations(), List.of()),
        TransactionRecord.ofPurge(createId(10), 0, List.of(Key.of("hold", "A", "1"))));
  }

  private static TransactionId createId(int slot) {
    return new TransactionId(/* clientId= */ 9, slot, /* sequence= */ 10L + slot);
  }
}
