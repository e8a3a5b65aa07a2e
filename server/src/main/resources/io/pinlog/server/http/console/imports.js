// The copy, the lag and the cutover of each import.

import { fetchJson } from "./api.js";
import {
  createBadge,
  createCaption,
  createCard,
  createCardBody,
  createNotice,
  createPanel,
  createProgressBar,
  createStatistics,
} from "./dom.js";
import {
  formatBytes,
  formatDuration,
  formatEnum,
  formatFraction,
  formatNumber,
  formatTime,
} from "./format.js";

const SEVERITIES_BY_FINAL_PHASE = { COMPLETED: "success", ABANDONED: "neutral" };

function renderImporterState({ phase, failure, importerRunning, waitingFor }) {
  if (phase in SEVERITIES_BY_FINAL_PHASE) return null;
  if (failure)
    return createNotice("error", `The importer was stopped by ${failure.code}: ${failure.message}`);
  if (!importerRunning)
    return createNotice(
      "warning",
      "No importer is running. To resume, run: pinlog import start CONFIG",
    );
  return waitingFor && createNotice("info", `Waiting for ${waitingFor}`);
}

function renderImport(status) {
  const { copyPercent, copyRemainingMs, liveBucketCount, bucketCount, quarantinedChangeCount } =
    status;
  const estimate =
    copyPercent < 100 && copyRemainingMs ? `, ${formatDuration(copyRemainingMs)} left` : "";
  return createCard(
    status.name,
    createBadge(SEVERITIES_BY_FINAL_PHASE[status.phase] ?? "info", formatEnum(status.phase)),
    createCardBody(
      renderImporterState(status),
      status.mappingFailure &&
        createNotice("error", `The workflow's mapping fails: ${status.mappingFailure.message}`),
      quarantinedChangeCount > 0 &&
        createNotice(
          "error",
          `Quarantined changes: ${formatNumber(quarantinedChangeCount)}. To list them, run: pinlog import verify`,
        ),
      createStatistics({
        Lag:
          status.importerRunning || status.phase in SEVERITIES_BY_FINAL_PHASE
            ? formatDuration(status.lagMs)
            : "Unknown",
        "Applied changes": status.appliedChangeCount,
        "Spooled changes": status.spooledChangeCount,
        "Retained source log":
          status.retainedSourceBytes === null ? "Unknown" : formatBytes(status.retainedSourceBytes),
        Verified: status.verified ? "Yes" : "No",
        "Longest fence": formatDuration(status.maxFenceMs),
      }),
      createProgressBar(
        "Copy",
        copyPercent,
        100,
        `${copyPercent}%, ${formatNumber(status.copiedRowCount)} rows${estimate}`,
      ),
      createProgressBar(
        "Cutover",
        liveBucketCount,
        bucketCount,
        `${formatFraction(liveBucketCount, bucketCount)} buckets live, ${status.fencedBucketCount} fenced`,
      ),
      createCaption(`Source watermark ${status.watermark}, importer epoch ${status.importerEpoch}`),
      status.actions.map(({ action, timeMs, requestedBy }) =>
        createCaption(
          `${formatTime(timeMs)} UTC: ${action} requested`,
          requestedBy && ` by ${requestedBy}`,
        ),
      ),
    ),
  );
}

export function createImportsPage(parameters, refreshSignal) {
  return createPanel({
    refreshSignal,
    loadData: () => fetchJson("imports"),
    renderData: ({ imports }) =>
      imports.length > 0
        ? imports.map(renderImport)
        : createNotice("neutral", "The cluster has no import."),
  });
}
