package io.sealstore.http.server;

import com.fasterxml.jackson.annotation.JsonValue;
import io.sealstore.client.NotAppliedException;
import java.util.Locale;

/** Why a request failed, and the HTTP status that says so. */
public enum ErrorCode {
  INVALID_REQUEST(400),
  PERMISSION_DENIED(403),
  FOREIGN_ORIGIN(403),
  NOT_FOUND(404),
  METHOD_NOT_ALLOWED(405),
  CONDITION_FAILED(409),
  OUT_OF_BOUNDS(409),
  CONFLICT(409),
  ALREADY_REFUSED(409),
  POSITION_TRIMMED(410),
  BODY_TOO_LARGE(413),
  UNSUPPORTED_MEDIA_TYPE(415),
  IDEMPOTENCY_KEY_REUSED(422),
  QUOTA_EXCEEDED(429),
  INTERNAL_ERROR(500),
  OVERLOADED(503),
  UNAVAILABLE(503),
  OUTCOME_UNKNOWN(504),
  DISK_FULL(507),
  MEMORY_FULL(507);

  private final int status;

  ErrorCode(int status) {
    this.status = status;
  }

  static ErrorCode fromReason(NotAppliedException.Reason reason) {
    return switch (reason) {
      case CONFLICT, SNAPSHOT_TOO_OLD, CANCELLED -> CONFLICT;
      case CONDITION_FAILED -> CONDITION_FAILED;
      case ALREADY_REFUSED -> ALREADY_REFUSED;
      case OUT_OF_BOUNDS -> OUT_OF_BOUNDS;
      case IDEMPOTENCY_KEY_REUSED -> IDEMPOTENCY_KEY_REUSED;
      case OVERLOADED -> OVERLOADED;
      case QUOTA_EXCEEDED -> QUOTA_EXCEEDED;
      case DISK_FULL -> DISK_FULL;
      case MEMORY_FULL -> MEMORY_FULL;
      case TIMEOUT, CLOSED, UNSUPPORTED_VERSION -> UNAVAILABLE;
      case INVALID_REQUEST -> INVALID_REQUEST;
      case POSITION_TRIMMED -> POSITION_TRIMMED;
      case PERMISSION_DENIED -> PERMISSION_DENIED;
    };
  }

  public int getStatus() {
    return status;
  }

  /** Returns whether a request that failed with this code certainly has had no effect. */
  boolean isNotApplied() {
    return this != OUTCOME_UNKNOWN && this != INTERNAL_ERROR;
  }

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
