// Sends HTTP requests, and repeats them unchanged on the next node.
import { readFileSync } from "node:fs";
import http, { type IncomingMessage } from "node:http";
import https from "node:https";
import { text } from "node:stream/consumers";
import { setTimeout as sleep } from "node:timers/promises";
import { formatJson, parseJson } from "./json.js";

const CONNECT_TIMEOUT_MS = 3_000;
/** A node retries for 15 s before it answers. */
const RESPONSE_TIMEOUT_MS = 20_000;
/** A paused node must not use up a lease. It doubles with each attempt, for a slow cluster. */
const FIRST_LEASE_TIMEOUT_MS = 1_000;
const MAX_BACKOFF_MS = 2_000;
/** A node's limit. On a slow link, its refusal of a larger body would look like a lost connection. */
const MAX_BODY_BYTES = 32 << 20;
const RETRYABLE_STATUSES = [429, 502, 503, 504];

export interface ClientOptions {
  /** Comma-separated HOST:PORT pairs. By default PINLOG_ADDRESS, or 127.0.0.1:7400. */
  addresses?: string;
  /** By default PINLOG_TOKEN. */
  token?: string;
  /** By default PINLOG_CA_FILE. */
  caFile?: string;
  /** Bounds a request's retries. 60,000 by default. */
  timeoutMs?: number;
}

export interface Failure {
  code: string;
  message: string;
  reason?: string;
  retryable?: boolean;
  final?: boolean;
}

/**
 * A refusal, or the last failure before the timeout. Unless `final` is true, the request may have
 * taken effect: repeat it with `requestId`.
 */
export class PinlogError extends Error {
  override readonly name = "PinlogError";
  readonly code: string;
  readonly reason: string;
  readonly retryable: boolean;
  readonly final: boolean;
  requestId?: string;

  constructor(failure: Failure, cause?: unknown) {
    super(`${failure.code}: ${failure.message}`, cause === undefined ? {} : { cause });
    this.code = failure.code;
    this.reason = failure.reason ?? "";
    this.retryable = failure.retryable ?? false;
    this.final = failure.final ?? false;
  }
}

export interface Call {
  method: string;
  path: string;
  /** The parameters that are undefined or false are omitted. */
  query?: Record<string, string | number | boolean | undefined>;
  body?: object;
  headers?: Record<string, string> | undefined;
  /** How long the request asks the node to wait. */
  waitMs?: number;
  /** Whether the request leaves an unresponsive node sooner. */
  holdsLease?: boolean;
  signal?: AbortSignal | undefined;
}

export class Transport {
  readonly #nodes: URL[];
  readonly #agent: http.Agent;
  readonly #headers: Record<string, string>;
  readonly #timeoutMs: number;
  #nodeIndex: number;

  constructor(options: ClientOptions) {
    const addresses = options.addresses ?? process.env.PINLOG_ADDRESS ?? "127.0.0.1:7400";
    const token = (options.token ?? process.env.PINLOG_TOKEN ?? "").trim();
    const caFile = options.caFile ?? process.env.PINLOG_CA_FILE ?? "";
    // A token is never sent in plaintext.
    const isSecure = token !== "" || caFile !== "";
    const hosts = addresses.split(/[\s,]+/).filter((address) => address !== "");
    if (hosts.length === 0 || addresses.includes("/")) {
      throw new TypeError(`Expected addresses of the form HOST:PORT, found "${addresses}"`);
    }
    this.#nodes = hosts.map((host) => new URL(`${isSecure ? "https" : "http"}://${host}`));
    this.#nodeIndex = Math.floor(Math.random() * hosts.length);
    this.#agent = isSecure
      ? new https.Agent({ keepAlive: true, ca: caFile ? readFileSync(caFile) : undefined })
      : new http.Agent({ keepAlive: true });
    this.#headers = token ? { Authorization: `Bearer ${token}` } : {};
    this.#timeoutMs = options.timeoutMs ?? 60_000;
  }

  close(): void {
    this.#agent.destroy();
  }

  async sendRequest<Result>(call: Call): Promise<Result> {
    return parseJson(await this.#retryRequest(call, (response) => text(response))) as Result;
  }

  /**
   * Returns the response once its head has arrived. The caller must consume or destroy it. After
   * its end, the next request goes to another node.
   */
  openResponse(call: Call): Promise<IncomingMessage> {
    return this.#retryRequest(call, async (response, nodeIndex) =>
      response.once("close", () => this.#leaveNode(nodeIndex)),
    );
  }

  #leaveNode(nodeIndex: number): void {
    if (this.#nodeIndex === nodeIndex) {
      this.#nodeIndex = (nodeIndex + 1) % this.#nodes.length;
    }
  }

