package io.sealstore.transaction.sequencer;

import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.transaction.format.ConflictSection;
import io.sealstore.transaction.format.RecordView;
import io.sealstore.transaction.replay.RestoreFence;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the keys that the records of one request can write, whatever their verdicts will be
 * (rule 7).
 */
final class PassedWrites {
  private long[] keyHashes = new long[0];
  private int keyCount;

  /** A restore's fence changes the answer to a read of any key. */
  private boolean hasFenceUpdate;

  void addRecord(ConflictSection section, RecordView record) {
    int writeCount = record.getWriteEnd() - record.getWriteStart();
    int maxCount = keyCount + writeCount + record.getCounterUpdates().size();
    if (maxCount > keyHashes.length) {
      keyHashes = Arrays.copyOf(keyHashes, 2 * maxCount);
    }
    System.arraycopy(section.getHashes(), record.getWriteStart(), keyHashes, keyCount, writeCount);
    keyCount += writeCount;
    if (record.hasCounterUpdates()) {
      for (CounterUpdate update : record.getCounterUpdates()) {
        keyHashes[keyCount++] = update.key().getHash();
        hasFenceUpdate |= update.key().equals(RestoreFence.COUNTER_KEY);
      }
    }
  }

  /** Returns the hashes since the last call, or null if the records can affect every key. */
  long @Nullable [] takeHashes() {
    long[] hashes = hasFenceUpdate ? null : Arrays.copyOf(keyHashes, keyCount);
    keyCount = 0;
    hasFenceUpdate = false;
    return hashes;
  }
}
