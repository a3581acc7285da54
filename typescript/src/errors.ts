import { decodeBytes, decodeKey, type JsonBytes, type JsonKey, type Key } from "./values.js";

/** The gateway's decision on the next attempt of a transaction. */
export interface Retry {
  retryToken: string;
  queued: boolean;
  delayMillis: number;
}

export interface Refusal {
  error: string;
  message: string;
  key?: JsonKey;
  storedResult?: JsonBytes;
  retry?: Retry;
}

/** The base class of the store's failures. */
export class SealstoreError extends Error {}

/** The call has had no effect and never will. */
export class NotAppliedError extends SealstoreError {
  override readonly name = "NotAppliedError";
  /** An error code of the HTTP API, "timeout" or "cancelled". */
  readonly reason: string;
  /** The key of the conflicting record, or of the counter that is out of bounds. */
  readonly key?: Key;
  /** With the reason "already_refused", that of the call that was refused. */
  readonly storedResult?: Buffer;
  /** @internal */
  readonly retry?: Retry;

  /** @internal */
  constructor(refusal: Refusal, cause?: unknown) {
    super(`reason=${refusal.error}: ${refusal.message}`, { cause });
    this.reason = refusal.error;
    this.key = refusal.key && decodeKey(refusal.key);
    this.storedResult = refusal.storedResult === undefined ? undefined : decodeBytes(refusal.storedResult);
    this.retry = refusal.retry;
  }
}

/** No connection could be opened, so no copy of the request exists. */
export class UnsentRequestError extends NotAppliedError {}

/** A commit was sent, and may have taken effect or may still do so. */
export class OutcomeUnknownError extends SealstoreError {
  override readonly name = "OutcomeUnknownError";
  /** The argument of Client.resolveOutcome. Without one, repeat the call. */
  readonly transactionId?: string;
  /** Whether the cluster no longer knows the outcome. The commit can then no longer take effect. */
  readonly isForgotten: boolean;

  /** @internal */
  constructor(message: string, details: { transactionId?: string; isForgotten?: boolean; cause?: unknown }) {
    super(message, { cause: details.cause });
    this.transactionId = details.transactionId;
    this.isForgotten =
      details.isForgotten ?? (details.cause instanceof OutcomeUnknownError && details.cause.isForgotten);
  }
}

/** Every gateway would now refuse the request, but an earlier copy may still take effect. */
class RefusedCopyError extends OutcomeUnknownError {}

/** With one of these as its cause, a repeat of the request would have the same unknown outcome. */
const LASTING_CAUSES = ["quota_exceeded", "already_refused", "idempotency_key_reused"];

/** Returns the failure that the body of a gateway's error describes. */
export function decodeFailure(url: URL, body: string): SealstoreError {
  const failure: Refusal & { outcome?: string; forgotten?: boolean; cause?: string } = JSON.parse(body);
  const UnknownError = LASTING_CAUSES.includes(failure.cause ?? "") ? RefusedCopyError : OutcomeUnknownError;
  return failure.outcome === "not_applied"
    ? new NotAppliedError(failure)
    : new UnknownError(`url=${url}: ${body}`, { isForgotten: failure.forgotten === true });
}

export function hasReason(error: unknown, ...reasons: string[]): error is NotAppliedError {
  return error instanceof NotAppliedError && reasons.includes(error.reason);
}

/** Returns whether another gateway, or the same one later, could give another answer. */
export function isGatewayFailure(error: unknown): boolean {
  return hasReason(error, "overloaded", "unavailable")
    ? error.retry === undefined
    : error instanceof OutcomeUnknownError && !error.isForgotten && !(error instanceof RefusedCopyError);
}

/** Returns whether a copy of the refused request, which a proxy may have sent, could take effect. */
export function isSingleCopyRefusal(error: unknown): boolean {
  return (
    !(error instanceof UnsentRequestError) &&
    hasReason(error, "overloaded", "unavailable", "disk_full", "memory_full", "quota_exceeded")
  );
}
