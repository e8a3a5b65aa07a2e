// Reads server-sent events, and reconnects after the last complete one.
import type { IncomingMessage } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import { parseJson } from "./json.js";
import { type Call, PinlogError, type Transport } from "./transport.js";
import type { Change } from "./types.js";

const RECONNECT_DELAY_MS = 100;

/** Yields undefined once the node has named the start, and then each record. */
export async function* readEvents(
  transport: Transport,
  call: Call,
): AsyncGenerator<Change | undefined> {
  const headers: Record<string, string> = { Accept: "text/event-stream" };
  while (true) {
    for await (const message of readMessages(await transport.openResponse({ ...call, headers }))) {
      const id = findField(message, "id");
      const data = findField(message, "data");
      if (data !== undefined && findField(message, "event") === "failure") {
        throw new PinlogError(JSON.parse(data));
      } else if (data !== undefined) {
        yield parseJson(data) as Change;
      } else if (id !== undefined && !("Last-Event-ID" in headers)) {
        yield undefined;
      }
      if (id !== undefined) {
        headers["Last-Event-ID"] = id;
      }
    }
    call.signal?.throwIfAborted();
    await sleep(RECONNECT_DELAY_MS);
  }
}

/** Yields the lines of each complete message, until the response ends or its connection fails. */
async function* readMessages(response: IncomingMessage): AsyncGenerator<string[]> {
  let lines: string[] = [];
  let partialLine = "";
  try {
    for await (const chunk of response.setEncoding("utf8")) {
      const parts: string[] = chunk.split("\n");
      parts[0] = partialLine + parts[0];
      partialLine = parts.pop() ?? "";
      for (const line of parts) {
        if (line === "") {
          yield lines;
          lines = [];
        } else {
          lines.push(line);
        }
      }
    }
  } catch {
    // The caller reconnects.
  }
}

function findField(lines: string[], name: string): string | undefined {
  return lines.find((line) => line.startsWith(`${name}: `))?.slice(name.length + 2);
}
