// NOT_CUT_OVER, from a server that answers as a node does during an import.
import assert from "node:assert/strict";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { Client } from "pinlog-client";

/** Each attempt fails with the next of `codes`. */
async function sendSignal(codes: string[], finalIfNotCutOver = false): Promise<void> {
  const server = createServer(async (request, response) => {
    const code = codes.shift();
    const final = JSON.parse(await text(request)).finalIfNotCutOver ?? code === "REJECTED";
    response.writeHead(503).end(JSON.stringify({ code, message: "", retryable: !final, final }));
  }).listen(0, "127.0.0.1");
  await once(server, "listening");
  const addresses = `127.0.0.1:${(server.address() as AddressInfo).port}`;
  const client = new Client({ addresses, token: "", caFile: "" });
  try {
    await client.sendSignal("claim/1", { type: "Pay", data: {} }, { finalIfNotCutOver });
  } finally {
    client.close();
    server.close();
  }
}

test("the refusal is thrown at once unless an attempt is unanswered", async () => {
  await assert.rejects(sendSignal(["NOT_CUT_OVER", "REJECTED"]), { code: "NOT_CUT_OVER" });
  const codes = ["UNAVAILABLE", "NOT_CUT_OVER", "REJECTED"];
  await assert.rejects(sendSignal(codes), { code: "REJECTED" });
});

test("a caller can ask for a final refusal", async () => {
  await assert.rejects(sendSignal(["NOT_CUT_OVER"], true), { final: true });
});
