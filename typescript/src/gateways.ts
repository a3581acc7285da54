import { randomInt } from "node:crypto";
import type { Deadline } from "./deadline.js";
import { hasReason, isGatewayFailure, isSingleCopyRefusal, OutcomeUnknownError, UnsentRequestError } from "./errors.js";
import type { Gateway } from "./gateway.js";
import { Semaphore } from "./semaphore.js";
import { runUntracked } from "./work-tracker.js";

/** A gateway accepts at most 4,096 connections. Further requests wait in the client, before they choose a gateway. */
const MAX_REQUEST_COUNT = 256;

/** The time after which a silent gateway is left. Within a call, it doubles whenever it passes at that gateway. */
const SILENCE_TIMEOUT_MILLIS = 3000;

/** The longest timeout that a gateway accepts. */
const MAX_SILENCE_TIMEOUT_MILLIS = 60_000;

/** A node gives these before it handles the request, for its own roles, host name or credentials. */
const NODE_REASONS = ["not_found", "foreign_origin", "permission_denied"];

const WRITE_OPERATIONS = ["commit", "rollback", "acknowledge-feed"];

export interface RequestBody {
  /** A retryToken, even a null one, makes the request a part of a transaction that the gateway retries. */
  options?: { retryToken?: string | null; atPosition?: string };
  [field: string]: unknown;
}

type Exchange<Result> = (gateway: Gateway, silenceMillis: number) => Promise<Result>;

/** Sends requests to one gateway at a time, and repeats them at the next after a failure. */
export class Gateways {
  readonly #gateways: Gateway[];
  readonly #requestPermits = new Semaphore(MAX_REQUEST_COUNT);
  #index: number;
  #isClosed = false;

  /** Starts at a random gateway, so that many processes spread over all of them. */
  constructor(gateways: Gateway[]) {
    if (gateways.length === 0) {
      throw new TypeError("urls is empty");
    }
    this.#gateways = gateways;
    this.#index = randomInt(gateways.length);
  }

  /** Repeats the request until it is answered, so a copy that arrives late must be harmless. */
  sendRequest<Reply>(operation: string, body: RequestBody, deadline: Deadline): Promise<Reply> {
    return this.repeatExchange(createPost(operation, body, deadline), deadline);
  }

  sendOnce<Reply>(operation: string, body: RequestBody, deadline: Deadline): Promise<Reply> {
    return this.#runExchange(createPost(operation, body, deadline), deadline);
  }

  async repeatExchange<Result>(exchange: Exchange<Result>, deadline: Deadline): Promise<Result> {
    for (;;) {
      try {
        return await this.#runExchange(exchange, deadline);
      } catch (error) {
        if (!isGatewayFailure(error)) {
          throw error;
        }
        await deadline.waitForRetry(error);
      }
    }
  }

  closeConnections(): void {
    this.#isClosed = true;
    for (const gateway of this.#gateways) {
      gateway.closeConnections();
    }
  }

  #runExchange<Result>(exchange: Exchange<Result>, deadline: Deadline): Promise<Result> {
    return runUntracked(async () => {
      await this.#requestPermits.acquirePermit(deadline);
      try {
        return await this.#tryGateways(exchange, deadline);
      } finally {
        this.#requestPermits.releasePermit();
      }
    });
  }

  /**
   * Uses the first gateway that handles the request, and leaves that after a failure or a timeout. A denial stands if
   * every other gateway refuses the request too, or cannot be reached.
   */
  async #tryGateways<Result>(exchange: Exchange<Result>, deadline: Deadline): Promise<Result> {
    let denial: unknown;
    for (let index = this.#index, count = 1; ; index = this.#index, count++) {
      if (this.#isClosed) {
        throw new Error("the client is closed");
      }
      const silenceMillis = Math.min(
        deadline.silenceTimeoutsByIndex.get(index) ?? SILENCE_TIMEOUT_MILLIS,
        MAX_SILENCE_TIMEOUT_MILLIS,
        deadline.getRemainingMillis(),
      );
      const startMillis = performance.now();
      try {
        return await exchange(this.#gateways[index] as Gateway, silenceMillis);
      } catch (error) {
        denial ??= hasReason(error, "permission_denied") ? error : undefined;
        const isUnhandled = hasReason(error, ...NODE_REASONS) || (denial && error instanceof UnsentRequestError);
        if (isUnhandled || isGatewayFailure(error)) {
          this.#index = (index + 1) % this.#gateways.length;
        }
        if (isUnhandled) {
          if (count < this.#gateways.length) {
            continue;
          }
          throw denial ?? error;
        }
        // A timer can fire a millisecond early.
        if (performance.now() - startMillis >= silenceMillis - 1) {
          // At the only gateway, the next request takes all time that would not suffice for two more doublings.
          const isLast = this.#gateways.length === 1 && deadline.endsWithin(6 * silenceMillis);
          deadline.silenceTimeoutsByIndex.set(index, isLast ? MAX_SILENCE_TIMEOUT_MILLIS : 2 * silenceMillis);
          await this.#selectResponsiveGateway(deadline);
        }
        throw error;
      }
    }
  }

  /** Moves to the first gateway that answers a probe, so that several silent ones cost one timeout. */
  async #selectResponsiveGateway(deadline: Deadline): Promise<void> {
    const controller = new AbortController();
    try {
      const silenceMillis = Math.min(SILENCE_TIMEOUT_MILLIS, deadline.getRemainingMillis());
      this.#index = await Promise.any(
        this.#gateways.map((gateway, index) =>
          gateway.probeHealth(silenceMillis, AbortSignal.any([controller.signal])).then(() => index),
        ),
      );
    } catch {
      // The caller reports the failure of its own request, whose outcome may be unknown.
    } finally {
      controller.abort();
    }
  }
}

function createPost<Reply>(operation: string, body: RequestBody, deadline: Deadline): Exchange<Reply> {
  return async (gateway, silenceMillis) => {
    const remainingMillis = deadline.getRemainingMillis();
    const options = {
      ...body.options,
      timeoutMillis: silenceMillis,
      remainingMillis: body.options?.retryToken === undefined ? undefined : remainingMillis,
    };
    try {
      return await gateway.fetchReply({
        path: `/v1/${operation}`,
        body: JSON.stringify({ ...body, options }),
        silenceMillis,
        signal: AbortSignal.timeout(remainingMillis),
      });
    } catch (error) {
      deadline.mayHaveCopy ||=
        WRITE_OPERATIONS.includes(operation) && (error instanceof OutcomeUnknownError || isSingleCopyRefusal(error));
      throw error;
    }
  };
}
