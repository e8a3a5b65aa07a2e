// The health of nodes and replication groups.

import { fetchJson } from "./api.js";
import { createBadge, createCaption, createElement, createPanel, createStatistics } from "./dom.js";
import { formatBytes, formatDuration, formatFraction } from "./format.js";
import { createIdColumn, createNumberColumn, PagedTable } from "./table.js";

const SEVERITY_ORDER = ["error", "warning", "success"];

// A hanging node makes the query slow, which must not delay the next one.
const MAX_REFRESH_DELAY_MS = 3000;

const STATE_COLUMN = {
  title: "State",
  className: "wrapping",
  getValue: ({ state }) => `${state.label} ${state.detail ?? ""}`,
  renderCell: ({ state }) => [
    createBadge(state.severity, state.label),
    createCaption(state.detail),
  ],
};

const NODE_COLUMNS = [
  { title: "Address", getValue: ({ node }) => node.address },
  {
    title: "ID",
    getValue: ({ node }) => node.nodeId,
    renderCell: ({ node }) => createElement("code", {}, node.nodeId),
  },
  { title: "Zone", getValue: ({ node }) => node.zone },
  STATE_COLUMN,
  createNumberColumn("Replicas", ({ reachable, replicas }) => (reachable ? replicas.length : null)),
  createNumberColumn("Leaders", ({ reachable, replicas }) =>
    reachable ? countWithFlag(replicas, "serving") : null,
  ),
  createNumberColumn(
    "Free disk",
    ({ disk }) => disk?.freeBytes,
    ({ disk }) => disk && formatBytes(disk.freeBytes),
  ),
  createNumberColumn(
    "Full in",
    ({ diskUsage }) => diskUsage?.daysUntilFull,
    ({ diskUsage }) => diskUsage?.daysUntilFull?.toFixed(1).concat(" days"),
  ),
  createNumberColumn(
    "Fsync",
    ({ disk }) => disk?.syncLatencyMs,
    ({ disk }) => disk && formatDuration(disk.syncLatencyMs),
  ),
];

const GROUP_COLUMNS = [
  createIdColumn("Group", ({ group }) => group.groupId),
  {
    title: "Slots",
    getValue: ({ group }) =>
      group.groupId === 0 ? "Metadata" : `${group.slots.start}–${group.slots.end - 1}`,
  },
  STATE_COLUMN,
  { title: "Leader", getValue: (row) => row.leaderAddress },
  { title: "Replicas", getValue: (row) => row.replicaAddresses, className: "wrapping" },
  createNumberColumn("Term", (row) => row.term),
  createNumberColumn("Commit index", (row) => row.commitIndex),
];

const STREAM_TYPE_COLUMNS = [
  { title: "Stream type", getValue: (row) => row.streamType },
  createNumberColumn(
    "Records on all disks",
    (row) => row.sizeBytes,
    (row) => formatBytes(row.sizeBytes),
  ),
];

function countWithFlag(items, flagName) {
  return items.filter((item) => item[flagName]).length;
}

function getHealthState({ healthy, available, group }) {
  if (healthy) return { severity: "success", label: "Healthy" };
  if (available && (group?.splitPhase ?? "SPLIT_NONE") !== "SPLIT_NONE") {
    return { severity: "warning", label: "Splitting" };
  }
  return available
    ? { severity: "warning", label: "Degraded" }
    : { severity: "error", label: "Unavailable" };
}

/** Returns whether a ready node avoids leadership only because its worker is not attached. */
function isWorkerMissing({ node, ready, leadershipEligible, disk }) {
  return ready && !leadershipEligible && !node.draining && !disk?.slow && !disk?.writeBlocked;
}

function getNodeState(status) {
  const { node, reachable, ready, problem, disk, scrub } = status;
  const detail = [problem, ...(scrub?.unrepairedProblems ?? [])].filter(Boolean).join("; ");
  if (!reachable) return { severity: "error", label: "Unreachable", detail };
  if (disk?.full) return { severity: "error", label: "Disk full", detail };
  if (scrub?.unrepairedProblems.length) return { severity: "error", label: "Corrupt data", detail };
  if (status.clockContradicted) return { severity: "error", label: "Clock skew", detail };
  if (!ready) return { severity: "warning", label: "Not ready", detail };
  if (isWorkerMissing(status)) return { severity: "warning", label: "No worker" };
  if (disk?.slow) return { severity: "warning", label: "Slow disk" };
  if (node.draining) return { severity: "warning", label: "Draining" };
  return { severity: "success", label: "Ready" };
}

