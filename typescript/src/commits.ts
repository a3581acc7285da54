import type { Deadline } from "./deadline.js";
import { hasReason, isGatewayFailure, isSingleCopyRefusal, NotAppliedError, OutcomeUnknownError } from "./errors.js";
import type { Gateways, RequestBody } from "./gateways.js";
import { type Bytes, checkOptions, copyBytes, encodeBytes, encodeInteger, type JsonBytes } from "./values.js";

/** Of all calls with this name, at most one commits. The first outcome is final, even a refusal. */
export interface IdempotencyKey {
  name: string;
  /** Nothing commits later. Every repeat needs the same one, so store it with the request. */
  deadline: Date;
  /** A repeat fails with the reason "idempotency_key_reused" if both calls have one and they differ. */
  fingerprint?: Bytes;
}

export interface CommitReply {
  position: string;
  duplicate: boolean;
  storedResult?: JsonBytes;
}

/** Only an outcome that the key stores holds for every call with it. */
const FINAL_KEY_REASONS = ["already_refused", "idempotency_key_reused", "out_of_bounds"];

export function encodeIdempotencyKey(key: IdempotencyKey): RequestBody {
  const { name, deadline, fingerprint } = key;
  if (!(deadline instanceof Date)) {
    throw new TypeError(`idempotencyKey.deadline=${deadline} is not a Date`);
  }
  checkOptions(key, "name", "deadline", "fingerprint");
  return {
    idempotencyKey: copyBytes(name).toString(),
    idempotencyDeadlineMillis: encodeInteger("deadline", deadline.getTime()),
    // The default fingerprint is the writes, which can differ between the runs of a function.
    ...(fingerprint === undefined ? { omitFingerprint: true } : { idempotencyFingerprint: encodeBytes(fingerprint) }),
  };
}

/** Returns the failure of a call with an idempotency key, another copy of which may still commit. */
export function convertKeyFailure(name: string, error: unknown, deadline: Deadline): unknown {
  return hasReason(error, ...FINAL_KEY_REASONS) || (hasReason(error, "permission_denied") && !deadline.mayHaveCopy)
    ? error
    : new OutcomeUnknownError(`the outcome of idempotencyKey=${name} is unknown: ${error}`, { cause: error });
}

/** A caller would take the id or the key's outcome of a call that the function has made for that of its own. */
export function wrapOutcomeOfOtherCall(error: unknown): unknown {
  if (!(error instanceof OutcomeUnknownError || hasReason(error, "already_refused", "idempotency_key_reused"))) {
    return error;
  }
  const message = `the function has thrown the failure of another call: ${error}`;
  return new NotAppliedError({ error: "cancelled", message }, error);
}

/** Commits without an idempotency key. A new id is used only once no copy with the previous one can take effect. */
export async function commitWithId(
  gateways: Gateways,
  request: RequestBody,
  firstId: string | undefined,
  deadline: Deadline,
): Promise<CommitReply> {
  for (let knownId = firstId; ; knownId = undefined) {
    const transactionId =
      knownId ?? (await gateways.sendRequest<{ transactionId: string }>("transaction-id", {}, deadline)).transactionId;
    try {
      return await gateways.sendOnce("commit", { ...request, transactionId }, deadline);
    } catch (error) {
      const isUnknown = error instanceof OutcomeUnknownError;
      if (isUnknown || isSingleCopyRefusal(error)) {
        const position = await resolveOutcome(gateways, transactionId, deadline);
        if (position !== undefined) {
          return { position, duplicate: false };
        }
      }
      if (!isUnknown && !isGatewayFailure(error)) {
        throw error;
      }
      await deadline.waitForRetry(error);
    }
  }
}

/** Returns the position of the commit, or undefined if it has had no effect and never will. */
export async function resolveOutcome(
  gateways: Gateways,
  transactionId: string,
  deadline: Deadline,
): Promise<string | undefined> {
  try {
    return (await gateways.sendRequest<{ position?: string }>("outcome", { transactionId }, deadline)).position;
  } catch (cause) {
    const message = `the outcome of transactionId=${transactionId} is unknown: ${cause}`;
    throw new OutcomeUnknownError(message, { transactionId, cause });
  }
}
