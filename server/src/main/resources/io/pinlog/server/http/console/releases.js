// Releases and logic versions, with their stream counts.

import { fetchApplications, fetchJson } from "./api.js";
import { createBadge, createLink, createPanel, createStatistics } from "./dom.js";
import { createHashColumn, createIdColumn, createNumberColumn, PagedTable } from "./table.js";

const ZERO_COUNTS = { openCount: 0, closedCount: 0, parkedCount: 0 };

const VERSION_COLUMNS = [
  { title: "Application", getValue: (row) => row.application },
  { title: "Type", getValue: (row) => row.type },
  createIdColumn("Version", (row) => row.logicVersion),
  createIdColumn("Schema", (row) => row.schemaVersion),
  createHashColumn("Release", (row) => row.release),
  createHashColumn("Shadow", (row) => row.shadowRelease),
  {
    title: "State",
    getValue: ({ state }) => state.label,
    renderCell: ({ state }) => createBadge(state.severity, state.label),
  },
  createLinkedCountColumn("Open", "openCount", "streams", { status: "OPEN" }),
  createLinkedCountColumn("Parked", "parkedCount", "parked", {}),
  createNumberColumn("Closed", (row) => row.closedCount),
];

// A row is the array of a release's versions.
const RELEASE_COLUMNS = [
  { title: "Application", getValue: ([version]) => version.application },
  createHashColumn("Release", ([version]) => version.release),
  createNumberColumn("Versions", (versions) => versions.length),
  createNumberColumn("Open", (versions) => sumField(versions, "openCount")),
  createNumberColumn("Parked", (versions) => sumField(versions, "parkedCount")),
  createNumberColumn("Closed", (versions) => sumField(versions, "closedCount")),
];

function createLinkedCountColumn(title, fieldName, page, filter) {
  return createNumberColumn(
    title,
    (row) => row[fieldName],
    (row) =>
      row[fieldName] &&
      createLink(
        page,
        { type: row.type, logicVersion: row.logicVersion, ...filter },
        row[fieldName],
      ),
  );
}

function sumField(rows, fieldName) {
  return rows.reduce((sum, row) => sum + row[fieldName], 0);
}

/** The store also counts a parked stream as open or, rarely, as closed. */
function excludeParked({ openCount, closedCount, parkedCount } = ZERO_COUNTS) {
  return {
    openCount: Math.max(0, openCount - parkedCount),
    closedCount: closedCount - Math.max(0, parkedCount - openCount),
    parkedCount,
  };
}

function getVersionState(type, version) {
  if (type.suspendedVersions.includes(version)) return { severity: "warning", label: "Suspended" };
  if (version.retiring) return { severity: "warning", label: "Retiring" };
  const percent = {
    [type.rampVersion]: type.rampPercent,
    [type.startVersion]: 100 - type.rampPercent,
  }[version.logicVersion];
  return percent > 0
    ? { severity: "success", label: `${percent}% of new streams` }
    : { severity: "neutral", label: "Existing streams" };
}

function createVersionRows(applications, counts) {
  const countsByVersion = new Map(
    counts.map((count) => [`${count.streamType}/${count.logicVersion}`, count]),
  );
  return applications.flatMap(({ deployment }) =>
    deployment.streamTypes.flatMap((type) =>
      [...type.versions, ...type.suspendedVersions]
        .sort((left, right) => right.logicVersion - left.logicVersion)
        .map((version) => ({
          ...version,
          ...excludeParked(countsByVersion.get(`${type.streamType}/${version.logicVersion}`)),
          application: deployment.application,
          type: type.streamType,
          state: getVersionState(type, version),
        })),
    ),
  );
}

export function createReleasesPage(parameters, refreshSignal) {
  const emptyText = "To deploy a release, run: pinlog deploy APP.jar";
  const versionTable = new PagedTable("Logic versions", VERSION_COLUMNS, emptyText);
  const releaseTable = new PagedTable("Serving releases", RELEASE_COLUMNS, emptyText);
  return createPanel({
    refreshSignal,
    persistentContent: [versionTable.element, releaseTable.element],
    loadData: () => Promise.all([fetchApplications(), fetchJson("version-counts")]),
    renderData([applications, { counts }]) {
      const versions = createVersionRows(applications, counts);
      const releases = [...Map.groupBy(versions, (version) => version.release).values()];
      versionTable.setRows(versions);
      releaseTable.setRows(releases);
      return createStatistics({
        Applications: applications.length,
        Releases: releases.length,
        "Logic versions": versions.length,
        "Open streams": sumField(versions, "openCount"),
        "Parked streams": sumField(versions, "parkedCount"),
      });
    },
  });
}
