package io.sealstore.transaction.format;

import io.sealstore.Position;
import io.sealstore.log.client.BarrierTime;
import io.sealstore.log.storage.EntryMerger;
import io.sealstore.log.storage.EntryMerger.Part;
import io.sealstore.protocol.BucketRange;
import io.sealstore.protocol.codec.MalformedDataException;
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
  private final ByteRanges records = new ByteRanges();
  private final ByteRanges fragments = new ByteRanges();

  /** Reads no payload, because the replica validates the result before it stores it. */
  @Override
  public byte[] mergeParts(List<Part> parts) {
    if (parts.size() == 1 && EntryKind.of(parts.getFirst().entry()) != EntryKind.BATCH) {
      return parts.getFirst().entry();
    }
    try {
      return mergeBatches(parts);
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedDataException("invalid fragments: " + e.getMessage(), e);
    } finally {
      records.clear();
      fragments.clear();
    }
  }

  private byte[] mergeBatches(List<Part> parts) {
    List<BatchOrigin> origins = new ArrayList<>(parts.size());
    int recordCount = 0;
    long timeMillis = 0;
    long passedMillis = 0;
    // The entry is obsolete if the stamp of any part is (rule 13).
    long barrierOffset = parts.isEmpty() ? 0 : Long.MAX_VALUE;
    for (Part part : parts) {
      int passedCount = selectPassedRecords(part);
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
    var barrierTime = new BarrierTime(barrierOffset, passedMillis, Long.MAX_VALUE);
    var stamp = new BatchStamp(timeMillis, 0, /* isMemoryFull= */ false, barrierTime);
    ByteBuffer output =
        BatchEntry.allocateEntry(
            EntryKind.BATCH,
            stamp,
            origins,
            Short.BYTES + records.getSizeBytes(),
            fragments.getSizeBytes());
    records.copyTo(output.putShort((short) recordCount));
    fragments.copyTo(output);
    return output.array();
  }

  /** Returns their count. */
  private int selectPassedRecords(Part part) {
    byte[] entry = part.entry();
    batch.decodeHeader(entry);
    if (batch.getKind() != EntryKind.BATCH || batch.getOrigins().size() != 1) {
      throw new MalformedDataException(
          "entryKind=%s with originCount=%s cannot be merged"
              .formatted(batch.getKind(), batch.getOrigins().size()));
    }
    int recordCount = batch.getSection().getRecordCount();
    @Nullable Outcome[] refusals = FilterFormat.decodeRefusals(part.filterOutput(), recordCount);
    var cursor = new FragmentCursor(entry);
    int passedCount = 0;
    for (int index = 0; index < recordCount; index++) {
      RecordView record = batch.getSection().getRecord(index);
      int startOffset = cursor.getEndOffset();
      for (int run = record.getRunStart(); run < record.getRunEnd(); run++) {
        if (!cursor.advance()) {
          throw new MalformedDataException("run=" + run + " has no fragment");
        }
      }
      if (refusals[index] == null) {
        passedCount++;
        records.addRange(entry, record.getOffset(), record.getEndOffset());
        fragments.addRange(entry, startOffset, cursor.getEndOffset());
      }
    }
    return passedCount;
  }
}
