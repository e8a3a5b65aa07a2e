// One stream's records, with their decisions and epochs.

import { fetchJson, preserveNumbers } from "./api.js";
import {
  createBadge,
  createButton,
  createCaption,
  createCard,
  createElement,
  createHash,
  createLink,
  createNotice,
  createPanel,
  createStatistics,
  openPage,
} from "./dom.js";
import { formatEnum, formatTime } from "./format.js";
import { createStatusBadge } from "./streams.js";
import { createTable, PAGE_SIZE } from "./table.js";

const MAX_INLINE_DATA_LENGTH = 120;

const COLUMNS = [
  {
    title: "Position",
    renderCell: (record) => [
      String(record.position),
      record.timeMs !== 0 && createCaption(`${formatTime(record.timeMs)} UTC`),
    ],
  },
  {
    title: "Epoch",
    renderCell: ({ epoch, epochChanged }) => [
      String(epoch),
      epochChanged && createElement("div", {}, createBadge("warning", "New epoch")),
    ],
  },
  {
    title: "Input",
    className: "wrapping",
    renderCell: (record) => [
      createElement("div", {}, createBadge("info", formatEnum(record.kind)), renderPayload(record)),
      record.delivered &&
        createElement(
          "div",
          {},
          createBadge("neutral", "Delivered as"),
          renderPayload(record.delivered),
        ),
      record.pin &&
        createCaption(
          `Pins logic version ${record.pin.logicVersion}, schema version ${record.pin.schemaVersion}`,
        ),
      record.requestId && createCaption(`Request ${record.requestId}`),
    ],
  },
  {
    title: "Decisions",
    className: "wrapping",
    renderCell: ({ decisions }) => decisions.map(renderDecision),
  },
  {
    title: "Release and digest",
    renderCell: ({ release, digest }) => [createHash(release), createCaption(createHash(digest))],
  },
];

function renderData({ data, dataBase64 }) {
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

function renderPayload(payload) {
  return (
    payload.type && [
      " ",
      createElement("strong", {}, payload.type),
      ` v${payload.schemaVersion}`,
      renderData(payload),
    ]
  );
}

function renderDecision(decision) {
  const { kind, name, dueTimeMs } = decision;
  return createElement(
    "div",
    {},
    createBadge("neutral", formatEnum(kind)),
    " ",
    kind === "SEND_SIGNAL" ? createLink("history", { streamId: name }, name) : name,
    renderPayload(decision),
    dueTimeMs && createCaption(`Due ${formatTime(dueTimeMs)} UTC`),
  );
}

function renderHistory({ head, records, next }, fromPosition) {
  const createPageButton = (label, position, enabled) =>
    createButton(
      label,
      () => openPage("history", { streamId: head.streamId, from: Math.max(0, position) }),
      enabled,
    );
  const rows = records.map((record, index) => ({
    ...record,
    epochChanged: index > 0 && record.epoch !== records[index - 1].epoch,
  }));
  return [
    head.parking &&
      createNotice(
        "warning",
        `Parked since ${formatTime(head.parking.timeMs)} UTC: ${head.parking.reason}`,
      ),
    createStatistics({
      Status: createStatusBadge(head),
      Records: head.position + 1,
      "Logic version": String(head.logicVersion),
      "Schema version": String(head.schemaVersion),
    }),
    createCard(
      "History",
      [
        createPageButton("First", 0, fromPosition > 0),
        createPageButton("Previous", fromPosition - PAGE_SIZE, fromPosition > 0),
        createPageButton("Next", next, next !== null),
        createPageButton("Latest", head.position + 1 - PAGE_SIZE, true),
      ],
      createTable(COLUMNS, rows, `The stream has no record at position ${fromPosition}.`),
    ),
  ];
}

export function createHistoryPage({ streamId, from = "0" }) {
  if (!streamId) return createNotice("error", "Expected the parameter streamId in the URL.");
  return createPanel({
    loadData: () =>
      fetchJson(
        `streams/${encodeURIComponent(streamId)}`,
        { from, limit: PAGE_SIZE },
        preserveNumbers,
      ),
    renderData: (page) => renderHistory(page, Number(from)),
  });
}
