package io.sealstore.transaction.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.FragmentCursor;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkHeader;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ChunkList;
import io.sealstore.transaction.checkpoint.CheckpointEntries.ManifestHeader;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.BatchStamp;
import io.sealstore.transaction.replay.RandomRecords;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.StoreSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Restores damaged checkpoints of the older formats. Each is accepted, or rejected as malformed.
 */
class ChunkLoaderFuzzTest {
  private static final int INPUT_COUNT = 3000;
  private static final int START_OFFSET = 20;
  private static final StoreSettings SETTINGS = StoreSettings.ofTinySizes(1 << 16);
  private static final ReplayFormat FORMAT = new ReplayFormat(3, 20, 400, 20, 100, 1 << 10);

  private final List<byte[]> entries = createCheckpoint();
  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void acceptsOrRejectsMutatedEntries() {
    loadCheckpoint(/* damagedIndex= */ -1);
    int acceptedCount = 0;
    for (int count = 0; count < INPUT_COUNT; count++) {
      try {
        loadCheckpoint(count % entries.size());
        acceptedCount++;
      } catch (MalformedDataException e) {
        assertThat(e.getMessage()).isNotBlank();
      }
    }

    // Otherwise the mutations would test nothing behind the first check, or nothing at all.
    assertThat(acceptedCount).isBetween(INPUT_COUNT / 20, INPUT_COUNT * 19 / 20);
  }

  /** Returns the plain chunks after {@link #START_OFFSET}, and then their manifest. */
  private static List<byte[]> createCheckpoint() {
    Replayer replayer = createReplayer();
    var generator = new RandomRecords(1);
    try (var store = new RecordStore(SETTINGS)) {
      for (int offset = 1; offset <= START_OFFSET; offset++) {
        var stamp = new BatchStamp(0, 0, /* isMemoryFull= */ false);
        replayer.applyBatch(
            offset, BatchEntry.encodeEntry(1, offset, stamp, generator.createBatch(offset)), store);
      }
      var header = new ChunkHeader(BucketRange.ALL, START_OFFSET);
      List<byte[]> entries = new ArrayList<>(ChunkWriter.encodeTableChunks(header, replayer, 512));
      int tableChunkCount = entries.size();
      entries.addAll(ChunkWriter.encodeRecordChunks(header, store, 512));
      long[] offsets =
          LongStream.rangeClosed(START_OFFSET + 1, START_OFFSET + entries.size()).toArray();
      var chunks =
          new ChunkList(tableChunkCount, LongStream.of(offsets).map(_ -> 1).toArray(), offsets);
      entries.add(
          ChunkWriter.encodeManifest(
              new ManifestHeader(BucketRange.ALL, START_OFFSET, 0, 0), chunks));
      return entries;
    }
  }

  private static Replayer createReplayer() {
    return new Replayer(FORMAT, BucketRange.ALL, new Metrics());
  }

  private void loadCheckpoint(int damagedIndex) {
    var catalog = new CheckpointCatalog();
    catalog.addManifest(/* epoch= */ 1, START_OFFSET + entries.size(), entries.getLast());
    EntrySource source =
        (_, offset, tags, consumer) -> {
          long index = offset - START_OFFSET - 1;
          if (index < 0 || index >= entries.size()) {
            throw new MalformedDataException("offset=" + offset + " has no entry");
          }
          byte[] entry = Entries.selectFragments(entries.get((int) index), tags).clone();
          if (index == damagedIndex) {
            damageFragments(entry);
          }
          // The checksum of a frame would reject every later mutation.
          consumer.accept(index == entries.size() - 1 ? entry : ChunkWriter.compressChunk(entry));
        };
    Replayer replayer = createReplayer();
    try (var store = new RecordStore(SETTINGS)) {
      assertThat(
              new ChunkLoader(source, replayer, store)
                  .startLoading(RestorePlan.create(catalog, BucketRange.ALL)))
          .isTrue();
      // The next checkpoint must be able to write whatever was accepted.
      var _ = ChunkWriter.encodeTableChunks(new ChunkHeader(BucketRange.ALL, 1), replayer, 512);
    }
  }

  private void damageFragments(byte[] entry) {
    for (var fragment = new FragmentCursor(entry); fragment.advance(); ) {
      for (int count = random.nextInt(1, 3); count > 0; count--) {
        int index = fragment.getOffset() + random.nextInt(fragment.getSize());
        entry[index] ^= (byte) (random.nextBoolean() ? 1 << random.nextInt(8) : random.nextInt());
      }
    }
  }
}
