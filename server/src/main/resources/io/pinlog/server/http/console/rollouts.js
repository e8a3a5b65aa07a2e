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
import { formatDuration, formatEnum, formatFraction, formatNumber, formatTime } from "./format.js";
import { createHashColumn, createIdColumn, PagedTable } from "./table.js";

const OPERATION_LABELS = {
  deploy: "Deploy",
  rollback: "Rollback",
  finalizeTakeover: "Finalization",
  upgrade: "Cluster upgrade",
  shadowMismatch: "Automatic rollback",
  stopPreviousRelease: "Stop of the previous release",
  changeBuild: "Projection build",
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
  createHashColumn("Ramping release", ({ deployment }) => findRamp(deployment)?.release),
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
  createHashColumn(
    "Release",
    ({ request, deployment }) => request.deploy?.release ?? deployment.currentRelease,
  ),
  { title: "Requested by", getValue: ({ request }) => request.requestedBy },
];

const FAILURE_COLUMNS = [
  {
    title: "Time (UTC)",
    getValue: ({ startTimeMs }) => (startTimeMs ? formatTime(startTimeMs) : ""),
  },
  { title: "Operation", getValue: ({ request }) => describeOperation(request) },
  createHashColumn("Release", ({ request }) => request.deploy?.release),
  { title: "Requested by", getValue: ({ request }) => request.requestedBy },
  {
    title: "Cause",
    className: "wrapping",
    getValue: ({ failure }) => `${failure.code}: ${failure.message}`,
  },
];

function findRamp({ streamTypes }) {
  const type = streamTypes.find(({ rampVersion }) => rampVersion > 0);
  const version = type?.versions.find(({ logicVersion }) => logicVersion === type.rampVersion);
  return version && { percent: type.rampPercent, release: version.release };
}

function describeState({ deployment, rollout, takeoverGeneration, takeoverTimeMs }) {
  if (rollout) return formatEnum(rollout.phase, "ROLLOUT_");
  if (takeoverGeneration) return `Shadow execution since ${formatTime(takeoverTimeMs)} UTC`;
  const ramp = findRamp(deployment);
  return ramp ? `Ramping at ${ramp.percent}%` : "Deployed";
}

function describeOperation(request) {
  if (request.deploy?.takeover) return "Takeover";
  if (request.deploy?.rampPercent < 100) return `Ramp to ${request.deploy.rampPercent}%`;
  return (
    Object.entries(OPERATION_LABELS).find(([fieldName]) => fieldName in request)?.[1] ?? "Rollout"
  );
}

function renderJob(label, job) {
  if (!job) return null;
  const streamCount =
    job.finished || job.estimatedScanCount === 0
      ? formatNumber(job.streamCount)
      : formatFraction(job.scannedCount, job.estimatedScanCount);
  const counts = `${streamCount} streams, ${formatNumber(job.recordCount)} records`;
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
  const failureTable = new PagedTable(
    `Refused and failed rollouts of ${application}`,
    FAILURE_COLUMNS,
    "No recent rollout has failed.",
  );
  return createPanel({
    refreshSignal,
    persistentContent: [failureTable.element, table.element],
    loadData: () => fetchJson(`applications/${encodeURIComponent(application)}/generations`),
    renderData({ generations, failedRollouts }) {
      table.setRows(generations.toReversed());
      failureTable.setRows(failedRollouts);
    },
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
      if (!application && applications.length > 0) {
        application = applications[0].deployment.application;
        applicationPanel.after(createGenerationPanel(application, refreshSignal));
      }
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
