package io.sealstore.transaction.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.sealstore.Key;
import io.sealstore.protocol.BucketRange;
import io.sealstore.transaction.store.RecordStore;
import io.sealstore.transaction.store.StoreSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordChunksTest {
  private static final int RECORD_COUNT = 2000;

  @Test
  void buildsEqualChunksFromEqualRecordsWithDifferentHistories() {
    try (var plain = new RecordStore(StoreSettings.DEFAULT);
        var withTombstones = new RecordStore(StoreSettings.DEFAULT)) {
      for (int index = 0; index < RECORD_COUNT; index++) {
        Key key = Key.of("table", "partition-" + index % 300, "live-" + index);
        plain.applyMutation(3 * index + 1, key, new byte[1]);
        withTombstones.applyMutation(3 * index + 1, key, new byte[1]);
        Key deletedKey = Key.of("table", "partition-" + index % 500, "deleted-" + index);
        withTombstones.applyMutation(3 * index + 2, deletedKey, new byte[1]);
        withTombstones.applyMutation(3 * index + 3, deletedKey, null);
      }

      assertThat(listChunks(withTombstones)).hasSizeGreaterThan(10).isEqualTo(listChunks(plain));
    }
  }

  private static List<ByteBuffer> listChunks(RecordStore store) {
    List<ByteBuffer> chunks = new ArrayList<>();
    for (var records = new RecordChunks(store.openVerifyingCursor(BucketRange.ALL));
        records.hasMoreRecords(); ) {
      ByteBuffer fragments = records.copyNextRecords(2048);
      if (fragments.hasRemaining()) {
        chunks.add(ByteBuffer.allocate(fragments.remaining()).put(fragments).flip());
      }
    }
    return chunks;
  }
}
