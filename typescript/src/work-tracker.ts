import { AsyncLocalStorage } from "node:async_hooks";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { promiseHooks } from "node:v8";

/** The longest wait for work that a function has not awaited. */
const MAX_WAIT_MILLIS = 1000;

/** The stack frames between the hook and the code that creates a promise. */
const HOOK_FRAME = /node:internal\/(promise_hooks|util)|(Promise|\.then|\.withResolvers) \(<anonymous>\)/;

/** These stop waiting for some arguments, such as a timeout. */
const RACE_FRAME = /\.(race|any) \(<anonymous>\)/;

/** Web streams, and thus fetch, keep promises for events that may never occur. */
const WEB_STREAM_FRAME = /node:internal\/(webstreams|deps\/undici)|eosWeb/;

const RUNTIME_FRAME = /[( ]node:|\(<anonymous>\)/;
const LIBRARY_FRAME = /[/\\]node_modules[/\\]/;

interface PromiseState {
  readonly tracker: WorkTracker;
  /** The order of creation. */
  readonly index: number;
  /** The promise that this one continues, with `then` or `await`. */
  readonly parent?: Promise<unknown>;
  /** The continuation that was running when this promise was created. */
  readonly creator?: Promise<unknown>;
  /** From Error.captureStackTrace, which formats it at the first use. */
  stack?: string;
}

const currentTracker = new AsyncLocalStorage<WorkTracker | undefined>();
const statesByPromise = new WeakMap<Promise<unknown>, PromiseState>();
let runningContinuation: Promise<unknown> | undefined;
let openTrackerCount = 0;
let removeHooks: () => void;

/** Runs the client's own work, which is costly to track, and whose sockets outlive the function that causes it. */
export function runUntracked<Result>(run: () => Result): Result {
  return currentTracker.run(undefined, run);
}

/** Detects a missing `await` in one run of a function, from the promises that it and its callees create. */
export class WorkTracker {
  readonly #pendingStates = new Set<PromiseState>();
  readonly #unhandledErrors: unknown[] = [];
  #promiseCount = 0;
  #isOpen = true;

  /** Call `close` afterwards, because the hooks slow down all promises of the process. */
  constructor() {
    if (openTrackerCount++ === 0) {
      removeHooks = WorkTracker.#addHooks();
    }
  }

  runFunction<Result>(run: () => Result): Result {
    return currentTracker.run(this, run);
  }

  /** Waits for the work that the function has not awaited. Rejects if that fails, or is its own and does not end. */
  async waitForWork(): Promise<void> {
    await setImmediate();
    const endMillis = performance.now() + MAX_WAIT_MILLIS;
    let states = this.#listPendingWork();
    for (; states.length > 0 && performance.now() < endMillis; states = this.#listPendingWork()) {
      await sleep(1);
    }
    if (this.#unhandledErrors.length > 0) {
      throw this.#unhandledErrors[0];
    }
    const state = states.find(isApplicationWork);
    if (state) {
      throw new Error(
        `the transaction's function must await all of its work, but a promise was still pending ${MAX_WAIT_MILLIS} ms` +
          ` after its end; that promise was created\n${getCallerFrames(state).join("\n")}`,
      );
    }
  }

  close(): void {
    this.#isOpen = false;
    this.#pendingStates.clear();
    if (--openTrackerCount === 0) {
      removeHooks();
    }
  }

  #listPendingWork(): PromiseState[] {
    const states = [...this.#pendingStates].filter((state) => !isCreatedBy(state, WEB_STREAM_FRAME));
    const raceStates = states.filter((state) => isCreatedBy(state, RACE_FRAME));
    // The result of a race has no parent. While it is pending, no argument of that call has lost.
    const undecidedCalls = new Set(raceStates.filter((state) => !state.parent).map(formatCall));
    const loserStates = raceStates.filter((state) => !undecidedCalls.has(formatCall(state)));
    // No hook shows what an async function awaits, so a loser includes all that was created together with it.
    const lastIndexesByCreator = new Map<Promise<unknown> | undefined, number>();
    for (const loserState of loserStates) {
      for (let state: PromiseState | undefined = loserState; state; state = findState(state.parent)) {
        if (this.#pendingStates.has(state)) {
          lastIndexesByCreator.set(state.creator, loserState.index);
        }
      }
    }
    return states.filter((pendingState) => {
      for (
        let state: PromiseState | undefined = pendingState;
        state?.tracker === this;
        state = findState(state.creator)
      ) {
        if (state.index <= (lastIndexesByCreator.get(state.creator) ?? -1)) {
          return false;
        }
      }
      return true;
    });
  }

  /** Returns the function that removes them. */
  static #addHooks(): () => void {
    const removePromiseHooks = promiseHooks.createHook({
      init: WorkTracker.#recordCreation,
      before: (promise) => {
        runningContinuation = promise;
      },
      after: () => {
        runningContinuation = undefined;
      },
      settled: (promise) => {
        const state = findState(promise);
        if (state) {
          state.tracker.#pendingStates.delete(state);
        }
      },
    });
    const recordError = (tracker: WorkTracker | undefined, error: unknown) => {
      if (tracker) {
        tracker.#unhandledErrors.push(error);
      }
    };
    const handleRejection = (error: unknown, promise: Promise<unknown>) =>
      recordError(findState(promise)?.tracker, error);
    const handleException = (error: unknown, origin: string) =>
      origin === "unhandledRejection" && recordError(currentTracker.getStore(), error);
    // The first listener would keep an unhandled rejection from ending the process.
    if (process.listenerCount("unhandledRejection") > 0) {
      process.on("unhandledRejection", handleRejection);
    }
    process.on("uncaughtExceptionMonitor", handleException);
    return () => {
      removePromiseHooks();
      runningContinuation = undefined;
      process.off("unhandledRejection", handleRejection).off("uncaughtExceptionMonitor", handleException);
    };
  }

  static #recordCreation(promise: Promise<unknown>, parent?: Promise<unknown>): void {
    const tracker = currentTracker.getStore();
    // biome-ignore lint/complexity/useOptionalChain: TypeScript allows no private field in an optional chain
    if (tracker && tracker.#isOpen) {
      const state = { tracker, index: tracker.#promiseCount++, parent, creator: runningContinuation };
      Error.captureStackTrace(state, WorkTracker.#recordCreation);
      statesByPromise.set(promise, state);
      tracker.#pendingStates.add(state);
    }
  }
}

/** Excludes what may be pending on purpose: the promises of libraries, and a `new Promise` that nothing continues. */
function isApplicationWork(state: PromiseState): boolean {
  const frame = getCallerFrames(state).find((next) => !RUNTIME_FRAME.test(next));
  const runsCode = state.parent !== undefined || isCreatedBy(state, RUNTIME_FRAME);
  return runsCode && frame !== undefined && !LIBRARY_FRAME.test(frame);
}

function formatCall(state: PromiseState): string {
  // The length of a stack trace is limited, and a continuation has one more frame of the hook.
  return getCallerFrames(state).slice(0, 4).join();
}

function findState(promise: Promise<unknown> | undefined): PromiseState | undefined {
  return promise && statesByPromise.get(promise);
}

function isCreatedBy(state: PromiseState, frame: RegExp): boolean {
  return frame.test(getCallerFrames(state)[0] ?? "");
}

function getCallerFrames(state: PromiseState): string[] {
  return String(state.stack)
    .split("\n")
    .slice(1)
    .filter((frame) => !HOOK_FRAME.test(frame));
}
