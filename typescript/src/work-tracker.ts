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

const IGNORES_REJECTIONS = /--unhandled-rejections[= ](warn|none)( |$)/.test(
  [process.env.NODE_OPTIONS, ...process.execArgv].join(" "),
);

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

/** Consecutive promises that one continuation has created. */
interface IndexRange {
  readonly creator?: Promise<unknown>;
  readonly firstIndex: number;
  readonly lastIndex: number;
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
  /** Of the promises without a parent, with the continuation that was running and the newest promise. */
  readonly #settlements: { state: PromiseState; settler?: PromiseState; lastIndex: number }[] = [];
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
    this.#settlements.length = 0;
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
    if (loserStates.length === 0) {
      return states;
    }
    const endedCalls = this.#listEndedCalls();
    const steps = loserStates.flatMap((loser) =>
      listAncestors(loser, "parent")
        .filter((state) => this.#pendingStates.has(state))
        .map((state) => ({ state, creator: state.creator, firstIndex: 0, lastIndex: loser.index })),
    );
    // No hook shows what an async function awaits, so a loser includes all that was created in the same step, except
    // by async functions that have ended, such as the winner.
    const isPartOfLoser = (state: PromiseState) =>
      steps.some(
        (step) =>
          containsState(step, state) &&
          !endedCalls.some((call) => containsState(call, state) && !containsState(call, step.state)),
      );
    return states.filter((state) => !listAncestors(state, "creator").some(isPartOfLoser));
  }

  /** Returns what each async function that has ended had created before its first `await`. */
  #listEndedCalls(): IndexRange[] {
    // A function that has returned a pending promise counts as settled, but its continuations are still pending.
    const awaitedStates = new Set([...this.#pendingStates].map((state) => findState(state.parent)));
    return this.#settlements
      .filter(({ state }) => !awaitedStates.has(state) && isAsyncFunctionResult(state))
      .map(({ state, settler, lastIndex }) => {
        const firstAwait = settler && listAncestors(settler, "creator", state.index + 1).at(-1);
        return { creator: state.creator, firstIndex: state.index, lastIndex: firstAwait?.index ?? lastIndex };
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
        if (state === undefined) {
          return;
        }
        if (state.tracker.#pendingStates.delete(state) && !state.parent) {
          const lastIndex = state.tracker.#promiseCount - 1;
          state.tracker.#settlements.push({ state, settler: findState(runningContinuation), lastIndex });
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
    if (IGNORES_REJECTIONS || process.listenerCount("unhandledRejection") > 0) {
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

/** Every other promise without a parent is created by a built-in function. */
function isAsyncFunctionResult(state: PromiseState): boolean {
  const frames = String(state.stack).split("\n").slice(1);
  return !frames.find((frame) => !frame.includes("node:internal/promise_hooks"))?.includes("(<anonymous>)");
}

function containsState(range: IndexRange, state: PromiseState): boolean {
  return range.creator === state.creator && range.firstIndex <= state.index && state.index <= range.lastIndex;
}

/** Starts with `firstState`, and ends before a promise of another function, or one below `minIndex`. */
function listAncestors(firstState: PromiseState, link: "parent" | "creator", minIndex = 0): PromiseState[] {
  const states = [];
  for (
    let state: PromiseState | undefined = firstState;
    state?.tracker === firstState.tracker && state.index >= minIndex;
    state = findState(state[link])
  ) {
    states.push(state);
  }
  return states;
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