  async #retryRequest<Result>(
    call: Call,
    readBody: (response: IncomingMessage, nodeIndex: number) => Promise<Result>,
  ): Promise<Result> {
    const content = call.body && formatJson(call.body);
    const bodyBytes = Buffer.byteLength(content ?? "");
    if (bodyBytes > MAX_BODY_BYTES) {
      const message = `Expected a body of at most ${MAX_BODY_BYTES} bytes, found ${bodyBytes}`;
      throw new PinlogError({ code: "LIMIT_EXCEEDED", message });
    }
    const waitMs = call.waitMs ?? 0;
    const deadline = performance.now() + waitMs + this.#timeoutMs;
    let responseTimeoutMs = call.holdsLease ? FIRST_LEASE_TIMEOUT_MS : RESPONSE_TIMEOUT_MS;
    let mayHaveExecuted = false;
    const unverifiedIndexes = new Set<number>();
    for (let backoffMs = 20; ; backoffMs = Math.min(2 * backoffMs, MAX_BACKOFF_MS)) {
      const nodeIndex = this.#nodeIndex;
      const node = this.#nodes[nodeIndex] as URL;
      const remainingMs = Math.max(100, deadline - performance.now());
      const timeoutMs = Math.min(waitMs + responseTimeoutMs, remainingMs);
      // Invalid arguments throw here, and are not retried.
      const pending = this.#exchange(node, call, content, timeoutMs);
      let error: PinlogError;
      try {
        const response = await pending;
        const status = response.statusCode ?? 0;
        if (status < 300) {
          return await readBody(response, nodeIndex);
        }
        error = parseError(status, await text(response));
      } catch (cause) {
        call.signal?.throwIfAborted();
        responseTimeoutMs = Math.min(2 * responseTimeoutMs, RESPONSE_TIMEOUT_MS);
        if (/CERT|SIGNATURE/.test((cause as { code?: string }).code ?? "")) {
          unverifiedIndexes.add(nodeIndex);
        }
        const retryable = unverifiedIndexes.size < this.#nodes.length;
        const message = `Node ${node.host}: ${cause}`;
        error = new PinlogError({ code: "UNAVAILABLE", message, retryable }, cause);
      }
      if (!error.retryable || error.reason === "TOO_MANY_REFUSALS") {
        throw error;
      }
      // A caller may route by this error, which says nothing about an unanswered attempt.
      if (error.code === "NOT_CUT_OVER" && !mayHaveExecuted) {
        throw error;
      }
      const causeCode = (error.cause as { code?: string } | undefined)?.code;
      mayHaveExecuted ||= error.code === "UNAVAILABLE" && causeCode !== "ECONNREFUSED";
      this.#leaveNode(nodeIndex);
      if (performance.now() + backoffMs >= deadline) {
        throw error;
      }
      await sleep((backoffMs * (1 + Math.random())) / 2);
    }
  }

  #exchange(
    node: URL,
    call: Call,
    content: string | undefined,
    timeoutMs: number,
  ): Promise<IncomingMessage> {
    const query = Object.entries(call.query ?? {})
      .filter(([, value]) => value !== undefined && value !== false)
      .map(([name, value]) => `${name}=${encodeURIComponent(String(value))}`)
      .join("&");
    const request = (node.protocol === "https:" ? https : http).request(node, {
      method: call.method,
      path: query ? `${call.path}?${query}` : call.path,
      headers: { ...this.#headers, ...call.headers },
      agent: this.#agent,
      signal: call.signal,
      timeout: Math.min(CONNECT_TIMEOUT_MS, timeoutMs),
    });
    // This timeout replaces the first one once the socket is connected.
    request.setTimeout(timeoutMs, () => request.destroy(new Error("The request timed out")));
    return new Promise((resolve, reject) =>
      request.on("response", resolve).on("error", reject).end(content),
    );
  }
}

/** A proxy's error has another form than a node's. */
function parseError(status: number, body: string): PinlogError {
  if (body.startsWith('{"code":')) {
    return new PinlogError(JSON.parse(body));
  }
  const retryable = RETRYABLE_STATUSES.includes(status);
  return new PinlogError({
    code: retryable ? "UNAVAILABLE" : "INTERNAL",
    message: `Expected a Pinlog response, found HTTP ${status}: ${body.slice(0, 200)}`,
    retryable,
  });
}
