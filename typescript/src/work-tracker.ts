import { AsyncLocalStorage } from "node:async_hooks";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { promiseHooks } from "node:v8";
import type { Deadline } from "./deadline.js";

/** The longest wait for work that a function has not awaited. It also leaves half of the remaining time. */
const MAX_WAIT_MILLIS = 1000;

/** Bounds `excludeLosers`, which blocks the event loop. Above it, the losers of races count as work. */
const MAX_COMPARISON_COUNT = 100_000_000;

/** The stack frames between the hook and the code that creates a promise. */
const HOOK_FRAME = /node:internal\/(promise_hooks|util)|(Promise|\.then|\.withResolvers) \(<anonymous>\)/;

/** These stop waiting for some arguments, such as a timeout. */
const RACE_FRAME = /\.(race|any) \(<anonymous>\)/;

const CATCH_FRAME = /\.catch \(<anonymous>\)/;

const EXECUTOR_FRAME = /new Promise \(<anonymous>\)/;

/** Web streams, and thus fetch, keep promises for events that may never occur. */
const WEB_STREAM_FRAME = /node:internal\/(webstreams|deps\/undici)|eosWeb/;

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
  /** Cached, because each poll of the pending work needs them. */
  callerFrames?: readonly string[];
}

/** Consecutive promises that one continuation has created. */
interface IndexRange {
  readonly creator?: Promise<unknown>;
  readonly firstIndex: number;
  readonly lastIndex: number;
}

/** An async function that has ended, and what it had created before its first `await`. */
interface EndedCall extends IndexRange {
  readonly awaitStates: readonly PromiseState[];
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

  /**
   * Waits for the work that the function has not awaited, and rejects if that fails unhandled. Work that stays pending is
   * no error: a shared queue or pool runs the tasks of others in the context of its first caller.
   */
  async waitForWork(deadline: Deadline): Promise<void> {
    await setImmediate();
    const startMillis = performance.now();
    while (this.#listPendingWork().length > 0) {
      const waitMillis = performance.now() - startMillis;
      if (waitMillis >= MAX_WAIT_MILLIS || deadline.endsWithin(waitMillis)) {
        break;
      }
      await sleep(1);
    }
    if (this.#unhandledErrors.length > 0) {
      throw this.#unhandledErrors[0];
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
    // Each pending promise can have every promise as an ancestor, which is compared with each loser.
    if (states.length ** 2 * this.#promiseCount > MAX_COMPARISON_COUNT) {
      return states;
    }
    const raceStates = states.filter((state) => isCreatedBy(state, RACE_FRAME));
    // The result of a race has no parent. While it is pending, no argument of that call has lost.
    const undecidedCalls = new Set(raceStates.filter((state) => !state.parent).map(formatCall));
    const loserStates = raceStates.filter((state) => !undecidedCalls.has(formatCall(state)));
    if (loserStates.length === 0) {
      return states;
    }
    // A function that has returned a pending promise counts as settled, but its continuations are still pending.
    const openStates = new Set([...this.#pendingStates].flatMap((state) => [state, findState(state.parent) ?? state]));
    return excludeLosers(states, loserStates, this.#listEndedCalls(openStates), createOpenCallTest(openStates));
  }

  #listEndedCalls(openStates: Set<PromiseState>): EndedCall[] {
    return this.#settlements
      .filter(({ state }) => !openStates.has(state) && isAsyncFunctionResult(state))
      .map(({ state, settler, lastIndex }) => {
        const awaitStates = settler ? listAncestors(settler, "creator", state.index + 1) : [];
        return {
          creator: state.creator,
          firstIndex: state.index,
          lastIndex: awaitStates.at(-1)?.index ?? lastIndex,
          awaitStates,
        };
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

/** Returns whether a promise is open, or may be a part of an async function or an executor whose result is open. */
function createOpenCallTest(openStates: Set<PromiseState>): (state: PromiseState) => boolean {
  const results = [...openStates].filter((state) => !state.parent);
  const asyncResults = results.filter(isAsyncFunctionResult);
  return (state) =>
    openStates.has(state) ||
    (EXECUTOR_FRAME.test(String(state.stack)) ? results : asyncResults).some(
      (result) => result.creator === state.creator && result.index < state.index,
    );
}

/**
 * Each of `loserStates` is a race's continuation of a pending argument. No hook shows what an async function awaits, so
 * a loser includes all in the same step that `isInOpenCall`, except what `endedCalls`, such as the winner, have created.
 */
function excludeLosers(
  states: PromiseState[],
  loserStates: PromiseState[],
  endedCalls: EndedCall[],
  isInOpenCall: (state: PromiseState) => boolean,
): PromiseState[] {
  const endedAwaitStates = new Set(endedCalls.flatMap((call) => call.awaitStates));
  const steps = loserStates.map((loser) => createStep(loser, loser));
  const isInStep = (state: PromiseState) =>
    !endedAwaitStates.has(state) &&
    steps.some(
      (step) =>
        containsState(step, state) &&
        step.caller !== state &&
        !endedCalls.some((call) => containsState(call, state) && !containsState(call, step.state)),
    ) &&
    isInOpenCall(state);
  const isHandlerOfLoser = (state: PromiseState) =>
    loserStates.some(
      (loser) => loser.parent === state.parent && (state.index <= loser.index || isCreatedBy(state, CATCH_FRAME)),
    );

  // A loser also includes the steps of the promises that it waits for, such as a deadline that several races share.
  const workStates = new Set(states);
  for (let stepCount = 0; stepCount < steps.length;) {
    stepCount = steps.length;
    for (const state of workStates) {
      if (listAncestors(state, "creator").some(isInStep) || listAncestors(state, "parent").some(isHandlerOfLoser)) {
        workStates.delete(state);
        const parent = findState(state.parent);
        // A race in the parent's own step shows where that step's part of the loser ends.
        const race = loserStates.find((loser) => loser.parent === state.parent && loser.creator === parent?.creator);
        if (parent?.tracker === state.tracker && (race ?? state) === state) {
          steps.push(createStep(parent, state));
        }
      }
    }
  }
  return [...workStates];
}

/** Returns what the creator of `state` has created before `waiter`. Its `caller` leads to `waiter`, and so is no loser. */
function createStep(state: PromiseState, waiter: PromiseState) {
  const ancestors = waiter.creator === state.creator ? [] : listAncestors(waiter, "creator");
  const caller = ancestors.find((ancestor) => ancestor.creator === state.creator && ancestor !== state);
  return { state, creator: state.creator, firstIndex: 0, lastIndex: waiter.index, caller };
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

function getCallerFrames(state: PromiseState): readonly string[] {
  state.callerFrames ??= String(state.stack)
    .split("\n")
    .slice(1)
    .filter((frame) => !HOOK_FRAME.test(frame));
  return state.callerFrames;
}
