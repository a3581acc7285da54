import { AsyncLocalStorage } from "node:async_hooks";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";
import { promiseHooks } from "node:v8";

/** The longest wait for work that a function has not awaited. */
const MAX_WAIT_MILLIS = 1000;

/** The stack frames between the hook and the code that creates a promise. */
const HOOK_FRAME = /node:internal\/(promise_hooks|util)|(Promise|\.then|\.withResolvers) \(<anonymous>\)/;

/** These stop waiting for some arguments, such as a timeout that is then cancelled. */
const RACE_FRAME = /\.(race|any) \(<anonymous>\)/;

/** Web streams, and thus fetch, keep promises for events that may never occur. */
const WEB_STREAM_FRAME = /node:internal\/(webstreams|streams\/end-of-stream|deps\/undici)/;

interface PromiseState {
  readonly tracker: WorkTracker;
  readonly promise: Promise<unknown>;
  /** The promise that this one continues, with `then` or `await`. */
  readonly parent?: Promise<unknown>;
  /** From Error.captureStackTrace, which formats it at the first use. */
  stack?: string;
}

const currentTracker = new AsyncLocalStorage<WorkTracker | undefined>();
const statesByPromise = new WeakMap<Promise<unknown>, PromiseState>();
let openTrackerCount = 0;
let removeHooks: () => void;

/** Runs the client's own work, which is costly to track, and whose sockets outlive the function that causes it. */
export function runUntracked<Result>(run: () => Result): Result {
  return currentTracker.run(undefined, run);
}

/** Detects a missing `await` in one run of a function, from the promises that it and its callees create. */
export class WorkTracker {
  readonly #pendingStates = new Set<PromiseState>();
  /** No continuation has received the result of these. */
  readonly #unobservedStates = new Set<PromiseState>();
  #isOpen = true;

  /** Call `close` afterwards, because the hooks slow down all promises of the process. */
  constructor() {
    if (openTrackerCount++ === 0) {
      const hooks = { init: WorkTracker.#recordCreation, settled: WorkTracker.#recordSettlement };
      removeHooks = promiseHooks.createHook(hooks) as () => void;
    }
  }

  runFunction<Result>(run: () => Result): Result {
    return currentTracker.run(this, run);
  }

  /** Waits for the work that the function has not awaited. Rejects if that has failed or does not end. */
  async waitForWork(): Promise<void> {
    await setImmediate();
    const endMillis = performance.now() + MAX_WAIT_MILLIS;
    for (let state = this.#findPendingWork(); state; state = this.#findPendingWork()) {
      if (performance.now() > endMillis) {
        throw new Error(
          `the transaction's function must await all of its work, but a promise was still pending ${MAX_WAIT_MILLIS} ms` +
            ` after its end; that promise was created\n${getCallerFrames(state).join("\n")}`,
        );
      }
      await sleep(1);
    }
    const failures: unknown[] = [];
    for (const state of [...this.#unobservedStates]) {
      state.promise.catch((error) => isCreatedBy(state, WEB_STREAM_FRAME) || failures.push(error));
    }
    await Promise.resolve();
    if (failures.length > 0) {
      throw failures[0];
    }
  }

  close(): void {
    this.#isOpen = false;
    this.#pendingStates.clear();
    this.#unobservedStates.clear();
    if (--openTrackerCount === 0) {
      removeHooks();
    }
  }

  #findPendingWork(): PromiseState | undefined {
    const states = [...this.#pendingStates].filter((state) => !isCreatedBy(state, WEB_STREAM_FRAME));
    const raceStates = new Set(states.filter((state) => state.parent && isCreatedBy(state, RACE_FRAME)));
    const raceArguments = new Set([...raceStates].map((state) => state.parent));
    // An argument that is a continuation still runs code, and an async function has a continuation of its own.
    return states.find((state) => (state.parent ? !raceStates.has(state) : !raceArguments.has(state.promise)));
  }

  static #recordCreation(promise: Promise<unknown>, parent?: Promise<unknown>): void {
    const tracker = currentTracker.getStore();
    const parentState = parent && statesByPromise.get(parent);
    if (parentState && parentState.tracker !== tracker) {
      parentState.tracker.#unobservedStates.delete(parentState);
    }
    // biome-ignore lint/complexity/useOptionalChain: TypeScript allows no private field in an optional chain
    if (tracker && tracker.#isOpen) {
      const state = { tracker, promise, parent };
      Error.captureStackTrace(state, WorkTracker.#recordCreation);
      statesByPromise.set(promise, state);
      tracker.#pendingStates.add(state);
      tracker.#unobservedStates.add(state);
    }
  }

  static #recordSettlement(promise: Promise<unknown>): void {
    const state = statesByPromise.get(promise);
    if (state) {
      state.tracker.#pendingStates.delete(state);
      const parentState = state.parent && statesByPromise.get(state.parent);
      // V8 wraps an awaited value in a promise whose parent is that of the async function, which settles later.
      if (parentState && !parentState.tracker.#pendingStates.has(parentState)) {
        parentState.tracker.#unobservedStates.delete(parentState);
      }
    }
  }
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
