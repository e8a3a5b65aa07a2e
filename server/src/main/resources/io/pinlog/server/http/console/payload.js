// Payloads and decisions.

import { createBadge, createCaption, createElement, createLink } from "./dom.js";
import { formatEnum, formatTime } from "./format.js";

const MAX_INLINE_DATA_LENGTH = 120;

export function renderData({ data, dataBase64 }) {
  const formatData = (indent) =>
    dataBase64 === undefined ? JSON.stringify(data, null, indent) : `Base64: ${dataBase64}`;
  const text = formatData(0);
  if (text.length <= MAX_INLINE_DATA_LENGTH) {
    // The spaces let the line wrap between fields.
    return createCaption(createElement("code", {}, formatData(1).replace(/\n */g, " ")));
  }
  const summary = createElement(
    "summary",
    {},
    createElement("code", {}, `${text.slice(0, MAX_INLINE_DATA_LENGTH)}…`),
  );
  const fullText = createElement("pre", {});
  return createElement(
    "details",
    { ontoggle: () => (fullText.textContent ||= formatData(2)) },
    summary,
    fullText,
  );
}

export function renderPayload(payload) {
  return (
    payload.type && [
      " ",
      createElement("strong", {}, payload.type),
      ` v${payload.schemaVersion}`,
      renderData(payload),
    ]
  );
}

/** The decisions whose name is a stream ID. */
const STREAM_DECISION_KINDS = new Set([
  "SEND_SIGNAL",
  "AWAIT_CHILD",
  "AWAIT_PARENT",
  "START_CHILD",
  "NOTIFY_PARENT",
  "TERMINATE_CHILD",
  "REQUEST_CANCEL",
]);

export function renderDecision(decision) {
  const { kind, name, dueTimeMs } = decision;
  return createElement(
    "div",
    {},
    createBadge("neutral", formatEnum(kind)),
    " ",
    STREAM_DECISION_KINDS.has(kind) ? createLink("history", { streamId: name }, name) : name,
    renderPayload(decision),
    dueTimeMs && !kind.startsWith("AWAIT_") && createCaption(`Due ${formatTime(dueTimeMs)} UTC`),
  );
}
