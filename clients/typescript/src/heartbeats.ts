// Renews the lease of one attempt at a remote effect.
import { setTimeout as sleep } from "node:timers/promises";
import { PinlogError } from "./transport.js";
import type { Heartbeat } from "./types.js";

const RETRY_DELAY_MS = 1_000;
const MIN_DELAY_MS = 50;
/** The lease of a parked workflow outlasts its time, so only an unanswered heartbeat ends one here. */
const MIN_SILENCE_MS = 3_000;
const MAX_TIMER_MS = 2 ** 31 - 1;
const INVALID_CONTENT_CODES = ["INVALID_ARGUMENT", "LIMIT_EXCEEDED", "UNKNOWN_VERSION"];

/** What the heartbeats of an attempt send and learn. */
export interface EffectContext {
  /** Aborted once the lease has ended, or has run out without an answer from the cluster. */
  readonly leaseLost: AbortSignal;
  readonly cancelRequested: AbortSignal;
  /** Sent with the next heartbeat and before a failure, for a later attempt to resume from. */
  progress?: unknown;
}

/** Sends heartbeats from its construction until `stop`. */
export class Heartbeats {
  readonly #leaseLost = new AbortController();
  readonly #cancelRequested = new AbortController();
  readonly #stopped = new AbortController();
  readonly #sendRequest: (progress: unknown) => Promise<Heartbeat>;
  readonly #onError: (error: unknown) => void;
  readonly context: EffectContext = {
    leaseLost: this.#leaseLost.signal,
    cancelRequested: this.#cancelRequested.signal,
  };
  #expiry: NodeJS.Timeout | undefined;
  /** One heartbeat at a time, so that earlier progress does not replace later progress. */
  #previous: Promise<unknown> = Promise.resolve();

  constructor(
    leaseMs: number,
    sendRequest: (progress: unknown) => Promise<Heartbeat>,
    onError: (error: unknown) => void,
  ) {
    this.#sendRequest = sendRequest;
    this.#onError = onError;
    this.#scheduleExpiry(leaseMs);
    void this.#sendHeartbeats(computeDelayMs(leaseMs));
  }

  stop(): void {
    this.#stopped.abort();
    clearTimeout(this.#expiry);
  }

  /** Returns the duration of the new lease. Omits progress that cannot be sent. */
  sendHeartbeat(): Promise<number> {
    const pending = this.#previous
      .then(() => this.#sendRequest(this.context.progress))
      .catch((error) => {
        if (!isInvalidContent(error)) {
          throw error;
        }
        this.#onError(error);
        return this.#sendRequest(undefined);
      })
      .then(({ leaseMs, cancelRequested }) => {
        this.#scheduleExpiry(leaseMs);
        if (cancelRequested) {
          this.#cancelRequested.abort();
        }
        return leaseMs;
      });
    this.#previous = pending.catch(() => {});
    return pending;
  }

  async #sendHeartbeats(firstDelayMs: number): Promise<void> {
    let delayMs = firstDelayMs;
    while (await sleepUnlessAborted(Math.max(MIN_DELAY_MS, delayMs), this.#stopped.signal)) {
      try {
        delayMs = computeDelayMs(await this.sendHeartbeat());
      } catch (error) {
        if (isLeaseLost(error)) {
          return this.#leaseLost.abort(error);
        }
        this.#onError(error);
        delayMs = Math.min(delayMs, RETRY_DELAY_MS);
      }
    }
  }

  /** A lease beyond the range of a timer gets one from a later heartbeat. */
  #scheduleExpiry(leaseMs: number): void {
    clearTimeout(this.#expiry);
    if (leaseMs <= MAX_TIMER_MS && !this.#stopped.signal.aborted) {
      const expire = () => this.#leaseLost.abort(new Error("The lease has run out"));
      this.#expiry = setTimeout(
        expire,
        Math.max(leaseMs, computeDelayMs(leaseMs) + MIN_SILENCE_MS),
      );
    }
  }
}

export function isLeaseLost(error: unknown): boolean {
  return (
    error instanceof PinlogError &&
    (error.reason === "LEASE_LOST" || error.code === "STREAM_DELETED")
  );
}

/** Any error other than a PinlogError comes from encoding the handler's value. */
export function isInvalidContent(error: unknown): boolean {
  return !(error instanceof PinlogError) || INVALID_CONTENT_CODES.includes(error.code);
}

function computeDelayMs(leaseMs: number): number {
  return leaseMs / 3 || RETRY_DELAY_MS;
}

function sleepUnlessAborted(delayMs: number, signal: AbortSignal): Promise<boolean> {
  return sleep(Math.min(delayMs, MAX_TIMER_MS), true, { signal }).catch(() => false);
}
