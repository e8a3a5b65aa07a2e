// The fault scenarios of the loops, which test_faults.py also has. Needs the cluster that
// LanguageClientsTest starts, with its workflow type tsfault.
import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { type TestContext, test } from "node:test";
import { Client, type Effect, type EffectContext, runConsumer, runEffects } from "pinlog-client";

const TIMEOUT_MS = 60_000;
const NODE = new URL(`https://${process.env.PINLOG_ADDRESS}`);

interface NodeProxy {
  address: string;
  sockets: Socket[];
  /** While set, connections stay open and carry nothing, like those of a paused node. */
  isPaused: boolean;
}

async function startProxy(context: TestContext, host = "127.0.0.1"): Promise<NodeProxy> {
  const proxy: NodeProxy = { address: "", sockets: [], isPaused: false };
  const copyBytes = (source: Socket, target: Socket) =>
    source.on("error", () => {}).on("data", (data) => proxy.isPaused || target.write(data));
  const server = createServer((socket) => {
    const upstream = connect(Number(NODE.port), NODE.hostname);
    proxy.sockets.push(copyBytes(socket, upstream), copyBytes(upstream, socket));
  }).listen(0, host);
  context.after(() => [server.close(), ...proxy.sockets.map((socket) => socket.destroy())]);
  await once(server, "listening");
  proxy.address = `${host}:${(server.address() as AddressInfo).port}`;
  return proxy;
}

function openClient(context: TestContext, addresses = NODE.host, timeoutMs = TIMEOUT_MS): Client {
  const client = new Client({ addresses, timeoutMs });
  context.after(() => client.close());
  return client;
}

/** Returns the number that `handler` has stored in the workflow. */
async function runEffect(
  context: TestContext,
  client: Client,
  handler: (effect: Effect, context: EffectContext) => Promise<number> | number,
): Promise<number | undefined> {
  const streamId = `tsfault/${context.name}`;
  const sender = openClient(context);
  const stop = new AbortController();
  await sender.sendSignal(streamId, { type: "Render", data: { amount: 0 } });
  const loop = runEffects(
    client,
    "tsfault",
    "render",
    async (...input) => ({ type: "Done", data: { amount: await handler(...input) } }),
    { signal: stop.signal, pollMs: 200, onError: () => {} },
  );
  try {
    return (await sender.awaitResult<{ amount: number }>(streamId, TIMEOUT_MS))?.state.amount;
  } finally {
    stop.abort();
    await loop;
  }
}

/** Returns 1 if `signal` is aborted in time. */
function awaitAbort(signal: AbortSignal): Promise<number> {
  return once(signal, "abort", { signal: AbortSignal.timeout(TIMEOUT_MS / 2) }).then(
    () => 1,
    () => 0,
  );
}

/** Returns 1 if a heartbeat has renewed the lease. */
async function awaitHeartbeat(client: Client, effect: Effect, context: EffectContext) {
  const renewal = awaitAbort(context.cancelRequested);
  await client.requestCancellation(effect.streamId);
  return await renewal;
}

test("a paused node costs no lease", async (context) => {
  const proxies = [await startProxy(context), await startProxy(context)];
  const client = openClient(context, proxies.map(({ address }) => address).join(","));
  const amount = await runEffect(context, client, (effect, effectContext) => {
    (proxies.find(({ sockets }) => sockets.length > 0) as NodeProxy).isPaused = true;
    return awaitHeartbeat(openClient(context), effect, effectContext);
  });
  assert.equal(amount, 1);
});

test("a result is kept through an outage", async (context) => {
  const proxy = await startProxy(context);
  const client = openClient(context, proxy.address, 1_000);
  const amount = await runEffect(context, client, ({ attempt }) => {
    proxy.isPaused = attempt === 1;
    setTimeout(() => Object.assign(proxy, { isPaused: false }), 1_500);
    return attempt;
  });
  assert.equal(amount, 1);
});

// On a slow link, a node closes the connection before its refusal can be read.
test("an oversized result is refused without a node", async (context) => {
  const proxy = await startProxy(context);
  proxy.isPaused = true;
  const result = { type: "Done", data: "x".repeat(32 << 20) };
  await assert.rejects(
    openClient(context, proxy.address, 1_000).completeEffect("tsfault", "render", "token", result),
    { code: "LIMIT_EXCEEDED" },
  );
});

test("a handler learns that its lease has run out", async (context) => {
  const proxy = await startProxy(context);
  const abortCounts: number[] = [];
  await runEffect(context, openClient(context, proxy.address), async (effect, { leaseLost }) => {
    if (effect.attempt === 1) {
      proxy.isPaused = true;
      abortCounts.push(await awaitAbort(leaseLost));
      proxy.isPaused = false;
    }
    return 1;
  });
  assert.deepEqual(abortCounts, [1]);
});

test("invalid progress does not end the heartbeats", async (context) => {
  const client = openClient(context);
  const amount = await runEffect(context, client, (effect, effectContext) => {
    effectContext.progress = new Set([1]);
    return awaitHeartbeat(client, effect, effectContext);
  });
  assert.equal(amount, 1);
});

test("progress survives a failure", async (context) => {
  const amount = await runEffect(context, openClient(context), (effect, effectContext) => {
    if (effect.attempt <= 2) {
      effectContext.progress = effect.attempt === 1 ? 7 : "x".repeat(20_000);
      throw new Error("The printer is offline");
    }
    return Number(effect.progress);
  });
  assert.equal(amount, 7);
});

test("a handler without a return value succeeds", async (context) => {
  const client = openClient(context);
  await client.sendSignal("tsfault/void", { type: "Render", data: { amount: 0 } });
  const stop = new AbortController();
  const errors: unknown[] = [];
  await runEffects(client, "tsfault", "render", () => stop.abort() as never, {
    signal: stop.signal,
    onError: (error) => errors.push(error),
  });
  assert.deepEqual(errors, []);
});

test("an unfinished handler acknowledges nothing", async (context) => {
  const client = openClient(context);
  await client.putConsumerGroup("generator", { types: ["tsfault"], from: "latest" });
  await client.sendSignal("tsfault/generator", { type: "Open", data: { amount: 1 } });
  const stop = new AbortController();
  const createGenerator = () => {
    stop.abort();
    return (function* () {})() as never;
  };
  await assert.rejects(
    runConsumer(client, "generator", createGenerator, { signal: stop.signal }),
    TypeError,
  );
  assert.notEqual(await client.pollBatch("generator", { waitMs: TIMEOUT_MS }), undefined);
  await client.deleteConsumerGroup("generator");
});

test("an invalid certificate fails a request only at every address", async (context) => {
  // The node's certificate does not name this host.
  const { address } = await startProxy(context, "127.0.0.2");
  await assert.rejects(openClient(context, address).readChanges(["tsfault"]), { retryable: false });

  for (let index = 0; index < 8; index++) {
    const client = openClient(context, `${address},${NODE.host}`);
    assert.ok((await client.readChanges(["tsfault"], { from: "latest" })).cursor);
  }
});
