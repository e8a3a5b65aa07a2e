// One workflow's current state and pending tasks.

import { fetchJson, preserveNumbers } from "./api.js";
import {
  createBadge,
  createCaption,
  createCard,
  createCardBody,
  createElement,
  createNotice,
  createPanel,
  createPlaceholder,
} from "./dom.js";
import { formatFraction, formatTime } from "./format.js";
import { renderData, renderDecision } from "./payload.js";
import { createTable } from "./table.js";

const TASK_COLUMNS = [
  { title: "Task", renderCell: ({ taskId }) => createElement("code", {}, taskId) },
  { title: "Decision", className: "wrapping", renderCell: renderTask },
  { title: "Failed attempts", className: "wrapping", renderCell: renderAttempts },
];

function renderTask(task) {
  const { remote } = task;
  return [
    renderDecision(task),
    remote?.queued && createBadge("warning", "Waits for a poll"),
    remote?.leaseExpiryTimeMs &&
      createCaption(`Leased by ${remote.worker} until ${formatTime(remote.leaseExpiryTimeMs)} UTC`),
  ];
}

function renderAttempts({ failedAttemptCount, keptResult, lastFailure, nextAttemptTimeMs }) {
  if (!lastFailure) return "None";
  if (keptResult) return `Finished with ${keptResult}, not applied: ${lastFailure.message}`;
  return [
    createBadge("error", failedAttemptCount),
    ` ${lastFailure.message}`,
    createCaption(
      `Next attempt at ${formatTime(nextAttemptTimeMs)} UTC. `,
      "To act now, run pinlog workflow retry-task or cancel-task.",
    ),
  ];
}

export function createWorkflowPanel(streamId, refreshSignal) {
  return createPanel({
    refreshSignal,
    loadData: () => fetchJson(`workflows/${encodeURIComponent(streamId)}`, {}, preserveNumbers),
    renderData: ({ state, tasks, taskCount, importing }) => [
      importing &&
        createNotice(
          "warning",
          "Not cut over: the state may lag behind the legacy source, and signals are refused.",
        ),
      createCard(
        "State",
        null,
        createCardBody(
          state === null
            ? createPlaceholder("No state can be computed from the history.")
            : renderData({ data: state }),
        ),
      ),
      tasks &&
        createCard(
          "Pending tasks",
          taskCount > tasks.length && `The first ${formatFraction(tasks.length, taskCount)}`,
          createTable(TASK_COLUMNS, tasks, "No timer, effect or signal is pending."),
        ),
    ],
  });
}
