// Lists of streams, which the server filters and pages.

import { fetchApplications, fetchJson } from "./api.js";
import {
  createBadge,
  createButton,
  createCard,
  createElement,
  createField,
  createForm,
  createLink,
  createPanel,
  openPage,
} from "./dom.js";
import { formatEnum, formatTime } from "./format.js";
import {
  createHashColumn,
  createIdColumn,
  createNumberColumn,
  createTable,
  PAGE_SIZE,
} from "./table.js";

const NO_MATCH_CODES = ["NOT_FOUND", "INVALID_ARGUMENT", "PERMISSION_DENIED"];

const SEVERITIES_BY_STATUS = {
  OPEN: "success",
  PARKED: "warning",
  COMPLETED: "neutral",
  CANCELLED: "neutral",
};

const COMMON_COLUMNS = [
  {
    title: "Stream",
    className: "wrapping",
    renderCell: ({ streamId }) => createLink("history", { streamId }, streamId),
  },
  createIdColumn("Logic version", (head) => head.logicVersion),
];

const STREAM_COLUMNS = [
  ...COMMON_COLUMNS,
  createIdColumn("Schema version", (head) => head.schemaVersion),
  { title: "Status", renderCell: createStatusBadge },
  createHashColumn("Digest", (head) => head.digest),
  createNumberColumn("Records", (head) => head.position + 1),
];

const PARKED_COLUMNS = [
  ...COMMON_COLUMNS,
  { title: "Since (UTC)", getValue: ({ parking }) => formatTime(parking.timeMs) },
  createIdColumn("Generation", ({ parking }) => parking.generation),
  { title: "Reason", className: "wrapping", getValue: ({ parking }) => parking.reason },
  { title: "Remedy", className: "wrapping", getValue: describeRemedy },
];

export function createStatusBadge({ status }) {
  return createBadge(SEVERITIES_BY_STATUS[status], formatEnum(status));
}

export function describeRemedy({ parking, logicVersion }) {
  if (parking.shadowMismatch) {
    return "The takeover rolls back by itself, and the workflow then resumes.";
  }
  if (/^Import .* is quarantined$/.test(parking.reason)) {
    return "Review the changes with pinlog import verify, then run pinlog workflow unpark.";
  }
  if (/^Logic version \d+ was withdrawn/.test(parking.reason)) {
    return `Deploy a release with logic version ${logicVersion} (a changed one needs --takeover), or run pinlog workflow cancel.`;
  }
  if (parking.reason.includes("which a rollback withdrew")) {
    return "Run pinlog workflow reset, migrate or cancel.";
  }
  if (parking.reason.startsWith("UNKNOWN_VERSION")) {
    return `Deploy a release that supports it on logic version ${logicVersion}, or run pinlog workflow migrate.`;
  }
  return "Deploy a fix with pinlog deploy --takeover, or run pinlog workflow cancel-task, reset or cancel.";
}

/** A response may be short or empty although more streams match, so this follows its cursor. */
async function fetchFullPage(parameters, signal) {
  const streams = [];
  let { cursor } = parameters;
  let search;
  do {
    signal.throwIfAborted();
    const response = await fetchJson(parameters.where ? "workflows" : "streams", {
      ...parameters,
      cursor,
      limit: PAGE_SIZE - streams.length,
    });
    streams.push(...(response.streams ?? response.workflows));
    if (parameters.where) search ??= response;
    cursor = response.cursor;
  } while (cursor && streams.length < PAGE_SIZE);
  return { streams, cursor, search };
}

/** Says what a search may lack. */
function describeSearch({ missingCounts, lagMs, refreshing }) {
  return [
    ...Object.entries(missingCounts)
      .filter(([, count]) => count > 0)
      .map(([field, count]) => `${count} workflows have no value for ${field}.`),
    lagMs > 0 && `The index is ${lagMs} ms behind.`,
    refreshing && "Some rows are still those of a replaced release.",
  ]
    .filter(Boolean)
    .join(" ");
}

