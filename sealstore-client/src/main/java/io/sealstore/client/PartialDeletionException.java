package io.sealstore.client;

/**
 * A deletion in several transactions failed after some had, or may have, committed. Repeating it is
 * safe: if the failed transaction still commits, it deletes only records that are unchanged since
 * it read them.
 */
public final class PartialDeletionException extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Creates an exception for the transaction that failed with {@code cause}. */
  public PartialDeletionException(long deletedCount, Throwable cause) {
    super(
        "the deletion stopped after deletedCount=" + deletedCount + ": " + cause.getMessage(),
        cause);
  }
}
