package io.sealstore.transaction.format;

import io.sealstore.protocol.Bytes;
import io.sealstore.protocol.codec.MalformedDataException;
import io.sealstore.protocol.codec.RecordCodec;
import io.sealstore.protocol.log.Entries;
import io.sealstore.protocol.transaction.Outcome;
import io.sealstore.protocol.transaction.TransactionRecord;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The input and output of the sequencer's filter. An instance is a reusable decoder of inputs.
 *
 * <pre>
 * input      = u8 version, conflict section, submission*
 * submission = u8 (isLastAttempt << 2 | isRefreshed << 1 | isResubmission),
 *              u8 priority, i64 reservationId
 * output     = nothing if every record passed, otherwise Refusals
 * </pre>
 */
public final class FilterFormat {
  private static final int IS_RESUBMISSION = 1;
  private static final int IS_REFRESHED = 2;
  private static final int IS_LAST_ATTEMPT = 4;
  private static final int PRIORITY_OFFSET = 1;
  private static final int RESERVATION_ID_OFFSET = 2;
  private static final int SUBMISSION_BYTES = 10;
  private static final byte[] NO_REFUSALS = {};

  /** The filter keeps the record at {@code recordIndex} of its input out of the log. */
  public record Refusal(int recordIndex, Outcome outcome) {}

  /** A non-empty output of the filter. */
  public record Refusals(List<Refusal> refusals) {}

  private final ConflictSection section = new ConflictSection();
  private int submissionsOffset;

  @SuppressWarnings("EnumOrdinal") // The order of the constants is part of the wire format.
  public static byte[] encodeInput(List<Submission> submissions) {
    List<TransactionRecord> records = new ArrayList<>(submissions.size());
    for (Submission submission : submissions) {
      records.add(submission.transaction());
    }
    int sizeBytes =
        1 + ConflictSection.computeSizeBytes(records) + records.size() * SUBMISSION_BYTES;
    ByteBuffer output = Entries.wrap(new byte[sizeBytes]).put(EntryKind.FORMAT_VERSION);
    ConflictSection.writeSection(output, records, /* isMemoryFull= */ false);
    for (Submission submission : submissions) {
      output
          .put(
              (byte)
                  ((submission.isResubmission() ? IS_RESUBMISSION : 0)
                      | (submission.isRefreshed() ? IS_REFRESHED : 0)
                      | (submission.contention().isLastAttempt() ? IS_LAST_ATTEMPT : 0)))
          .put((byte) submission.priority().ordinal())
          .putLong(submission.contention().reservationId());
    }
    return output.array();
  }

  public static byte[] encodeOutput(List<Refusal> refusals) {
    return refusals.isEmpty() ? NO_REFUSALS : RecordCodec.encode(new Refusals(refusals));
  }

  /** Returns for each record of the input its refusal, or null if it passed. */
  public static @Nullable Outcome[] decodeRefusals(byte[] output, int recordCount) {
    @Nullable Outcome[] outcomes = new Outcome[recordCount];
    if (output.length > 0) {
      for (Refusal refusal : RecordCodec.decode(Refusals.class, output).refusals()) {
        if (refusal.recordIndex() < 0 || refusal.recordIndex() >= recordCount) {
          throw new MalformedDataException(
              "recordIndex=" + refusal.recordIndex() + " is outside recordCount=" + recordCount);
        }
        outcomes[refusal.recordIndex()] = refusal.outcome();
      }
    }
    return outcomes;
  }

  /**
   * Decodes the non-empty {@code input} and returns its conflict section.
   *
   * @throws MalformedDataException if it is invalid
   */
  public ConflictSection decodeInput(byte[] input) {
    EntryKind.checkVersion(input[0]);
    submissionsOffset = section.decodeSection(input, 1);
    int expectedBytes = getSubmissionOffset(section.getRecordCount());
    if (input.length != expectedBytes) {
      throw new MalformedDataException(
          "inputBytes=" + input.length + " differs from expectedBytes=" + expectedBytes);
    }
    return section;
  }

  public boolean isResubmission(int recordIndex) {
    return (section.getBytes()[getSubmissionOffset(recordIndex)] & IS_RESUBMISSION) != 0;
  }

  public boolean isRefreshed(int recordIndex) {
    return (section.getBytes()[getSubmissionOffset(recordIndex)] & IS_REFRESHED) != 0;
  }

  /** Returns the record's priority as a number that is higher for a higher priority. */
  public int getPriorityLevel(int recordIndex) {
    return section.getBytes()[getSubmissionOffset(recordIndex) + PRIORITY_OFFSET];
  }

  public boolean isLastAttempt(int recordIndex) {
    return (section.getBytes()[getSubmissionOffset(recordIndex)] & IS_LAST_ATTEMPT) != 0;
  }

  public long getReservationId(int recordIndex) {
    return Bytes.getLong(
        section.getBytes(), getSubmissionOffset(recordIndex) + RESERVATION_ID_OFFSET);
  }

  private int getSubmissionOffset(int recordIndex) {
    return submissionsOffset + recordIndex * SUBMISSION_BYTES;
  }
}
