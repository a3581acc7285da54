package io.sealstore.transaction.format;

import io.sealstore.Position;
import io.sealstore.log.sequencer.BatchMerger;
import io.sealstore.log.sequencer.GrantFilter;
import io.sealstore.log.sequencer.GrantFilter.Decision;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionRecord;
import io.sealstore.transaction.format.FilterFormat.Refusal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A batch that a gateway sends to the sequencer, which merges it with others into one entry. */
public record RelayedBatch(long gatewayIncarnation, long batchId, List<Submission> submissions) {

  /** Implements {@link BatchMerger}. */
  public static BatchMerger.Merge mergeBatches(
      GrantFilter filter, long offset, List<byte[]> encodedBatches) {
    List<@Nullable RelayedBatch> batches = new ArrayList<>(encodedBatches.size());
    List<Submission> submissions = new ArrayList<>();
    for (byte[] encoded : encodedBatches) {
      RelayedBatch batch = tryDecode(encoded, Position.MAX_RECORDS_PER_ENTRY - submissions.size());
      batches.add(batch);
      submissions.addAll(batch == null ? List.of() : batch.submissions());
    }
    byte[] output = filter.filterRequest(offset, FilterFormat.encodeInput(submissions)).output();
    var entry = new EntryBuilder(FilterFormat.decodeRefusals(output, submissions.size()));
    List<@Nullable Decision> decisions = new ArrayList<>(batches.size());
    for (RelayedBatch batch : batches) {
      decisions.add(batch == null ? null : entry.addBatch(batch));
    }
    return new BatchMerger.Merge(entry.encodeEntry(), decisions);
  }

  private static @Nullable RelayedBatch tryDecode(byte[] encoded, int maxRecordCount) {
    try {
      RelayedBatch batch = RecordCodec.decode(RelayedBatch.class, encoded);
      return batch.submissions().size() <= maxRecordCount ? batch : null;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  /** Collects the records that passed, given the filter's refusals of all batches in order. */
  private static final class EntryBuilder {
    private final @Nullable Outcome[] outcomes;
    private final List<BatchOrigin> origins = new ArrayList<>();
    private final List<TransactionRecord> records = new ArrayList<>();
    private int outcomeIndex;

    EntryBuilder(@Nullable Outcome[] outcomes) {
      this.outcomes = outcomes;
    }

    Decision addBatch(RelayedBatch batch) {
      int firstIndex = records.size();
      List<Refusal> refusals = new ArrayList<>();
      for (int index = 0; index < batch.submissions().size(); index++) {
        Outcome refusal = outcomes[outcomeIndex++];
        if (refusal == null) {
          records.add(batch.submissions().get(index).transaction());
        } else {
          refusals.add(new Refusal(index, refusal));
        }
      }
      int passedCount = records.size() - firstIndex;
      if (passedCount > 0) {
        origins.add(
            new BatchOrigin(batch.gatewayIncarnation(), batch.batchId(), firstIndex, passedCount));
      }
      return new Decision(passedCount > 0, FilterFormat.encodeOutput(refusals));
    }

    byte @Nullable [] encodeEntry() {
      return records.isEmpty() ? null : BatchEntry.encode(origins, records);
    }
  }
}
