package io.sealstore.client;

import io.sealstore.Position;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What a successful transaction returned, and its position in the order of all transactions. */
public final class TransactionResult<T extends @Nullable Object> {
  /** How a transaction succeeded. */
  public enum Kind {
    /** Its writes were committed. */
    COMMITTED,
    /** It wrote nothing. */
    READ_ONLY,
    /** An earlier transaction with the same idempotency key was committed instead. */
    DUPLICATE
  }

  private final Kind kind;
  private final @Nullable T value;
  private final Position position;
  private final List<Retry> retries;
  private final byte @Nullable [] storedResult;

  /** Creates a result. {@code value} is ignored for {@link Kind#DUPLICATE}. */
  public TransactionResult(
      Kind kind,
      @Nullable T value,
      Position position,
      List<Retry> retries,
      byte @Nullable [] storedResult) {
    this.storedResult = storedResult;
    this.kind = kind;
    this.value = value;
    this.position = position;
    this.retries = List.copyOf(retries);
  }

  /** Returns how the transaction succeeded. */
  public Kind kind() {
    return kind;
  }

  /**
   * Returns what the function returned in the last attempt.
   *
   * @throws IllegalStateException if this is a {@linkplain #isDuplicate duplicate}
   */
  @SuppressWarnings("NullAway") // Except in a duplicate, value is null only if T permits it.
  public T value() {
    if (isDuplicate()) {
      throw new IllegalStateException(
          "a duplicate of the commit at position=" + position + " has no value");
    }
    return value;
  }

  /**
   * Returns the position of the commit, whose value is the new version of each written record. For
   * a duplicate it is that of the first commit, and without writes that of the snapshot.
   */
  public Position position() {
    return position;
  }

  /**
   * Returns what the committed transaction, which for a duplicate is the first one, passed to
   * {@link WriteOperations#setStoredResult}.
   */
  public Optional<byte[]> storedResult() {
    return Optional.ofNullable(storedResult);
  }

  /** Returns the number of attempts, including the successful one. */
  public int attemptCount() {
    return retries.size() + 1;
  }

  /** Returns why each attempt before the successful one was repeated, in order. */
  public List<Retry> retries() {
    return retries;
  }

  /** Returns whether an earlier transaction with the same idempotency key was committed instead. */
  public boolean isDuplicate() {
    return kind == Kind.DUPLICATE;
  }

  @Override
  public String toString() {
    return kind
        + " at position="
        + position
        + ", attemptCount="
        + attemptCount()
        + ", value="
        + value;
  }
}
