// The loops of a service that runs remote effects or consumes a group.
import { hostname } from "node:os";
import { setTimeout as sleep } from "node:timers/promises";
import { types } from "node:util";
import type { Client } from "./client.js";
import { type EffectContext, Heartbeats, isInvalidContent, isLeaseLost } from "./heartbeats.js";
import { PinlogError } from "./transport.js";
import type { Batch, Effect, Event } from "./types.js";

const POLL_MS = 5_000;
const RETRY_DELAY_MS = 1_000;
const MAX_MESSAGE_LENGTH = 4_000;

/** Ends an effect with its failure event. Any other error ends only the attempt. */
export class NonRetryableError extends Error {
  override readonly name = "NonRetryableError";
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
  const isStopped = () => signal?.aborted === true || failures.length > 0;

  async function runPolls(): Promise<void> {
    while (!isStopped()) {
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
    const heartbeats = new Heartbeats(
      effect.leaseMs,
      (progress) => client.sendHeartbeat(type, name, effect.leaseToken, { progress }),
      onError,
    );

    async function reportResult(result: Event | null): Promise<void> {
      try {
        const complete = () => client.completeEffect(type, name, effect.leaseToken, result);
        await sendOutcome(complete, isStopped, onError);
      } catch (error) {
        if (!isInvalidContent(error)) {
          throw error;
        }
        await reportFailure(error);
      }
    }

    async function reportFailure(error: unknown): Promise<void> {
      onError(error);
      if (heartbeats.context.progress !== undefined) {
        await sendOutcome(() => heartbeats.sendHeartbeat(), isStopped, onError);
      }
      const failure = {
        // The round trip replaces unpaired surrogates.
        message: Buffer.from(String(error).slice(0, MAX_MESSAGE_LENGTH)).toString(),
        nonRetryable: error instanceof NonRetryableError,
      };
      const fail = () => client.failEffect(type, name, effect.leaseToken, failure);
      await sendOutcome(fail, isStopped, onError);
    }

    try {
      await Promise.resolve()
        .then(() => handler(effect, heartbeats.context))
        .then(checkFinished)
        .then((result) => reportResult(result ?? null), reportFailure);
    } catch (error) {
      if (!isLeaseLost(error)) {
        throw error;
      }
      onError(error);
    } finally {
      heartbeats.stop();
    }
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
      checkFinished(await handler(batch));
    } catch (error) {
      await client.releaseBatch(name, batch.receipt).catch(onError);
      throw error;
    }
    await sendOutcome(
      () => client.acknowledgeBatch(name, batch.receipt),
      () => signal?.aborted === true,
      onError,
    ).catch((error) =>
      error instanceof PinlogError && error.code === "STALE_EPOCH"
        ? onError(error)
        : pauseOrThrow(error, onError),
    );
  }
}

/** A generator function returns before its body has run. */
function checkFinished<Result>(result: Result): Result {
  if (types.isGeneratorObject(result)) {
    throw new TypeError("Expected a handler that finishes its work, found a generator");
  }
  return result;
}

/** Repeats the request through an outage, unless the loop is stopped. */
async function sendOutcome(
  sendRequest: () => Promise<unknown>,
  isStopped: () => boolean,
  onError: (error: unknown) => void,
): Promise<void> {
  while (true) {
    try {
      await sendRequest();
      return;
    } catch (error) {
      if (isStopped()) {
        throw error;
      }
      await pauseOrThrow(error, onError);
    }
  }
}

async function pauseOrThrow(error: unknown, onError: (error: unknown) => void): Promise<undefined> {
  if (!(error instanceof PinlogError && error.retryable)) {
    throw error;
  }
  onError(error);
  await sleep(RETRY_DELAY_MS);
}
