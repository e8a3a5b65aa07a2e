// One method for each operation of the HTTP API.
import { randomUUID } from "node:crypto";
import { readEvents } from "./events.js";
import { type Call, type ClientOptions, PinlogError, Transport } from "./transport.js";
import type {
  Batch,
  Change,
  ChangePage,
  ConsumerGroup,
  ConsumerGroupDefinition,
  Effect,
  Event,
  Head,
  Heartbeat,
  SearchPage,
  SignalResult,
  Start,
  Status,
  Workflow,
} from "./types.js";

/** Longer waits are a sequence of requests, which bounds the delay after a node has stopped. */
const MAX_WAIT_MS = 20_000;
const CONSISTENT_SEARCH_MS = 30_000;

/** Also encodes slashes, so that no key is taken for a part of a route. */
const encode = encodeURIComponent;

export interface SignalOptions {
  /** Without it, a random one covers the retries of one call. */
  requestId?: string;
  /** How long to wait for a deferred reply. */
  waitMs?: number;
  /** May hold `traceparent` and `tracestate`. */
  headers?: Record<string, string>;
  /** Makes NOT_CUT_OVER final, so that the caller can write to the legacy database instead. */
  finalIfNotCutOver?: boolean;
}

export interface SearchOptions {
  status?: Status;
  consistent?: boolean;
  /** Answers although a workflow that may match has no row in the index. */
  allowIncomplete?: boolean;
}

/** Repeats a failed request, with its request ID, on the next node. */
export class Client {
  readonly #transport: Transport;

  constructor(options: ClientOptions = {}) {
    this.#transport = new Transport(options);
  }

  close(): void {
    this.#transport.close();
  }

