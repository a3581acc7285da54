package io.sealstore.client;

/**
 * A transaction has failed. The subclass says whether it may have taken effect.
 *
 * <p>The asynchronous API records no stack trace, which would show only the event loop.
 */
public abstract sealed class SealstoreException extends RuntimeException
    permits NotAppliedException, OutcomeUnknownException {
  private static final long serialVersionUID = 1;

  SealstoreException(String message) {
    super(message);
  }

  @Override
  @SuppressWarnings("UnsynchronizedOverridesSynchronized") // It accesses no state.
  public final Throwable fillInStackTrace() {
    return this;
  }
}
