// The loops of a service that runs remote effects or consumes a group.
import { hostname } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import type { Client } from "./client.js";
import { PinlogError } from "./transport.js";
import type { Batch, Effect, Event } from "./types.js";

const POLL_MS = 5_000;
const RETRY_DELAY_MS = 1_000;
const MIN_HEARTBEAT_DELAY_MS = 50;
const MAX_TIMER_MS = 2 ** 31 - 1;
const MAX_MESSAGE_LENGTH = 4_000;
const INVALID_RESULT_CODES = ["INVALID_ARGUMENT", "LIMIT_EXCEEDED", "UNKNOWN_VERSION"];

/** Ends an effect with its failure event. Any other error ends only the attempt. */
export class NonRetryableError extends Error {
  override readonly name = "NonRetryableError";
}

/** What the heartbeats of an attempt send and learn. */
export interface EffectContext {
  /** Aborted once no outcome of this attempt can count. */
  readonly leaseLost: AbortSignal;
  readonly cancelRequested: AbortSignal;
  /** Sent with the next heartbeat, for a later attempt to resume from. */
  progress?: unknown;
}

/** Returns the result event, or null for none. */
export type EffectHandler<Request> = (
  effect: Effect<Request>,
  context: EffectContext,
) => Promise<Event | null> | Event | null;

export interface LoopOptions {
  /** Ends the loop after the polls and the work in progress. */
  signal?: AbortSignal;
  pollMs?: number;
  /** Gets the errors that the loop outlasts. By default console.warn. */
  onError?: (error: unknown) => void;
}

/**
 * Runs `handler` for up to `concurrency` effects at a time, and sends the heartbeats. It outlasts
 * outages, and rejects after a lasting error, such as a revoked token.
 */
export async function runEffects<Request = unknown>(
  client: Client,
  type: string,
  name: string,
  handler: EffectHandler<Request>,
  options: LoopOptions & { concurrency?: number } = {},
): Promise<void> {
  const { concurrency = 1, signal, pollMs = POLL_MS, onError = console.warn } = options;
  if (!(Number.isInteger(concurrency) && concurrency > 0)) {
    throw new RangeError(`Expected a positive integer as concurrency, found ${concurrency}`);
  }
  const failures: unknown[] = [];

  async function runPolls(): Promise<void> {
    while (!signal?.aborted && failures.length === 0) {
      try {
        const poll = { worker: hostname(), waitMs: pollMs };
        for (const effect of await client.pollEffects<Request>(type, name, poll)) {
          await runAttempt(effect);
        }
      } catch (error) {
        await pauseOrThrow(error, onError).catch(() => failures.push(error));
      }
    }
  }

  async function runAttempt(effect: Effect<Request>): Promise<void> {
    const ended = new AbortController();
    const context = startHeartbeats(effect, ended.signal);
    try {
      await Promise.resolve()
        .then(() => handler(effect, context))
        .then(
          (result) => reportResult(effect, result),
          (error) => reportFailure(effect, error),
        );
    } catch (error) {
      if (!isLeaseLost(error)) {
        throw error;
      }
      onError(error);
    } finally {
      ended.abort();
    }
  }

  async function reportResult(effect: Effect, result: Event | null): Promise<void> {
    try {
      await client.completeEffect(type, name, effect.leaseToken, result);
    } catch (error) {
      if (error instanceof PinlogError && !INVALID_RESULT_CODES.includes(error.code)) {
        throw error;
      }
      await reportFailure(effect, error);
    }
  }

  async function reportFailure(effect: Effect, error: unknown): Promise<void> {
    onError(error);
    await client.failEffect(type, name, effect.leaseToken, {
      // The round trip replaces unpaired surrogates.
      message: Buffer.from(String(error).slice(0, MAX_MESSAGE_LENGTH)).toString(),
      nonRetryable: error instanceof NonRetryableError,
    });
  }

  function startHeartbeats(effect: Effect, ended: AbortSignal): EffectContext {
    const leaseLost = new AbortController();
    const cancelRequested = new AbortController();
    const context: EffectContext = {
      leaseLost: leaseLost.signal,
      cancelRequested: cancelRequested.signal,
    };

    async function sendHeartbeats(): Promise<void> {
      let delayMs = effect.leaseMs / 3;
      while (await sleepUnlessAborted(Math.max(MIN_HEARTBEAT_DELAY_MS, delayMs), ended)) {
        try {
          const { progress } = context;
          const heartbeat = await client.sendHeartbeat(type, name, effect.leaseToken, { progress });
          delayMs = heartbeat.leaseMs / 3;
          if (heartbeat.cancelRequested) {
            cancelRequested.abort();
          }
        } catch (error) {
          if (isLeaseLost(error)) {
            return leaseLost.abort(error);
          }
          onError(error);
          delayMs = Math.min(delayMs, RETRY_DELAY_MS);
        }
      }
    }

    void sendHeartbeats();
    return context;
  }

  await Promise.all(Array.from({ length: concurrency }, runPolls));
  if (failures.length > 0) {
    throw failures[0];
  }
}

/**
 * Acknowledges each batch of the group after `handler` has finished. It outlasts outages. An error
 * of `handler` releases the batch, and rejects the loop.
 */
export async function runConsumer(
  client: Client,
  name: string,
  handler: (batch: Batch) => Promise<void> | void,
  options: LoopOptions & { limit?: number; upcast?: boolean } = {},
): Promise<void> {
  const { signal, pollMs = POLL_MS, onError = console.warn, ...poll } = options;
  while (!signal?.aborted) {
    const batch = await client
      .pollBatch(name, { ...poll, waitMs: pollMs })
      .catch((error) => pauseOrThrow(error, onError));
    if (batch === undefined) {
      continue;
    }
    try {
      await handler(batch);
    } catch (error) {
      await client.releaseBatch(name, batch.receipt).catch(onError);
      throw error;
    }
    await client
      .acknowledgeBatch(name, batch.receipt)
      .catch((error) =>
        error instanceof PinlogError && error.code === "STALE_EPOCH"
          ? onError(error)
          : pauseOrThrow(error, onError),
      );
  }
}

function isLeaseLost(error: unknown): boolean {
  return (
    error instanceof PinlogError &&
    (error.reason === "LEASE_LOST" || error.code === "STREAM_DELETED")
  );
}

async function pauseOrThrow(error: unknown, onError: (error: unknown) => void): Promise<undefined> {
  if (!(error instanceof PinlogError && error.retryable)) {
    throw error;
  }
  onError(error);
  await sleep(RETRY_DELAY_MS);
}

function sleepUnlessAborted(delayMs: number, signal: AbortSignal): Promise<boolean> {
  return sleep(Math.min(delayMs, MAX_TIMER_MS), true, { signal }).catch(() => false);
}
