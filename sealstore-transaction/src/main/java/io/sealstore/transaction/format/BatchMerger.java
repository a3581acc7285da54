package io.sealstore.transaction.format;

import io.sealstore.Position;
import io.sealstore.log.client.BarrierTime;
import io.sealstore.log.storage.EntryMerger;
import io.sealstore.log.storage.EntryMerger.Part;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.log.FragmentCursor;
import io.sealstore.protocol.transaction.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Concatenates the records of staged {@link BatchEntry batches}, without the refused ones. Replicas
 * must agree on every byte, so the result belongs to the log format. An entry of another kind is
 * bound alone, and stays as it is.
 */
public final class BatchMerger implements EntryMerger {
  private final BatchEntry batch = new BatchEntry(BucketRange.ALL);

  @Override
  public byte[] mergeParts(List<Part> parts) {
    if (parts.size() == 1 && EntryKind.of(parts.getFirst().entry()) != EntryKind.BATCH) {
      return parts.getFirst().entry();
    }
    int headerBytes = 0;
    int totalBytes = 0;
    for (Part part : parts) {
      headerBytes += EntryKind.BATCH.getHeaderBody(part.entry()).limit();
      totalBytes += part.entry().length;
    }
    ByteBuffer section = Entries.wrap(new byte[Short.BYTES + headerBytes]).position(Short.BYTES);
    ByteBuffer fragments = Entries.wrap(new byte[totalBytes - headerBytes]);
    List<BatchOrigin> origins = new ArrayList<>(parts.size());
    int recordCount = 0;
    long timeMillis = 0;
    long passedMillis = 0;
    // The entry is obsolete if the stamp of any part is (rule 13).
    long barrierOffset = parts.isEmpty() ? 0 : Long.MAX_VALUE;
    for (Part part : parts) {
      int passedCount = copyPassedRecords(part, section, fragments);
      timeMillis = Math.max(timeMillis, batch.getTimeMillis());
      passedMillis = Math.max(passedMillis, batch.getBarrierTime().passedMillis());
      barrierOffset = Math.min(barrierOffset, batch.getBarrierTime().offset());
      BatchOrigin origin = batch.getOrigins().getFirst();
      origins.add(
          new BatchOrigin(origin.gatewayIncarnation(), origin.batchId(), recordCount, passedCount));
      recordCount += passedCount;
    }
    if (recordCount > Position.MAX_RECORDS_PER_ENTRY) {
      throw new MalformedDataException("recordCount=" + recordCount + " is too high for an entry");
    }
    section.putShort(0, (short) recordCount);
    var barrierTime = new BarrierTime(barrierOffset, passedMillis, Long.MAX_VALUE);
    var stamp = new BatchStamp(timeMillis, 0, /* isMemoryFull= */ false, barrierTime);
    return BatchEntry.allocateEntry(
            EntryKind.BATCH, stamp, origins, section.position(), fragments.position())
        .put(section.flip())
        .put(fragments.flip())
        .array();
  }

  /** Returns their count. */
  private int copyPassedRecords(Part part, ByteBuffer section, ByteBuffer fragments) {
    byte[] entry = part.entry();
    batch.decodeEntry(entry);
    if (batch.getOrigins().size() != 1) {
      throw new MalformedDataException("originCount=" + batch.getOrigins().size() + " is not 1");
    }
    int recordCount = batch.getSection().getRecordCount();
    @Nullable Outcome[] refusals = FilterFormat.decodeRefusals(part.filterOutput(), recordCount);
    var cursor = new FragmentCursor(entry);
    int passedCount = 0;
    for (int index = 0; index < recordCount; index++) {
      RecordView record = batch.getSection().getRecord(index);
      int startOffset = cursor.getOffset() + cursor.getSize();
      for (int run = record.getRunStart(); run < record.getRunEnd(); run++) {
        var _ = cursor.advance();
      }
      if (refusals[index] == null) {
        passedCount++;
        section.put(entry, record.getOffset(), record.getEndOffset() - record.getOffset());
        fragments.put(entry, startOffset, cursor.getOffset() + cursor.getSize() - startOffset);
      }
    }
    return passedCount;
  }
}
