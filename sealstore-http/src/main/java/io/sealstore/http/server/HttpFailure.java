package io.sealstore.http.server;

import io.sealstore.Key;
import io.sealstore.client.FailedPrecondition;
import io.sealstore.client.NotAppliedException;
import io.sealstore.client.OutcomeUnknownException;
import io.sealstore.client.PartialDeletionException;
import io.sealstore.client.VersionedRecord;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** The failure of one request, as its client sees it. */
public final class HttpFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** A message can quote the request. */
  private static final int MAX_MESSAGE_LENGTH = 500;

  /**
   * The JSON form of a failure.
   *
   * @param outcome {@code not_applied} or {@code unknown}
   * @param forgotten true if the transaction can no longer take effect or be resolved, else null
   * @param cause the refusal of this copy of a request whose outcome is unknown
   */
  public record ErrorBody(
      ErrorCode error,
      String outcome,
      String message,
      @Nullable Key key,
      @Nullable List<FailedCondition> failedConditions,
      @Nullable String transactionId,
      @Nullable Boolean forgotten,
      byte @Nullable [] storedResult,
      @Nullable Retry retry,
      @Nullable ErrorCode cause) {}

  /**
   * What a client does before the next attempt of its transaction.
   *
   * @param queued whether it must send {@code /v1/retry} first
   */
  public record Retry(String retryToken, boolean queued, int delayMillis) {}

  /** The JSON form of a {@link FailedPrecondition}. */
  public record FailedCondition(
      int index, long version, byte @Nullable [] value, @Nullable Long expiryTimeMillis) {
    private static FailedCondition of(FailedPrecondition failure) {
      return new FailedCondition(
          failure.index(),
          failure.version(),
          failure.record().map(VersionedRecord::value).orElse(null),
          failure
              .record()
              .flatMap(VersionedRecord::expiryTime)
              .map(Instant::toEpochMilli)
              .orElse(null));
    }
  }

  private final transient ErrorBody body;

  public HttpFailure(ErrorCode code, String message) {
    this(code, message, null, List.of(), null, /* isForgotten= */ false, null);
  }

  private HttpFailure(
      ErrorCode code,
      String message,
      @Nullable Key key,
      List<FailedPrecondition> failures,
      @Nullable String transactionId,
      boolean isForgotten,
      byte @Nullable [] storedResult) {
    this(
        new ErrorBody(
            code,
            code.isNotApplied() ? "not_applied" : "unknown",
            truncateMessage(message),
            key,
            failures.isEmpty() ? null : failures.stream().map(FailedCondition::of).toList(),
            transactionId,
            isForgotten ? true : null,
            storedResult,
            /* retry= */ null,
            /* cause= */ null));
  }

  private HttpFailure(ErrorBody body) {
    super(body.message(), null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    this.body = body;
  }

  public static HttpFailure ofConflict(@Nullable Key key, String message) {
    return new HttpFailure(
        ErrorCode.CONFLICT, message, key, List.of(), null, /* isForgotten= */ false, null);
  }

  /** Returns the failure of a request of which a copy may have taken effect, and none still can. */
  public static HttpFailure ofForgottenOutcome(String message) {
    return new HttpFailure(
        ErrorCode.OUTCOME_UNKNOWN, message, null, List.of(), null, /* isForgotten= */ true, null);
  }

  /**
   * Classifies {@code error}. If the request {@code canWrite}, its outcome is unknown unless the
   * client library excludes an effect. That reports a bad argument only before it sends a commit.
   */
  public static HttpFailure fromThrowable(Throwable error, boolean canWrite) {
    String message = String.valueOf(error.getMessage());
    return switch (error) {
      case CompletionException wrapper when wrapper.getCause() != null ->
          fromThrowable(wrapper.getCause(), canWrite);
      case HttpFailure failure -> failure;
      case NotAppliedException failure ->
          new HttpFailure(
              ErrorCode.fromReason(failure.getReason()),
              message,
              failure.getKey().orElse(null),
              failure.getFailedPreconditions(),
              null,
              /* isForgotten= */ false,
              failure.getStoredResult().orElse(null));
      case OutcomeUnknownException failure ->
          new HttpFailure(
                  ErrorCode.OUTCOME_UNKNOWN,
                  message,
                  null,
                  List.of(),
                  failure.getTransactionId().isEmpty() ? null : failure.getTransactionId(),
                  failure.isForgotten(),
                  null)
              .withDetails(
                  "unknown",
                  null,
                  failure.getCause() instanceof NotAppliedException refusal
                      ? ErrorCode.fromReason(refusal.getReason())
                      : null);
      case PartialDeletionException _ -> new HttpFailure(ErrorCode.OUTCOME_UNKNOWN, message);
      case IllegalArgumentException _ -> new HttpFailure(ErrorCode.INVALID_REQUEST, message);
      case IOException _ when !canWrite -> new HttpFailure(ErrorCode.UNAVAILABLE, message);
      default -> new HttpFailure(ErrorCode.INTERNAL_ERROR, "see the node's log");
    };
  }

  public HttpFailure withRetry(Retry retry) {
    return withDetails(body.outcome(), retry, body.cause());
  }

  private HttpFailure withDetails(
      String outcome, @Nullable Retry retry, @Nullable ErrorCode cause) {
    return new HttpFailure(
        new ErrorBody(
            body.error(),
            outcome,
            body.message(),
            body.key(),
            body.failedConditions(),
            body.transactionId(),
            body.forgotten(),
            body.storedResult(),
            retry,
            cause));
  }

  /** Returns this refusal of one copy of a write, which says nothing about its other copies. */
  HttpFailure withUnknownOutcome() {
    return withDetails("unknown", body.retry(), body.cause());
  }

  public ErrorCode getCode() {
    return body.error();
  }

  public ErrorBody toBody() {
    return body;
  }

  /** Keeps surrogate pairs whole, because strict JSON parsers reject half of one. */
  private static String truncateMessage(String message) {
    if (message.length() <= MAX_MESSAGE_LENGTH) {
      return message;
    }
    boolean splitsPair = Character.isLowSurrogate(message.charAt(MAX_MESSAGE_LENGTH));
    return message.substring(0, MAX_MESSAGE_LENGTH - (splitsPair ? 1 : 0));
  }
}
