package io.sealstore.transaction.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.runtime.Metrics;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.protocol.transaction.ReadSet;
import io.sealstore.protocol.transaction.TransactionId;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.PartReference;
import io.sealstore.transaction.format.SplitPayloadWriter;
import io.sealstore.transaction.replay.ReplayFormat;
import io.sealstore.transaction.replay.Replayer;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.StoreSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class EntryValidatorTest {
  private static final ReplayFormat FORMAT = new ReplayFormat(4, 20, 600, 10, 100, 4);

  private final EntryValidator validator = new EntryValidator(FORMAT);
  private final ByteBuffer fragments =
      new SplitPayloadWriter(List.of(Mutation.ofPut(Key.of("t", "p"), new byte[10])))
          .encodeNextPart(100);

  @Test
  void acceptsPart() {
    assertThat(validator.isDecodable(encodePart())).isTrue();
  }

  @Test
  void refusesPartWithInvalidMutation() {
    int keySizeOffset = Entries.FRAGMENT_PREFIX_BYTES + 1;
    fragments.putShort(keySizeOffset, (short) 0);

    assertThat(validator.isDecodable(encodePart())).isFalse();
  }

  @Test
  void refusesEveryChunkThatLoaderCannotDecode() {
    var header = new CheckpointEntries.ChunkHeader(BucketRange.ALL, 1);
    var replayer = createReplayer();
    List<byte[]> tableChunks = new ArrayList<>();
    try (var store = new RecordStore(StoreSettings.ofTinySizes(4096))) {
      var record =
          new TransactionRecord(
              new TransactionId(1, 0, 1),
              0,
              0,
              ReadSet.EMPTY,
              List.of(Mutation.ofPut(Key.of("t", "p", "s"), new byte[10])),
              List.of());
      replayer.applyBatch(1, BatchEntry.encodeEntry(1, 1, List.of(record)), store);
      tableChunks.addAll(
          ChunkWriter.encodeTableChunks(
              new CheckpointEntries.ChunkHeader(BucketRange.NONE, 1), replayer, 1000));
      byte[] recordChunk = ChunkWriter.encodeRecordChunks(header, store, 1000).getFirst();
      assertRefusesDamage(recordChunk, chunk -> RecordChunks.restoreRecords(chunk, store));
    }
    for (byte[] tableChunk : tableChunks) {
      assertRefusesDamage(
          tableChunk, chunk -> createReplayer().importPart(CheckpointEntries.getMetadata(chunk)));
    }
  }

  @Test
  void refusesChunkThatIsNotCompressed() {
    var header = new CheckpointEntries.ChunkHeader(BucketRange.NONE, 1);

    assertThat(validator.isDecodable(ChunkWriter.encodeTableChunk(header, ByteBuffer.allocate(20))))
        .isFalse();
  }

  /** Inverts each byte of the only fragment of {@code plainChunk} in turn. */
  private void assertRefusesDamage(byte[] plainChunk, Consumer<byte[]> loader) {
    assertThat(validator.isDecodable(ChunkWriter.compressChunk(plainChunk))).isTrue();
    int refusalCount = 0;
    for (int offset = Entries.getHeader(plainChunk).limit() + Entries.FRAGMENT_PREFIX_BYTES;
        offset < plainChunk.length;
        offset++) {
      byte[] damaged = plainChunk.clone();
      damaged[offset] = (byte) ~damaged[offset];
      if (validator.isDecodable(ChunkWriter.compressChunk(damaged))) {
        loader.accept(damaged);
      } else {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
  }

  private static Replayer createReplayer() {
    return new Replayer(FORMAT, BucketRange.ALL, new Metrics());
  }

  private byte[] encodePart() {
    return BatchEntry.encodePart(1, 1, new PartReference(1, 0), fragments);
  }
}
