// The deployed projections, and the watermarks of one.

import { fetchApplications, fetchJson } from "./api.js";
import { createBadge, createCaption, createLink, createPanel, createStatistics } from "./dom.js";
import { formatDuration } from "./format.js";
import { createIdColumn, createNumberColumn, PagedTable } from "./table.js";

const SEVERITIES_BY_STATE = {
  Failed: "error",
  Incomplete: "error",
  "Build failed": "warning",
  Unknown: "warning",
  Rebuilding: "info",
  "Catching up": "info",
  Current: "success",
};

const STATE_COLUMN = {
  title: "State",
  className: "wrapping",
  getValue: ({ state, error }) => `${state} ${error}`,
  renderCell: ({ state, error }) => [
    createBadge(SEVERITIES_BY_STATE[state], state),
    createCaption(error),
  ],
};

const PROJECTION_COLUMNS = [
  {
    title: "Projection",
    getValue: ({ name }) => name,
    renderCell: ({ name }) => createLink("projections", { name }, name),
  },
  STATE_COLUMN,
  { title: "Application", getValue: (row) => row.application },
  { title: "Stream type", getValue: (row) => row.streamType },
  createIdColumn("Version", (row) => row.version),
];

const PARTITION_COLUMNS = [
  createIdColumn("Partition", (row) => row.groupId),
  STATE_COLUMN,
  createIdColumn("Version", (row) => row.version),
  createNumberColumn("Watermark (log index)", (row) => row.watermark),
  createNumberColumn(
    "Lag",
    (row) => row.lagMs,
    (row) => formatDuration(row.lagMs),
  ),
];

/** Returns the state of the worst of `partitions`, and its cause. */
function getState(partitions) {
  const causesByState = {
    Failed: ({ error }) => error,
    Incomplete: ({ incompleteReason }) => incompleteReason,
    "Build failed": ({ builds }) => builds?.[1]?.error,
  };
  for (const [state, getCause] of Object.entries(causesByState)) {
    const error = partitions.map(getCause).find(Boolean);
    if (error) return { state, error };
  }
  const error = partitions.find(({ warning }) => warning)?.warning ?? "";
  if (partitions.some(({ rebuilding }) => rebuilding)) return { state: "Rebuilding", error };
  return { state: partitions.some(({ lagMs }) => lagMs > 0) ? "Catching up" : "Current", error };
}

async function fetchState(name) {
  try {
    return getState((await fetchJson(`projections/${encodeURIComponent(name)}`)).partitions);
  } catch (error) {
    return { state: "Unknown", error: error.message };
  }
}

async function fetchProjections() {
  return Promise.all(
    (await fetchApplications()).flatMap(({ deployment: { application, projections } }) =>
      projections.map(async (row) => ({ ...row, application, ...(await fetchState(row.name)) })),
    ),
  );
}

function createWatermarkPanel(name, refreshSignal) {
  const table = new PagedTable(
    `Watermarks of ${name}`,
    PARTITION_COLUMNS,
    "The cluster has no partitions.",
  );
  return createPanel({
    refreshSignal,
    persistentContent: table.element,
    loadData: () => fetchJson(`projections/${encodeURIComponent(name)}`),
    renderData({ partitions, lagMs }) {
      const rows = partitions.map((partition) => ({ ...partition, ...getState([partition]) }));
      table.setRows(rows.sort((left, right) => right.lagMs - left.lagMs));
      return createStatistics({
        "Highest lag": formatDuration(lagMs),
        Partitions: rows.length,
        Rebuilding: rows.filter((row) => row.rebuilding).length,
        Failed: rows.filter((row) => row.state === "Failed").length,
      });
    },
  });
}

export function createProjectionsPage({ name }, refreshSignal) {
  const table = new PagedTable(
    "Deployed projections",
    PROJECTION_COLUMNS,
    "No release has a projection.",
  );
  const listPanel = createPanel({
    refreshSignal,
    persistentContent: table.element,
    loadData: fetchProjections,
    renderData(rows) {
      table.setRows(rows);
      if (!name && rows.length > 0) {
        name = rows[0].name;
        listPanel.after(createWatermarkPanel(name, refreshSignal));
      }
    },
  });
  return [listPanel, name && createWatermarkPanel(name, refreshSignal)];
}
