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

/** A node of an earlier release reports only that it avoids leadership, and some other reasons. */
function isWorkerMissing({ node, workerAvailable, leadershipEligible, disk }) {
  return !(workerAvailable ?? (leadershipEligible || node.draining || disk?.slow));
}

function getNodeState(status) {
  const { node, reachable, ready, problem, disk, scrub } = status;
  const detail = [problem, ...(scrub?.unrepairedProblems ?? [])].filter(Boolean).join("; ");
  if (!reachable) return { severity: "error", label: "Unreachable", detail };
  if (disk?.full) return { severity: "error", label: "Disk full", detail };
  if (scrub?.unrepairedProblems.length) return { severity: "error", label: "Corrupt data", detail };
  if (status.clockContradicted) return { severity: "error", label: "Clock skew", detail };
  if (disk?.writeBlocked) return { severity: "error", label: "Writes blocked", detail };
  if (!ready) return { severity: "warning", label: "Not ready", detail };
  if (isWorkerMissing(status)) return { severity: "warning", label: "No worker" };
  if (disk?.slow) return { severity: "warning", label: "Slow disk" };
  if (node.draining) return { severity: "warning", label: "Draining" };
  return { severity: "success", label: "Ready" };
}

/**
 * Returns how many nodes of each partition can fail before it loses its quorum, and before it loses
 * its last worker. A replica counts only if it is reachable, has recovered and can write.
 */
function countSpareNodes({ nodes, groups }) {
  const votersByGroup = Map.groupBy(
    nodes
      .filter(({ reachable, disk }) => reachable && !disk?.full && !disk?.writeBlocked)
      .flatMap((status) =>
        status.replicas
          .filter(
            (replica) => !replica.recovering && replica.voterNodeIds.includes(status.node.nodeId),
          )
          .map((replica) => ({
            ...replica,
            runsSteps: !isWorkerMissing(status) && !status.clockContradicted,
          })),
      ),
    (replica) => replica.groupId,
  );
  return groups
    .filter(({ group }) => group.groupId !== 0)
    .map(({ available, group }) => {
      const voters = votersByGroup.get(group.groupId) ?? [];
      return {
        voterCount:
          available && voters.length > 0
            ? voters.length - Math.floor(voters[0].voterNodeIds.length / 2) - 1
            : -1,
        workerCount: countWithFlag(voters, "runsSteps") - 1,
      };
    });
}

function renderWriteRisk(cluster) {
  const replicas = cluster.nodes.flatMap((status) => status.replicas);
  if (replicas.some((replica) => replica.fencedBy)) {
    return [createBadge("error", "Fenced"), createCaption("A standby has been promoted")];
  }
  if (replicas.some((replica) => replica.standby)) {
    return [createBadge("info", "Standby"), createCaption("Refused until its promotion")];
  }
  const spares = countSpareNodes(cluster);
  const risks = [
    ["error", "Stopped", "In", ({ voterCount }) => voterCount < 0],
    ["error", "Workflows stopped", "No worker in", ({ workerCount }) => workerCount < 0],
    [
      "warning",
      "At risk",
      "One more failure stops",
      ({ voterCount, workerCount }) => voterCount === 0 || workerCount === 0,
    ],
  ];
  for (const [severity, label, prefix, isAffected] of risks) {
    const count = spares.filter(isAffected).length;
    if (count > 0 || spares.length === 0) {
      return [
        createBadge(severity, label),
        createCaption(`${prefix} ${formatFraction(count, spares.length)} partitions`),
      ];
    }
  }
  return [createBadge("success", "Safe"), createCaption("Any one node can fail")];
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
  const diskCaption = createCaption();
  return createPanel({
    refreshSignal,
    maxRefreshDelayMs: MAX_REFRESH_DELAY_MS,
    persistentContent: [nodeTable.element, groupTable.element, typeTable.element, diskCaption],
    loadData: () => fetchJson("cluster"),
    renderData(cluster) {
      const { nodes, groups } = cluster;
      nodeTable.setRows(
        sortBySeverity(nodes.map((status) => ({ ...status, state: getNodeState(status) }))),
      );
      groupTable.setRows(sortBySeverity(createGroupRows(cluster)));
      typeTable.setRows(createStreamTypeRows(nodes));
      const readyCount = nodes.filter((status) => status.ready && !isWorkerMissing(status)).length;
      const unreachableCount = nodes.length - countWithFlag(nodes, "reachable");
      diskCaption.textContent =
        unreachableCount > 0
          ? `Disk use omits ${formatFraction(unreachableCount, nodes.length)} nodes, which are unreachable.`
          : "";
      const state = cluster.clusterId
        ? getHealthState({ ...cluster, healthy: cluster.healthy && readyCount === nodes.length })
        : { severity: "warning", label: "Not initialized" };
      return createStatistics({
        Health: createBadge(state.severity, state.label),
        Writes: renderWriteRisk(cluster),
        "Ready nodes": formatFraction(readyCount, nodes.length),
        "Available groups": formatFraction(countWithFlag(groups, "available"), groups.length),
        "Healthy groups": formatFraction(countWithFlag(groups, "healthy"), groups.length),
        Leaders: cluster.balanced ? "Balanced" : "Unbalanced",
      });
    },
  });
}