  async sendSignal<Reply = unknown>(
    streamId: string,
    signal: Event,
    { requestId = randomUUID(), waitMs = 0, headers, finalIfNotCutOver }: SignalOptions = {},
  ): Promise<SignalResult<Reply>> {
    const path = `/v1/workflows/${encode(streamId)}/signals`;
    const fields = { ...formatEvent(signal), finalIfNotCutOver: finalIfNotCutOver || undefined };
    return await repeatWait(
      waitMs,
      (wait) =>
        this.#sendStep<Reply>(requestId, fields, {
          path,
          query: { waitMs: wait },
          waitMs: wait,
          headers,
        }),
      (result) => result.replyStatus !== "PENDING",
    );
  }

  /** Asks the workflow's logic to cancel. */
  requestCancellation(
    streamId: string,
    { reason = "", requestId = randomUUID() }: { reason?: string; requestId?: string } = {},
  ): Promise<SignalResult> {
    const path = `/v1/workflows/${encode(streamId)}/request-cancel`;
    return this.#sendStep(requestId, { reason }, { path });
  }

  /** Closes the workflow without running its logic. */
  cancelWorkflow(
    streamId: string,
    { reason = "", requestId = randomUUID() }: { reason?: string; requestId?: string } = {},
  ): Promise<SignalResult> {
    const path = `/v1/workflows/${encode(streamId)}/cancel`;
    return this.#sendStep(requestId, { reason }, { path });
  }

  getWorkflow<State = unknown>(streamId: string): Promise<Workflow<State>> {
    const path = `/v1/workflows/${encode(streamId)}`;
    return this.#transport.sendRequest({ method: "GET", path });
  }

  /** Returns the closed workflow, or undefined if it is still open after `waitMs`. */
  async awaitResult<State = unknown>(
    streamId: string,
    waitMs: number,
  ): Promise<Workflow<State> | undefined> {
    const path = `/v1/workflows/${encode(streamId)}/result`;
    const result = await repeatWait(
      waitMs,
      (wait) =>
        this.#transport.sendRequest<Head | Workflow<State>>({
          method: "GET",
          path,
          query: { waitMs: wait },
          waitMs: wait,
        }),
      (head) => "state" in head,
    );
    return "state" in result ? result : undefined;
  }

  /** Returns one page, or the count, with the index's lag and its missing values. */
  readSearchPage(
    type: string,
    where: string,
    options: SearchOptions & { count?: boolean; limit?: number; cursor?: string } = {},
  ): Promise<SearchPage> {
    return this.#transport.sendRequest({
      method: "GET",
      path: "/v1/workflows",
      query: { type, where, ...options },
      waitMs: options.consistent ? CONSISTENT_SEARCH_MS : 0,
    });
  }

  /** Yields the matches of every page. */
  async *searchWorkflows(
    type: string,
    where: string,
    options: SearchOptions = {},
  ): AsyncGenerator<Head> {
    let page = await this.readSearchPage(type, where, options);
    yield* page.workflows;
    while (page.cursor !== null) {
      page = await this.readSearchPage(type, where, { ...options, cursor: page.cursor });
      yield* page.workflows;
    }
  }

  /**
   * Yields the records from the position `from` on, each once, and reconnects as needed. With
   * "latest", it yields every record that is appended after the promise has resolved.
   */
  async followStream(
    streamId: string,
    { signal, ...query }: { from?: number | Start; upcast?: boolean; signal?: AbortSignal } = {},
  ): Promise<AsyncGenerator<Change>> {
    const path = `/v1/streams/${encode(streamId)}/events`;
    const events = readEvents(this.#transport, { method: "GET", path, query, signal });
    await events.next();
    return events as AsyncGenerator<Change>;
  }

  /** Returns the page after `cursor`, or the first one. No types select all. */
  readChanges(
    types: string[],
    {
      cursor,
      ...options
    }: { cursor?: string; from?: Start; waitMs?: number; upcast?: boolean } = {},
  ): Promise<ChangePage> {
    return this.#transport.sendRequest({
      method: "POST",
      path: "/v1/changes",
      query: { types: types.join(","), ...options },
      body: { cursor },
      waitMs: options.waitMs ?? 0,
    });
  }

  /** Creates the group, or sets its options and keeps its checkpoints. */
  putConsumerGroup(name: string, definition: ConsumerGroupDefinition): Promise<ConsumerGroup> {
    const path = locateGroup(name);
    return this.#transport.sendRequest({ method: "PUT", path, body: definition });
  }

  getConsumerGroup(name: string): Promise<ConsumerGroup> {
    return this.#transport.sendRequest({ method: "GET", path: locateGroup(name) });
  }

  async deleteConsumerGroup(name: string): Promise<void> {
    await this.#transport.sendRequest({ method: "DELETE", path: locateGroup(name) });
  }

  /** Leases the group's next records. Returns undefined if none arrive within `waitMs`. */
  async pollBatch(
    name: string,
    {
      waitMs = MAX_WAIT_MS,
      ...options
    }: { waitMs?: number; limit?: number; upcast?: boolean } = {},
  ): Promise<Batch | undefined> {
    const batch = await repeatWait(
      waitMs,
      (wait) => this.#post<Batch>(`${locateGroup(name)}/poll`, { ...options, waitMs: wait }, wait),
      ({ changes }) => changes.length > 0,
    );
    return batch.changes.length > 0 ? batch : undefined;
  }

  /** Fails with STALE_EPOCH if a later poll has taken some of the records. */
  async acknowledgeBatch(name: string, receipt: string): Promise<void> {
    await this.#updateLease(`${locateGroup(name)}/ack`, { receipt });
  }

  async extendBatch(name: string, receipt: string): Promise<void> {
    await this.#updateLease(`${locateGroup(name)}/extend`, { receipt });
  }

  async releaseBatch(name: string, receipt: string): Promise<void> {
    await this.#updateLease(`${locateGroup(name)}/release`, { receipt });
  }

  async pollEffects<Request = unknown>(
    type: string,
    name: string,
    {
      waitMs = MAX_WAIT_MS,
      ...options
    }: { worker?: string; maxCount?: number; waitMs?: number } = {},
  ): Promise<Effect<Request>[]> {
    const path = `${locateEffect(type, name)}/poll`;
    const body = { ...options, waitMs };
    return (await this.#post<{ effects: Effect<Request>[] }>(path, body, waitMs)).effects;
  }

  sendHeartbeat(
    type: string,
    name: string,
    leaseToken: string,
    options: { extendMs?: number; progress?: unknown } = {},
  ): Promise<Heartbeat> {
    return this.#updateLease(`${locateEffect(type, name)}/heartbeat`, { leaseToken, ...options });
  }

  /** With null, the effect ends without an event. */
  async completeEffect(
    type: string,
    name: string,
    leaseToken: string,
    result: Event | null,
  ): Promise<void> {
    const outcome = result === null ? { noEvent: true } : formatEvent(result);
    await this.#updateLease(`${locateEffect(type, name)}/complete`, { leaseToken, ...outcome });
  }

  async failEffect(
    type: string,
    name: string,
    leaseToken: string,
    failure: { message: string; nonRetryable?: boolean; retryAfterMs?: number },
  ): Promise<void> {
    await this.#updateLease(`${locateEffect(type, name)}/fail`, { leaseToken, ...failure });
  }

  #post<Result>(path: string, body: object, waitMs: number): Promise<Result> {
    return this.#transport.sendRequest({ method: "POST", path, body, waitMs });
  }

  #updateLease<Result>(path: string, body: object): Promise<Result> {
    return this.#transport.sendRequest({ method: "POST", path, body, holdsLease: true });
  }

  async #sendStep<Reply>(
    requestId: string,
    fields: object,
    call: Omit<Call, "method">,
  ): Promise<SignalResult<Reply>> {
    const body = { requestId, ...fields };
    try {
      return await this.#transport.sendRequest({ ...call, method: "POST", body });
    } catch (error) {
      if (error instanceof PinlogError) {
        error.requestId = requestId;
      }
      throw error;
    }
  }
}

/** Returns the first result that is decided, or the one at the deadline. */
async function repeatWait<Result>(
  waitMs: number,
  sendRequest: (waitMs: number) => Promise<Result>,
  isDecided: (result: Result) => boolean,
): Promise<Result> {
  const deadline = performance.now() + waitMs;
  for (let remainingMs = Math.max(0, waitMs); ;) {
    const result = await sendRequest(Math.ceil(Math.min(remainingMs, MAX_WAIT_MS)));
    remainingMs = deadline - performance.now();
    if (isDecided(result) || remainingMs <= 0) {
      return result;
    }
  }
}

function formatEvent({ type, schemaVersion = 1, data }: Event): object {
  return { type, schemaVersion, data };
}

function locateGroup(name: string): string {
  return `/v1/consumer-groups/${encode(name)}`;
}

function locateEffect(type: string, name: string): string {
  return `/v1/effects/${encode(type)}/${encode(name)}`;
}