/** A replica counts towards a quorum only if it is reachable, has recovered and has disk space. */
function renderWriteRisk({ nodes, groups }) {
  const votersByGroup = Map.groupBy(
    nodes
      .filter(({ reachable, disk }) => reachable && !disk?.full)
      .flatMap(({ node, replicas }) =>
        replicas.filter(
          (replica) => !replica.recovering && replica.voterNodeIds.includes(node.nodeId),
        ),
      ),
    (replica) => replica.groupId,
  );
  const spareCounts = groups
    .filter(({ group }) => group.groupId !== 0)
    .map(({ available, group }) => {
      const replicas = votersByGroup.get(group.groupId);
      if (!available || !replicas) return -1;
      return replicas.length - Math.floor(replicas[0].voterNodeIds.length / 2) - 1;
    });
  const stoppedCount = spareCounts.filter((count) => count < 0).length;
  const exposedCount = spareCounts.filter((count) => count === 0).length;
  const describeCount = (count) => `${formatFraction(count, spareCounts.length)} partitions`;
  if (stoppedCount > 0 || spareCounts.length === 0) {
    return [createBadge("error", "Stopped"), createCaption(`In ${describeCount(stoppedCount)}`)];
  }
  const workerNodeIds = new Set(
    nodes
      .filter((status) => status.reachable && !isWorkerMissing(status))
      .map(({ node }) => node.nodeId),
  );
  const workerlessCount = groups.filter(
    ({ group }) =>
      group.groupId !== 0 && !group.replicaNodeIds.some((nodeId) => workerNodeIds.has(nodeId)),
  ).length;
  if (workerlessCount > 0) {
    return [
      createBadge("error", "Workflows stopped"),
      createCaption(`No worker in ${describeCount(workerlessCount)}`),
    ];
  }
  return exposedCount > 0
    ? [
        createBadge("warning", "At risk"),
        createCaption(`One more failure stops ${describeCount(exposedCount)}`),
      ]
    : [createBadge("success", "Safe"), createCaption("Any one node can fail")];
}

function sortBySeverity(rows) {
  const getRank = ({ state }) => SEVERITY_ORDER.indexOf(state.severity);
  return rows.sort((left, right) => getRank(left) - getRank(right));
}

function createGroupRows({ nodes, groups }) {
  const addressesById = new Map(nodes.map(({ node }) => [node.nodeId, node.address]));
  const formatNodes = (nodeIds) =>
    nodeIds.map((nodeId) => addressesById.get(nodeId) ?? nodeId).join(", ");
  return groups.map((status) => ({
    ...status,
    leaderAddress: addressesById.get(status.group.leaderNodeId),
    replicaAddresses: formatNodes(status.group.replicaNodeIds),
    state: {
      ...getHealthState(status),
      detail:
        status.awaitedNodeIds.length > 0 ? `Waiting for ${formatNodes(status.awaitedNodeIds)}` : "",
    },
  }));
}

function createStreamTypeRows(nodes) {
  const usagesByType = Map.groupBy(
    nodes.flatMap(({ diskUsage }) => diskUsage?.streamTypes ?? []),
    (usage) => usage.streamType,
  );
  return Array.from(usagesByType, ([streamType, usages]) => ({
    streamType,
    sizeBytes: usages.reduce((sum, usage) => sum + Number(usage.sizeBytes), 0),
  })).sort((left, right) => right.sizeBytes - left.sizeBytes);
}

export function createClusterPage(parameters, refreshSignal) {
  const nodeTable = new PagedTable("Nodes", NODE_COLUMNS, "The cluster has no nodes.");
  const groupTable = new PagedTable(
    "Groups",
    GROUP_COLUMNS,
    "To create the cluster, run: pinlog cluster init",
  );
  const typeTable = new PagedTable(
    "Disk use",
    STREAM_TYPE_COLUMNS,
    "No records have been flushed, or the token is limited to some applications.",
  );
  return createPanel({
    refreshSignal,
    maxRefreshDelayMs: MAX_REFRESH_DELAY_MS,
    persistentContent: [nodeTable.element, groupTable.element, typeTable.element],
    loadData: () => fetchJson("cluster"),
    renderData(cluster) {
      const { nodes, groups } = cluster;
      nodeTable.setRows(
        sortBySeverity(nodes.map((status) => ({ ...status, state: getNodeState(status) }))),
      );
      groupTable.setRows(sortBySeverity(createGroupRows(cluster)));
      typeTable.setRows(createStreamTypeRows(nodes));
      const state = cluster.clusterId
        ? getHealthState(cluster)
        : { severity: "warning", label: "Not initialized" };
      return createStatistics({
        Health: createBadge(state.severity, state.label),
        Writes: renderWriteRisk(cluster),
        "Ready nodes": formatFraction(countWithFlag(nodes, "ready"), nodes.length),
        "Available groups": formatFraction(countWithFlag(groups, "available"), groups.length),
        "Healthy groups": formatFraction(countWithFlag(groups, "healthy"), groups.length),
        Leaders: cluster.balanced ? "Balanced" : "Unbalanced",
      });
    },
  });
}
