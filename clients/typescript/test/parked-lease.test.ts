// A heartbeat of a parked workflow succeeds, with a lease of 0 ms.
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { type Client, type EffectContext, runEffects } from "pinlog-client";

test("a lease is not lost while heartbeats succeed", async () => {
  let heartbeatCount = 0;
  const client = {
    pollEffects: async () => [{ leaseMs: 1, leaseToken: "token" }],
    sendHeartbeat: async () => ({ leaseMs: 0, cancelRequested: ++heartbeatCount > 1 }),
    completeEffect: async () => {},
  } as unknown as Client;
  const stop = new AbortController();
  const observations: boolean[] = [];
  const render = async (_: unknown, { cancelRequested, leaseLost }: EffectContext) => {
    stop.abort();
    await once(cancelRequested, "abort");
    observations.push(leaseLost.aborted);
    return null;
  };

  await runEffects(client, "job", "render", render, { signal: stop.signal });
  assert.deepEqual(observations, [false]);
});
