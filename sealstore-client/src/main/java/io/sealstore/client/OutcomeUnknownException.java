package io.sealstore.client;

/**
 * A commit was sent but its verdict is not known, or a request with a {@linkplain
 * IdempotencyKey#withDeadline deadline} has no outcome yet. It may have taken effect, or may still.
 * {@link SealstoreClient#resolveOutcome} gives the definite answer.
 */
public final class OutcomeUnknownException extends SealstoreException {
  private static final long serialVersionUID = 1;

  private final String transactionId;
  private final String detail;
  private final boolean isForgotten;

  /** Creates an exception whose message consists of both arguments. */
  public OutcomeUnknownException(String transactionId, String detail) {
    this(transactionId, detail, /* isForgotten= */ false);
  }

  /** Creates an exception with the given result of {@link #isForgotten}. */
  public OutcomeUnknownException(String transactionId, String detail, boolean isForgotten) {
    super(
        "the outcome"
            + (transactionId.isEmpty() ? "" : " of transactionId=" + transactionId)
            + " is unknown: "
            + detail);
    this.transactionId = transactionId;
    this.detail = detail;
    this.isForgotten = isForgotten;
  }

  /**
   * Returns the printable id that any client can pass to {@code resolveOutcome}. That of a feed's
   * acknowledgement is empty.
   */
  public String getTransactionId() {
    return transactionId;
  }

  /** Returns why the outcome is unknown. */
  public String getDetail() {
    return detail;
  }

  /**
   * Returns whether the cluster has forgotten the transaction or its idempotency key. It may have
   * taken effect, but no longer can, and another lookup is useless.
   */
  public boolean isForgotten() {
    return isForgotten;
  }
}
