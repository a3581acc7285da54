package io.sealstore.checker.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One attempt of one transaction, as its client observed it. A client runs one call at a time, and
 * all times come from one monotonic clock.
 *
 * @param id unique in the history, and the element that the operation appends
 * @param invokeNanos the start of the call, which all attempts of a call share
 * @param position the reported position of the commit or snapshot, or 0 if none was reported
 * @param appendedKeys the lists to which the operation appends its id
 * @param counterDelta what it adds to the counter, whose minimum is 0
 * @param counterValue the value of the counter, if the operation read it
 * @param lookups the answers to later outcome lookups: the commit's position, or 0 for not applied
 */
@SuppressWarnings("ArrayRecordComponent")
public record Operation(
    int id,
    int client,
    OperationType type,
    Status status,
    long invokeNanos,
    long completeNanos,
    long position,
    List<ListRead> reads,
    int[] appendedKeys,
    long counterDelta,
    @Nullable Long counterValue,
    List<Long> lookups) {

  /** What the client asked for. */
  public enum OperationType {
    /** Reads lists by key and appends to some of them. */
    APPEND,
    /** Scans a range of lists and appends to a list that it may not have scanned. */
    SCAN_APPEND,
    /** Appends to lists if their versions are those that the client's previous operation read. */
    CONDITIONAL_APPEND,
    /** Adds to the counter and creates a new list, without reading anything. */
    COUNTER_ADD,
    /** Reads lists in a read-write transaction, then returns or throws without a write. */
    DECLINED,
    /** Reads lists, a range and the counter in a read-only transaction. */
    READ,
    /** The same, but it needs to include only the client's own commits. */
    STALE_READ,
    /** One page of the scan after all other operations. A list in no page is empty. */
    FINAL_READ
  }

  /** What the client was told. */
  public enum Status {
    /** The writes were committed. */
    COMMITTED,
    /** The operation wrote nothing, and its reads were returned to the caller. */
    READ_ONLY,
    /** The operation certainly had no effect. */
    ABORTED,
    /** It had no effect because a list did not have the expected version. */
    CONDITION_FAILED,
    /** It had no effect because the counter would have become negative. */
    OUT_OF_BOUNDS,
    /** The client reported the outcome as unknown. */
    UNKNOWN,
    /** The call did not return, even long after its timeout. */
    NO_REPLY;

    /** Returns whether the client was told neither that it took effect nor that it did not. */
    public boolean isIndeterminate() {
      return this == UNKNOWN || this == NO_REPLY;
    }

    /** Returns whether the call returned a result. */
    public boolean isSuccess() {
      return this == COMMITTED || this == READ_ONLY;
    }
  }

  @Override
  public String toString() {
    return "operation=" + id + " (" + type + ", " + status + ", position=" + position + ")";
  }
}