/** Returns null if `streamId` names no stream that the token can read, and never has. */
async function fetchHead(streamId) {
  try {
    return (await fetchJson(`streams/${encodeURIComponent(streamId)}`, { limit: 1 })).head;
  } catch (error) {
    if (error.code === "STREAM_DELETED") return { streamId, isDeleted: true };
    if (NO_MATCH_CODES.includes(error.code)) return null;
    throw error;
  }
}

/** Looks up `key` in every workflow type. */
async function fetchStreamsByKey(key) {
  // A type whose streams are all deleted has no count.
  const types = new Set(
    (await fetchApplications()).flatMap(({ deployment }) =>
      (deployment?.streamTypes ?? []).map(({ streamType }) => streamType),
    ),
  );
  for (const { streamType } of (await fetchJson("version-counts")).counts) types.add(streamType);
  const heads = (await Promise.all([...types].map((type) => fetchHead(`${type}/${key}`)))).filter(
    Boolean,
  );
  return {
    streams: heads.filter((head) => !head.isDeleted),
    deletedIds: heads.filter((head) => head.isDeleted).map((head) => head.streamId),
  };
}

/** Text with a slash is a stream ID, unless it matches only as a key. */
async function isKey(text) {
  if (!text.includes("/")) return true;
  return !(await fetchHead(text)) && (await fetchStreamsByKey(text)).streams.length > 0;
}

async function openStream({ streamId }) {
  const text = streamId.trim();
  // After a failure, the history page repeats the request and shows its error.
  if (await isKey(text).catch(() => false)) openPage("streams", { key: text });
  else openPage("history", { streamId: text });
}

function describeEmptyList({ key, cursor }, deletedIds) {
  if (deletedIds?.length) return `Deleted: ${deletedIds.join(", ")}`;
  if (key) return "No workflow has this key. For a stream without workflow code, enter TYPE/KEY.";
  return cursor ? "No further stream matches." : "No stream matches.";
}

function createListPanel(page, columns, parameters, signal) {
  return createPanel({
    refreshSignal: signal,
    loadData: () =>
      parameters.key ? fetchStreamsByKey(parameters.key) : fetchFullPage(parameters, signal),
    renderData: ({ streams, cursor, search, deletedIds }) =>
      createCard(
        "Matching streams",
        [
          createButton(
            "First",
            () => openPage(page, { ...parameters, cursor: null }),
            Boolean(parameters.cursor),
          ),
          createButton("Next", () => openPage(page, { ...parameters, cursor }), Boolean(cursor)),
        ],
        createTable(columns, streams, describeEmptyList(parameters, deletedIds)),
        search && createElement("p", {}, describeSearch(search)),
      ),
  });
}

function createFilterForm(page, { type, logicVersion }, ...extraFields) {
  return createForm(
    "Search",
    (values) => openPage(page, { ...values, type: values.type.trim() }),
    createField("Type", { name: "type", value: type }),
    createField("Logic version", {
      name: "logicVersion",
      value: logicVersion,
      type: "number",
      min: 0,
    }),
    extraFields,
  );
}

export function createStreamsPage(parameters, signal) {
  const options = Object.keys(SEVERITIES_BY_STATUS).map((status) =>
    createElement(
      "option",
      { value: status, selected: status === parameters.status },
      formatEnum(status),
    ),
  );
  const statusField = createElement(
    "label",
    {},
    "Status",
    createElement("select", { name: "status" }, new Option("Any", ""), options),
  );
  const failingField = createField("Failing tasks", {
    name: "failing",
    type: "checkbox",
    value: "true",
    checked: Boolean(parameters.failing),
  });
  const whereField = createField("Where", {
    name: "where",
    value: parameters.where,
    placeholder: "customer = 'X' AND cents > 100",
  });
  const idField = createField("Stream ID", {
    name: "streamId",
    placeholder: "TYPE/KEY or KEY",
    required: true,
  });
  return [
    createElement(
      "div",
      { className: "toolbar" },
      createFilterForm("streams", parameters, statusField, whereField, failingField),
      createForm("Show history", openStream, idField),
    ),
    createListPanel("streams", STREAM_COLUMNS, parameters, signal),
  ];
}

export function createParkedPage(parameters, signal) {
  return [
    createFilterForm("parked", parameters),
    createListPanel("parked", PARKED_COLUMNS, { ...parameters, status: "PARKED" }, signal),
  ];
}
