package io.sealstore.transaction.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.sealstore.Key;
import io.sealstore.log.client.UploadSource;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.FileHash;
import io.sealstore.protocol.log.StoredFile;
import io.sealstore.transaction.store.ChangeCursor;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.StoreSettings;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Copies a store into layers while random writes continue, and reads the layers back. */
class LayerMergeTest {
  private static final int PARTITION_COUNT = 12;

  private final Map<CheckpointFile, byte[]> contentsByFile = new HashMap<>();
  private final List<CheckpointFile> layers = new ArrayList<>();
  private Random random = new Random(0);
  private long position;

  /** The lower limit of memory makes the store drop deleted keys. */
  @ParameterizedTest
  @CsvSource({"1, 1000000", "2, 1000000", "3, 1000000", "4, 1500", "5, 2500"})
  void yieldsExactlyTheRecordsThatLastCursorVisited(long seed, int maxUndoBytes) {
    random = new Random(seed);
    int deltaCount = 0;
    try (var store = new RecordStore(StoreSettings.ofTinySizes(maxUndoBytes))) {
      store.trackDeletedKeys();
      long baseSnapshot = ChangeCursor.NO_BASE;
      for (int round = 0; round < 60; round++) {
        writeRecords(store, 1 + random.nextInt(100));
        long startSnapshot = position;
        if (!store.hasDeletedKeys(BucketRange.ALL, baseSnapshot)
            || !tryAddLayer(store, baseSnapshot)) {
          layers.clear();
          startSnapshot = position;
          assertThat(tryAddLayer(store, ChangeCursor.NO_BASE)).isTrue();
        }
        deltaCount += layers.size() > 1 ? 1 : 0;
        baseSnapshot = startSnapshot;
        store.discardDeletedKeys(BucketRange.ALL, baseSnapshot);

        long expectedDigest = Arrays.stream(readIndex(layers.getLast()).bucketDigests()).sum();
        assertThat(computeDigest(HashRange.ofBuckets(BucketRange.ALL))).isEqualTo(expectedDigest);
        assertThat(sumPartitionDigests()).isEqualTo(expectedDigest);
      }
    }
    assertThat(deltaCount).isPositive();
  }

  @Test
  void detectsEveryDamagedByteOfBlock() {
    try (var store = new RecordStore(StoreSettings.ofTinySizes(4096))) {
      store.trackDeletedKeys();
      writeRecords(store, 20);
      assertThat(tryAddLayer(store, ChangeCursor.NO_BASE)).isTrue();
    }
    byte[] contents = contentsByFile.get(layers.getFirst());
    for (int offset = 0; offset < layers.getFirst().getIndexRange().position(); offset++) {
      contents[offset] = (byte) ~contents[offset];
      assertThatThrownBy(() -> computeDigest(HashRange.ofBuckets(BucketRange.ALL)))
          .isInstanceOf(MalformedDataException.class);
      contents[offset] = (byte) ~contents[offset];
    }
  }

  @Test
  void readsFileThatContinuesInNativeMemory() {
    var part = new ByteArray();
    part.reserveBytes(1 << 20);
    part.size = 1 << 20;
    try (var contents = new FileContents()) {
      for (int index = 0; index < 66; index++) {
        Arrays.fill(part.bytes, (byte) index);
        contents.addBytes(part);
      }

      assertThat(contents.readRange((64L << 20) - 1, 2)).containsExactly(63, 64);
      assertThat(contents.readRange((66L << 20) - 1, 1)).containsExactly(65);
    }
  }

  private void writeRecords(RecordStore store, int count) {
    for (int index = 0; index < count; index++) {
      Key partition = getPartition(random.nextInt(PARTITION_COUNT));
      int sortKey = random.nextInt(8);
      Key key = sortKey == 0 ? partition : partition.withSortKey(new byte[] {(byte) sortKey});
      byte[] value = new byte[random.nextInt(20)];
      random.nextBytes(value);
      store.applyMutation(++position, key, random.nextInt(3) == 0 ? null : value);
    }
  }

  /** Returns false if the cursor has lost tombstones. */
  private boolean tryAddLayer(RecordStore store, long baseSnapshot) {
    ChangeCursor cursor = store.openChangeCursor(BucketRange.ALL, baseSnapshot);
    try (var builder = new FileBuilder(BucketRange.ALL, /* blockBytes= */ 60)) {
      for (boolean hasMore = true; hasMore; ) {
        writeRecords(store, random.nextInt(5));
        var records = new RecordBuffer();
        hasMore = cursor.visitChanges(1 + random.nextInt(6), 1 + random.nextInt(200), records);
        builder.addRecords(records);
      }
      assertThat(cursor.matchesDigest()).isTrue();
      UploadSource upload = builder.finishFile(cursor.getBucketDigests());
      CheckpointFile file =
          builder.describeFile(new StoredFile(position, 0, upload.sizeBytes(), upload.hash()));
      upload
          .contents()
          .readRange(0, (int) upload.sizeBytes(), bytes -> contentsByFile.put(file, bytes));
      assertThat(FileHash.computeHash(contentsByFile.get(file))).isEqualTo(upload.hash());
      layers.add(file);
    }
    return !cursor.lacksTombstones();
  }

  private long sumPartitionDigests() {
    return IntStream.range(0, PARTITION_COUNT)
        .mapToLong(index -> getPartition(index).getPartitionHash())
        .map(hash -> computeDigest(new HashRange(hash, hash)))
        .sum();
  }

  private long computeDigest(HashRange range) {
    try (var store = new RecordStore(StoreSettings.ofTinySizes(4096))) {
      var merge = new LayerMerge(layers, this::readIndex, range);
      while (!merge.isFinished()) {
        for (BlockCursor cursor : merge.listCursors()) {
          if (cursor.needsFrames()) {
            cursor.setFrames(readRange(cursor.findNextRange(random.nextInt(400))));
          }
        }
        merge.runStep(1 + random.nextInt(300)).emitRecords(store.getRestoreSink());
      }
      return store.getDigest();
    }
  }

  private BlockIndex readIndex(CheckpointFile file) {
    return BlockIndex.decodeIndex(file, readRange(file.getIndexRange()));
  }

  private byte[] readRange(FileRange range) {
    CheckpointFile file =
        layers.stream().filter(each -> each.stored().equals(range.file())).findAny().orElseThrow();
    int from = (int) range.position();
    return Arrays.copyOfRange(contentsByFile.get(file), from, from + range.sizeBytes());
  }

  private static Key getPartition(int index) {
    return Key.of("table", "partition-" + index);
  }
}
