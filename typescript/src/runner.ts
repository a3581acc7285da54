import { Attempt } from "./attempt.js";
import {
  type CommitReply,
  commitWithId,
  convertKeyFailure,
  encodeIdempotencyKey,
  type IdempotencyKey,
  wrapOutcomeOfOtherCall,
} from "./commits.js";
import type { Deadline } from "./deadline.js";
import { hasReason, NotAppliedError, type Retry } from "./errors.js";
import type { Gateways, RequestBody } from "./gateways.js";
import { Transaction } from "./transaction.js";
import { decodeBytes, type JsonBytes } from "./values.js";
import { WorkTracker } from "./work-tracker.js";

/** A duplicate has only what the first commit stored. The position is undefined without writes. */
export type TransactionResult<Value> =
  | { isDuplicate: false; value: Value; position?: bigint; storedResult?: Buffer }
  | { isDuplicate: true; value?: undefined; position: bigint; storedResult?: Buffer };

export type TransactionFunction<Value> = (transaction: Transaction) => Value | Promise<Value>;

/** The retry loop of one call. The gateway decides whether and when an attempt follows. */
export class TransactionRunner<Value> {
  readonly #gateways: Gateways;
  readonly #deadline: Deadline;
  readonly #function: TransactionFunction<Value>;
  readonly #key?: { name: string; fields: RequestBody };

  constructor(gateways: Gateways, deadline: Deadline, run: TransactionFunction<Value>, key?: IdempotencyKey) {
    this.#gateways = gateways;
    this.#deadline = deadline;
    this.#function = run;
    this.#key = key === undefined ? undefined : { name: key.name, fields: encodeIdempotencyKey(key) };
  }

  async runTransaction(): Promise<TransactionResult<Value>> {
    const outcome = await this.#runAttempts().catch((error) => {
      throw this.#key ? convertKeyFailure(this.#key.name, error, this.#deadline) : error;
    });
    if (outcome.status === "rejected") {
      throw wrapOutcomeOfOtherCall(outcome.reason);
    }
    return outcome.value;
  }

  /** The outcome is rejected for an error of a function that has had no effect. */
  async #runAttempts(): Promise<PromiseSettledResult<TransactionResult<Value>>> {
    for (let retryToken: string | null = null, hasQueued = false; ;) {
      const attempt: Attempt = new Attempt(this.#gateways, this.#deadline, retryToken);
      const transaction = new Transaction(attempt);
      let retry: Retry;
      try {
        return await this.#runAttempt(attempt, transaction, hasQueued);
      } catch (error) {
        if (!(error instanceof NotAppliedError && error.retry)) {
          throw error;
        }
        this.#deadline.lastFailure = error;
        retry = error.retry;
      }
      hasQueued = retry.queued;
      while (retry.queued) {
        const claim = {
          ...attempt.encodeReadSet(),
          ...transaction.encodeWrittenKeys(),
          idempotencyKey: this.#key?.name,
        };
        retry = await this.#sendRequest("retry", { ...claim, options: { retryToken: retry.retryToken } });
      }
      await this.#deadline.waitFor(retry.delayMillis);
      retryToken = retry.retryToken;
    }
  }

  async #runAttempt(
    attempt: Attempt,
    transaction: Transaction,
    hasQueued: boolean,
  ): Promise<PromiseSettledResult<TransactionResult<Value>>> {
    let [run] = await Promise.allSettled([this.#runFunction(attempt, transaction)]);
    if (attempt.readFailure) {
      throw attempt.readFailure;
    }
    if (run.status === "fulfilled" && transaction.storedResult && !this.#key) {
      run = { status: "rejected", reason: new TypeError("setStoredResult needs an idempotencyKey") };
    }
    if (run.status === "fulfilled" && transaction.hasWrites()) {
      try {
        return { status: "fulfilled", value: decodeResult(await this.#commitWrites(attempt, transaction), run.value) };
      } catch (error) {
        // The gateway gives these before it sends the commit.
        if (!hasReason(error, "invalid_request", "body_too_large")) {
          throw error;
        }
        run = { status: "rejected", reason: error };
      }
    }
    if (this.#key) {
      const storedResult = run.status === "fulfilled" ? transaction.storedResult : undefined;
      const request = { ...attempt.encodeOptions(), ...this.#key.fields };
      const outcome = await this.#rollBack(request, storedResult);
      if (outcome) {
        return outcome;
      }
    } else if (hasQueued) {
      // After a failure, the lease ends the turn.
      await Promise.allSettled([this.#gateways.sendOnce("rollback", attempt.encodeOptions(), this.#deadline)]);
    }
    return run.status === "rejected" ? run : { status: "fulfilled", value: { isDuplicate: false, value: run.value } };
  }

  /** Also rejects if work that the function has not awaited uses the transaction before the commit. */
  async #runFunction(attempt: Attempt, transaction: Transaction): Promise<Value> {
    const tracker = new WorkTracker();
    try {
      const [run] = await Promise.allSettled([(async () => tracker.runFunction(() => this.#function(transaction)))()]);
      transaction.endTransaction();
      await attempt.waitForReads();
      if (run.status === "rejected") {
        throw run.reason;
      }
      await tracker.waitForWork(this.#deadline).finally(() => transaction.checkNoLateCall());
      return run.value;
    } finally {
      tracker.close();
    }
  }

  /** Closes the key. Returns its commit or the failure of the request's fields, if there is one. */
  async #rollBack(
    request: RequestBody,
    storedResult?: JsonBytes,
  ): Promise<PromiseSettledResult<TransactionResult<Value>> | undefined> {
    try {
      const reply = await this.#sendRequest<CommitReply>("rollback", { ...request, storedResult });
      return reply.duplicate ? { status: "fulfilled", value: decodeResult(reply, undefined as Value) } : undefined;
    } catch (reason) {
      if (storedResult !== undefined && hasReason(reason, "invalid_request", "body_too_large")) {
        return (await this.#rollBack(request)) ?? { status: "rejected", reason };
      }
      // An invalid key has no outcome, but the gateway of an unanswered copy may have accepted it.
      if (hasReason(reason, "invalid_request") && !this.#deadline.mayHaveCopy) {
        return { status: "rejected", reason };
      }
      throw reason;
    }
  }

  /** The log decides among all requests with an idempotency key, so each of those can simply be repeated. */
  #commitWrites(attempt: Attempt, transaction: Transaction): Promise<CommitReply> {
    const request = { ...attempt.encodeReadSet(), ...transaction.encodeWrites(), ...attempt.encodeOptions() };
    return this.#key
      ? this.#sendRequest("commit", { ...request, ...this.#key.fields, storedResult: transaction.storedResult })
      : commitWithId(this.#gateways, request, attempt.getTransactionId(), this.#deadline);
  }

  #sendRequest<Reply>(operation: string, body: RequestBody): Promise<Reply> {
    return this.#gateways.sendRequest(operation, body, this.#deadline);
  }
}

function decodeResult<Value>(reply: CommitReply, value: Value): TransactionResult<Value> {
  const position = BigInt(reply.position);
  const storedResult = reply.storedResult === undefined ? undefined : decodeBytes(reply.storedResult);
  return reply.duplicate
    ? { isDuplicate: true, position, storedResult }
    : { isDuplicate: false, value, position, storedResult };
}
