// Unfinished rollouts, and the generations of one application.

import { fetchApplications, fetchJson } from "./api.js";
import {
  createBadge,
  createCard,
  createCardBody,
  createHash,
  createLink,
  createNotice,
  createPanel,
  createProgressBar,
  createStatistics,
} from "./dom.js";
import { formatDuration, formatEnum, formatNumber, formatTime } from "./format.js";
import { createHashColumn, createIdColumn, PagedTable } from "./table.js";

const OPERATION_LABELS = {
  deploy: "Deploy",
  rollback: "Rollback",
  finalizeTakeover: "Finalization",
  assignSuppliers: "Cluster upgrade",
  shadowMismatch: "Automatic rollback",
  patch: "Patch",
  retirement: "Retirement",
};

const APPLICATION_COLUMNS = [
  {
    title: "Application",
    getValue: ({ deployment }) => deployment.application,
    renderCell: ({ deployment: { application } }) =>
      createLink("rollouts", { application }, application),
  },
  createIdColumn("Generation", ({ deployment }) => deployment.generation),
  createIdColumn("In every partition", (state) => state.installedGeneration),
  createHashColumn("Current release", ({ deployment }) => deployment.currentRelease),
  {
    title: "State",
    getValue: describeState,
    renderCell: (state) =>
      createBadge(
        state.rollout || state.takeoverGeneration ? "info" : "success",
        describeState(state),
      ),
  },
];

const GENERATION_COLUMNS = [
  createIdColumn("Generation", ({ deployment }) => deployment.generation),
  { title: "Time (UTC)", getValue: ({ timeMs }) => formatTime(timeMs) },
  {
    title: "Operation",
    className: "wrapping",
    getValue: ({ request }) =>
      [describeOperation(request), request.shadowMismatch?.description].filter(Boolean).join(": "),
  },
  createHashColumn("Release", ({ deployment }) => deployment.currentRelease),
  { title: "Requested by", getValue: ({ request }) => request.requestedBy },
];

function describeState({ rollout, takeoverGeneration, takeoverTimeMs }) {
  if (rollout) return formatEnum(rollout.phase, "ROLLOUT_");
  return takeoverGeneration
    ? `Shadow execution since ${formatTime(takeoverTimeMs)} UTC`
    : "Deployed";
}

function describeOperation(request) {
  if (request.deploy?.takeover) return "Takeover";
  return (
    Object.entries(OPERATION_LABELS).find(([fieldName]) => fieldName in request)?.[1] ?? "Rollout"
  );
}

function renderJob(label, job) {
  if (!job) return null;
  const counts = `${formatNumber(job.streamCount)} streams, ${formatNumber(job.recordCount)} records`;
  const estimate =
    job.estimatedRemainingMs > 0 ? `, ${formatDuration(job.estimatedRemainingMs)} left` : "";
  return [
    job.finished
      ? createProgressBar(label, 1, 1, counts)
      : createProgressBar(label, job.scannedCount, job.estimatedScanCount, counts + estimate),
    job.failures.map(({ streamId, failure }) =>
      createNotice("error", `${streamId}: ${failure.message}`),
    ),
  ];
}

function renderRollout(state) {
  const { request, generation, changes, startTimeMs, preparation, verification, notes } =
    state.rollout;
  const requester = request.requestedBy && ` by ${request.requestedBy}`;
  return createCard(
    `${describeOperation(request)} of ${request.application}${request.dryRun ? " (dry run)" : ""}`,
    [
      `Started ${formatTime(startTimeMs)} UTC${requester}`,
      createHash(request.deploy?.release),
      createBadge("info", describeState(state)),
    ],
    createCardBody(
      createStatistics({
        "Target generation": String(generation),
        "Changed versions": changes.length,
        "Their open streams": changes.reduce((sum, change) => sum + change.openStreamCount, 0),
      }),
      renderJob("Preparation", preparation),
      renderJob("Verification", verification),
      notes.map((note) => createNotice("info", note)),
    ),
  );
}

function createGenerationPanel(application, refreshSignal) {
  const table = new PagedTable(
    `Generations of ${application}`,
    GENERATION_COLUMNS,
    "No generation is committed.",
  );
  return createPanel({
    refreshSignal,
    persistentContent: table.element,
    loadData: () => fetchJson(`applications/${encodeURIComponent(application)}/generations`),
    renderData: ({ generations }) => table.setRows(generations.toReversed()),
  });
}

export function createRolloutsPage({ application }, refreshSignal) {
  const table = new PagedTable("Applications", APPLICATION_COLUMNS, "No application is deployed.");
  const applicationPanel = createPanel({
    refreshSignal,
    persistentContent: table.element,
    loadData: fetchApplications,
    renderData(applications) {
      table.setRows(applications);
      const cards = applications.filter((state) => state.rollout).map(renderRollout);
      return cards.length > 0
        ? cards
        : createNotice(
            "neutral",
            "No rollout is in progress. Select an application for its earlier ones.",
          );
    },
  });
  return [applicationPanel, application && createGenerationPanel(application, refreshSignal)];
}
