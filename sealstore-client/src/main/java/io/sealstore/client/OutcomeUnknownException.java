package io.sealstore.client;

/**
 * A commit was sent but its verdict is not known. It may have taken effect, or may still. {@link
 * SealstoreClient#resolveOutcome} gives the definite answer.
 */
public final class OutcomeUnknownException extends SealstoreException {
  private static final long serialVersionUID = 1;

  private final String transactionId;

  /** Creates an exception whose message consists of both arguments. */
  public OutcomeUnknownException(String transactionId, String detail) {
    super("the outcome of transactionId=" + transactionId + " is unknown: " + detail);
    this.transactionId = transactionId;
  }

  /** Returns the printable id that any client can pass to {@code resolveOutcome}. */
  public String getTransactionId() {
    return transactionId;
  }
}
