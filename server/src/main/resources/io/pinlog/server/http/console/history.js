// One stream's records, with their decisions and epochs.

import { fetchJson, preserveNumbers } from "./api.js";
import {
  createBadge,
  createButton,
  createCaption,
  createCard,
  createElement,
  createHash,
  createNotice,
  createPanel,
  createStatistics,
  openPage,
  replaceContent,
} from "./dom.js";
import { formatEnum, formatTime } from "./format.js";
import { renderDecision, renderPayload } from "./payload.js";
import { createStatusBadge, describeRemedy } from "./streams.js";
import { createTable, PAGE_SIZE } from "./table.js";
import { createWorkflowPanel } from "./workflow.js";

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
      record.reset &&
        createCaption(`Returns to position ${record.reset.targetPosition}. ${record.reset.reason}`),
      record.taskId && createCaption(`Ends ${record.taskId}`),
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

function renderHead(head) {
  return [
    head.parking &&
      createNotice("warning", [
        `Parked since ${formatTime(head.parking.timeMs)} UTC: ${head.parking.reason}`,
        createElement("br", {}),
        createElement("strong", {}, describeRemedy(head)),
      ]),
    createStatistics({
      Status: createStatusBadge(head),
      Records: head.position + 1,
      "Logic version": String(head.logicVersion),
      "Schema version": String(head.schemaVersion),
    }),
  ];
}

function renderHistory({ head, records, next, fromPosition }) {
  const createPageButton = (label, from, enabled) =>
    createButton(label, () => openPage("history", { streamId: head.streamId, from }), enabled);
  const rows = records.map((record, index) => ({
    ...record,
    epochChanged: index > 0 && record.epoch !== records[index - 1].epoch,
  }));
  return createCard(
    "History",
    [
      createPageButton("First", 0, fromPosition > 0),
      createPageButton("Previous", Math.max(0, fromPosition - PAGE_SIZE), fromPosition > 0),
      createPageButton("Next", next, next !== null),
      createPageButton("Latest", "latest", true),
    ],
    createTable(COLUMNS, rows, `The stream has no record at position ${fromPosition}.`),
  );
}

/** With `from` "latest", returns the last page as of this call. */
async function fetchHistory(streamId, from) {
  const fetchPage = (fromPosition, limit) =>
    fetchJson(
      `streams/${encodeURIComponent(streamId)}`,
      { from: fromPosition, limit },
      preserveNumbers,
    );
  const fromPosition =
    from === "latest" ? Math.max(0, (await fetchPage(0, 1)).head.position + 1 - PAGE_SIZE) : from;
  return { ...(await fetchPage(fromPosition, PAGE_SIZE)), fromPosition: Number(fromPosition) };
}

export function createHistoryPage({ streamId, from = "0" }, refreshSignal) {
  if (!streamId) return createNotice("error", "Expected the parameter streamId in the URL.");
  // The state has its own panel, because the history is readable without a worker.
  const workflow = createElement("div", {});
  const history = createElement("div", {});
  return createPanel({
    refreshSignal,
    persistentContent: [workflow, history],
    loadData: () => fetchHistory(streamId, from),
    renderData(page) {
      // A stream without workflow code has no digest.
      if (page.head.digest && !workflow.hasChildNodes()) {
        workflow.append(createWorkflowPanel(streamId, refreshSignal));
      }
      replaceContent(history, renderHistory(page));
      return renderHead(page.head);
    },
  });
}
