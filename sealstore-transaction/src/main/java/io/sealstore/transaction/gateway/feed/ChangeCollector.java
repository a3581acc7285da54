package io.sealstore.transaction.gateway.feed;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.sealstore.Key;
import io.sealstore.Position;
import io.sealstore.protocol.message.ClientMessage.ChangeRequest;
import io.sealstore.protocol.transaction.ChangeRow;
import io.sealstore.protocol.transaction.CounterUpdate;
import io.sealstore.protocol.transaction.EntryVerdicts;
import io.sealstore.protocol.transaction.EntryVerdicts.SkippedRecord;
import io.sealstore.protocol.transaction.Mutation;
import io.sealstore.transaction.format.BatchEntry;
import io.sealstore.transaction.format.MutationSink;
import io.sealstore.transaction.format.RecordView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.LongArrayList;

/** Joins batches with their verdicts into the committed writes that one request selects. */
final class ChangeCollector {
  /** Exceeds the encoded size of a row without its key and value. */
  private static final int ROW_OVERHEAD_BYTES = 32;

  private final BatchEntry batch;
  private final long afterPosition;
  private final List<byte[]> tables;
  private final byte[] partitionPrefix;
  private final MutationSink sink = this::addMutation;
  private final List<ChangeRow> rows = new ArrayList<>();
  private final LongArrayList commitTimesMillis = new LongArrayList();
  private long sizeBytes;

  /** {@code batch} is a decoder for all buckets. */
  ChangeCollector(BatchEntry batch, ChangeRequest request) {
    this.batch = batch;
    this.afterPosition = request.afterPosition();
    this.tables = request.tables().stream().map(table -> table.getBytes(UTF_8)).toList();
    this.partitionPrefix = request.partitionPrefix().getBytes(UTF_8);
  }

  List<ChangeRow> getRows() {
    return rows;
  }

  long[] getCommitTimesMillis() {
    return commitTimesMillis.toLongArray();
  }

  long getSizeBytes() {
    return sizeBytes;
  }

  /** {@code parts} are the entries that {@code verdicts} names. */
  void addBatch(byte[] entry, EntryVerdicts verdicts, List<byte[]> parts) {
    batch.decodeEntry(entry);
    if (!parts.isEmpty()) {
      batch.decodeParts(parts);
    }
    List<SkippedRecord> skippedRecords = verdicts.skippedRecords();
    int skippedIndex = 0;
    int counterIndex = 0;
    for (int index = 0; index < batch.getSection().getRecordCount(); index++) {
      if (skippedIndex < skippedRecords.size()
          && skippedRecords.get(skippedIndex).index() == index) {
        skippedIndex++;
        continue;
      }
      RecordView record = batch.getSection().getRecord(index);
      long position = Position.pack(verdicts.offset(), index);
      batch.emitMutations(record, position, sink);
      if (!record.getCounterUpdates().isEmpty()) {
        for (Key key : listCounterKeys(record)) {
          addCounter(position, key, verdicts.counterValues()[counterIndex++]);
        }
      }
    }
  }

  private static List<Key> listCounterKeys(RecordView record) {
    return record.getCounterUpdates().stream().map(CounterUpdate::key).distinct().toList();
  }

  private void addCounter(long position, Key key, long value) {
    if (isSelected(position, key.getEncoded(), 0)) {
      byte[] bytes = ByteBuffer.allocate(Long.BYTES).putLong(value).array();
      addRow(
          new ChangeRow(position, key, false, bytes, Mutation.NO_EXPIRY, /* isExpired= */ false));
    }
  }

  private void addMutation(
      long position,
      byte[] bytes,
      int prefixOffset,
      int sortKeyOffset,
      int sortKeySize,
      int valueOffset,
      int valueSize,
      long expiryMillis) {
    if (isSelected(position, bytes, prefixOffset)) {
      Key key = MutationSink.copyKey(bytes, prefixOffset, sortKeyOffset, sortKeySize);
      byte[] value = Arrays.copyOfRange(bytes, valueOffset, valueOffset + Math.max(0, valueSize));
      addRow(
          new ChangeRow(
              position, key, valueSize < 0, value, expiryMillis, valueSize == MutationSink.EXPIRE));
    }
  }

  private void addRow(ChangeRow row) {
    if (rows.isEmpty() || rows.getLast().position() != row.position()) {
      commitTimesMillis.addLong(batch.getTimeMillis());
    }
    rows.add(row);
    sizeBytes += ROW_OVERHEAD_BYTES + row.key().getEncoded().length + row.value().length;
  }

  private boolean isSelected(long position, byte[] bytes, int keyOffset) {
    if (position <= afterPosition
        || Key.isInSystemTable(bytes, keyOffset)
        || !Key.hasPartitionPrefix(bytes, keyOffset, partitionPrefix)) {
      return false;
    }
    for (int index = 0; index < tables.size(); index++) {
      if (Key.isInTable(bytes, keyOffset, tables.get(index))) {
        return true;
      }
    }
    return tables.isEmpty();
  }
}
