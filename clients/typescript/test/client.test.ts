// Needs the cluster that LanguageClientsTest starts, with its workflow type tsjob.
import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, connect, createServer, type Socket } from "node:net";
import { type TestContext, test } from "node:test";
import { Client, NonRetryableError, runConsumer, runEffects } from "pinlog-client";

const LARGE_INTEGER = 2n ** 62n + 1n;
const TIMEOUT_MS = 60_000;
const NODE = new URL(`https://${process.env.PINLOG_ADDRESS}`);

function openClient(context: TestContext, addresses = NODE.host): Client {
  const client = new Client({ addresses });
  context.after(() => client.close());
  return client;
}

/** Passes each connection to `listener`, and returns the address. */
async function listen(context: TestContext, listener: (socket: Socket) => void): Promise<string> {
  const server = createServer(listener).listen(0, "127.0.0.1");
  context.after(() => server.close());
  await once(server, "listening");
  return `127.0.0.1:${(server.address() as AddressInfo).port}`;
}

async function awaitAmount(client: Client, streamId: string): Promise<unknown> {
  return (await client.awaitResult<{ amount: unknown }>(streamId, TIMEOUT_MS))?.state.amount;
}

test("a retry keeps the request ID, and events resume", async (context) => {
  const streamId = 'tsjob/node é+"12345678901234567890/../result';
  const sockets: Socket[] = [];
  const proxy = await listen(context, (socket) => {
    const upstream = connect(Number(NODE.port), NODE.hostname);
    sockets.push(socket, upstream);
    socket.on("error", () => {}).pipe(upstream);
    upstream.on("error", () => {}).pipe(socket);
  });
  const cutConnections = () => sockets.splice(0).map((socket) => socket.destroy());
  context.after(cutConnections);
  const client = openClient(context, proxy);
  const changes = await client.followStream(streamId, { from: "latest" });
  const open = { type: "Open", data: { amount: 1 } };
  const booking = client.sendSignal(streamId, open, { waitMs: TIMEOUT_MS });
  assert.equal((await changes.next()).value.type, "Open");

  cutConnections();
  assert.equal(await client.awaitResult(streamId, 0), undefined);
  await client.sendSignal(streamId, { type: "Done", data: { amount: LARGE_INTEGER } });

  assert.equal((await booking).position, 0);
  assert.deepEqual((await booking).reply?.data, { amount: LARGE_INTEGER });
  const { value: change } = await changes.next();
  assert.deepEqual([change.streamId, change.type], [streamId, "Done"]);
  await changes.return(undefined);
  assert.equal(await awaitAmount(client, streamId), LARGE_INTEGER);
  assert.equal((await client.getWorkflow(streamId)).position, 1);
});

test("errors say whether they are final", async (context) => {
  const done = { type: "Done", data: { amount: 1 } };
  await assert.rejects(openClient(context).sendSignal("tsjob/absent", done, { requestId: "ts" }), {
    code: "NOT_FOUND",
    final: true,
    requestId: "ts",
  });
  for (const amount of [Number.NaN, new Map([["a", 1]]), new Set([1]), () => 1]) {
    const open = { type: "Open", data: { amount } };
    await assert.rejects(openClient(context).sendSignal("tsjob/absent", open), TypeError);
  }

  const dead = await listen(context, (socket) => socket.destroy());
  await assert.rejects(new Client({ addresses: dead, timeoutMs: 200 }).cancelWorkflow("tsjob/a"), {
    code: "UNAVAILABLE",
    final: false,
    requestId: /./,
  });
  const client = openClient(context, [dead, dead, dead, NODE.host].join(","));
  await assert.rejects(client.getWorkflow("tsjob/absent"), { code: "NOT_FOUND" });
});

test("a search and subscriptions find every workflow", async (context) => {
  const client = openClient(context);
  await client.putConsumerGroup("node", { types: ["tsjob"], from: "latest" });
  const { cursor } = await client.readChanges(["tsjob"], { from: "latest" });
  const expected = new Set(Array.from({ length: 120 }, (_, index) => `tsjob/node-${index}`));
  for (const streamId of expected) {
    await client.sendSignal(streamId, { type: "Open", data: { amount: -2 } });
  }

  const matches = new Set<string>();
  for await (const head of client.searchWorkflows("tsjob", "amount = -2", { consistent: true })) {
    matches.add(head.streamId);
  }
  assert.deepEqual(matches, expected);
  const options = { allowIncomplete: true, count: true };
  assert.equal((await client.readSearchPage("tsjob", "amount = -2", options)).count, expected.size);
  const page = await client.readChanges(["tsjob"], { cursor, waitMs: TIMEOUT_MS });
  assert.ok(expected.has(page.changes[0]?.streamId ?? ""));

  await assert.rejects(
    runConsumer(client, "node", () => Promise.reject(new RangeError())),
    RangeError,
  );
  assert.equal((await client.getConsumerGroup("node")).leasedPartitionCount, 0);
  const received = new Set<string>();
  const stop = new AbortController();
  await runConsumer(
    client,
    "node",
    ({ changes }) => {
      for (const change of changes) {
        received.add(change.streamId);
      }
      if (received.size >= expected.size) {
        stop.abort();
      }
    },
    { signal: stop.signal },
  );
  assert.deepEqual(received, expected);
  assert.equal(await client.pollBatch("node", { waitMs: 0 }), undefined);
  await client.deleteConsumerGroup("node");
});

test("the effect loop retries, fails and sends heartbeats", async (context) => {
  const client = openClient(context);
  const stop = new AbortController();
  context.after(() => stop.abort());
  const loop = runEffects<{ amount: number }>(
    client,
    "tsjob",
    "render",
    async ({ data: { amount }, attempt, streamId }, { cancelRequested }) => {
      if (amount === 1 && attempt === 1) {
        throw new Error("The printer is offline");
      } else if (amount === 2 && attempt === 1) {
        return { type: "Unknown", data: {} };
      } else if (amount === 3) {
        throw new NonRetryableError("The document is invalid");
      } else if (amount === 4) {
        await Promise.all([once(cancelRequested, "abort"), client.requestCancellation(streamId)]);
      }
      return { type: "Done", data: { amount: amount * 10 } };
    },
    { concurrency: 2, signal: stop.signal, pollMs: 500, onError: () => {} },
  );

  const amounts = await Promise.all(
    [1, 2, 3, 4].map(async (amount) => {
      await client.sendSignal(`tsjob/node-effect-${amount}`, { type: "Render", data: { amount } });
      return await awaitAmount(client, `tsjob/node-effect-${amount}`);
    }),
  );
  assert.deepEqual(amounts, [10, 20, -100, 40]);
  stop.abort();
  await loop;
  await assert.rejects(
    runEffects(client, "tsjob", "misspelled", () => null),
    { code: "NOT_FOUND" },
  );
});
