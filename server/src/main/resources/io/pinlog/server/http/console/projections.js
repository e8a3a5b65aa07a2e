// The deployed projections, and the watermarks of one.

import { fetchApplications, fetchJson } from "./api.js";
import { createBadge, createCaption, createLink, createPanel, createStatistics } from "./dom.js";
import { formatDuration } from "./format.js";
import { createIdColumn, createNumberColumn, PagedTable } from "./table.js";

const SEVERITIES_BY_STATE = {
  Failed: "error",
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

function getPartitionState({ error, rebuilding, lagMs }) {
  if (error) return "Failed";
  if (rebuilding) return "Rebuilding";
  return lagMs > 0 ? "Catching up" : "Current";
}

/** Returns the state of the projection's worst partition. */
async function fetchState(name) {
  try {
    const { partitions, lagMs } = await fetchJson(`projections/${encodeURIComponent(name)}`);
    const error = partitions.find((partition) => partition.error)?.error ?? "";
    const rebuilding = partitions.some((partition) => partition.rebuilding);
    return { state: getPartitionState({ error, rebuilding, lagMs }), error };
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
      const rows = partitions.map((partition) => ({
        ...partition,
        state: getPartitionState(partition),
      }));
      table.setRows(rows.sort((left, right) => right.lagMs - left.lagMs));
      return createStatistics({
        "Highest lag": formatDuration(lagMs),
        Partitions: rows.length,
        Rebuilding: rows.filter((row) => row.rebuilding).length,
        Failed: rows.filter((row) => row.error).length,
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
