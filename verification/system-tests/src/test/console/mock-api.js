// A node's HTTP API with 1,000 nodes and 1,040 versions, in states that a real cluster passes quickly.

import { fileURLToPath } from "node:url";

const CONSOLE_DIRECTORY = new URL(
  "../../../../../server/src/main/resources/io/pinlog/server/http/console/",
  import.meta.url,
);
const NODE_COUNT = 1000;
const PARTITION_COUNT = 2048;
const VERSION_COUNT = 1040;
const UNREACHABLE_INDEX = 777;
const TIME_MS = Date.UTC(2027, 0, 4, 9, 30);

const createArray = (length, createItem) => Array.from({ length }, (_, index) => createItem(index));
const createNodeId = (index) => (1 + (index % NODE_COUNT)).toString(16).padStart(16, "0");
export const createRelease = (index) =>
  (Math.imul(index + 1, 0x9e3779b1) >>> 0).toString(16).padStart(8, "0").repeat(8);

function createNodeStatus(index, groups) {
  const node = {
    nodeId: createNodeId(index),
    address: `node${index}:7400`,
    zone: `zone-${index % 3}`,
  };
  if (index === UNREACHABLE_INDEX)
    return { node, reachable: false, problem: "Connection refused", replicas: [] };
  const replicas = groups
    .filter(({ group }) => group.replicaNodeIds.includes(node.nodeId))
    .map(({ group }) => ({
      groupId: group.groupId,
      serving: group.leaderNodeId === node.nodeId,
      voterNodeIds: group.replicaNodeIds,
    }));
  return {
    node,
    reachable: true,
    ready: true,
    leadershipEligible: true,
    replicas,
    disk: { freeBytes: (index + 1) * 2 ** 30, syncLatencyMs: 2 },
    diskUsage: {
      daysUntilFull: index === 1 ? 41.52 : undefined,
      streamTypes: [{ streamType: index < 3 ? "claim" : "order", sizeBytes: 2 ** 30 }],
    },
  };
}

function createGroupStatus(groupId) {
  const replicaNodeIds = createArray(3, (index) => createNodeId(groupId + index));
  const reachableIds = replicaNodeIds.filter(
    (nodeId) => nodeId !== createNodeId(UNREACHABLE_INDEX),
  );
  const slots = { start: (groupId - 1) * 8, end: groupId * 8 };
  const group = { groupId, slots, replicaNodeIds, leaderNodeId: reachableIds[0] };
  return {
    group,
    available: true,
    healthy: reachableIds.length === 3,
    awaitedNodeIds: [],
    term: 3,
    commitIndex: 81_000,
  };
}

function createApplication() {
  const versions = createArray(VERSION_COUNT, (index) => ({
    logicVersion: index + 1,
    schemaVersion: 1,
    release: createRelease(index),
  }));
  const ramp = { startVersion: VERSION_COUNT - 1, rampVersion: VERSION_COUNT, rampPercent: 10 };
  return {
    deployment: {
      application: "freight",
      generation: VERSION_COUNT,
      currentRelease: versions.at(-1).release,
      streamTypes: [{ streamType: "claim", versions, suspendedVersions: [], ...ramp }],
      projections: [{ name: "totals", streamType: "claim", version: 1 }],
    },
    installedGeneration: VERSION_COUNT,
    rollout: {
      request: {
        application: "freight",
        requestedBy: "ci",
        deploy: { takeover: true, release: createRelease(VERSION_COUNT) },
      },
      phase: "ROLLOUT_PREPARING",
      generation: VERSION_COUNT + 1,
      startTimeMs: TIME_MS,
      changes: [{ openStreamCount: 100_000 }],
      notes: [],
      preparation: {
        streamCount: 40_000,
        recordCount: 2_000_000,
        scannedCount: 40_000,
        estimatedScanCount: 100_000,
        estimatedRemainingMs: 90_000,
        failures: [],
      },
    },
  };
}

function createResponses() {
  const groups = createArray(PARTITION_COUNT + 1, createGroupStatus);
  return {
    "/v1/cluster": {
      clusterId: "mock",
      available: true,
      nodes: createArray(NODE_COUNT, (index) => createNodeStatus(index, groups)),
      groups,
    },
    "/v1/applications": { applications: [createApplication()] },
    "/v1/applications/freight/generations": { generations: [], failedRollouts: [] },
    "/v1/version-counts": {
      counts: createArray(VERSION_COUNT, (index) => ({
        streamType: "claim",
        logicVersion: index + 1,
        openCount: 1000,
        closedCount: index,
        parkedCount: index === 16 ? 4 : 0,
      })),
    },
    "/v1/projections/totals": {
      lagMs: 95_000,
      partitions: createArray(PARTITION_COUNT, (index) => ({
        groupId: index + 1,
        version: 1,
        watermark: 81_000,
        ...(index === 1500
          ? { lagMs: 95_000, error: "<b>Projector threw</b>" }
          : { lagMs: 0, error: "" }),
      })),
    },
    "/v1/imports": {
      imports: [
        {
          name: "claims",
          phase: "CUTTING_OVER",
          importerRunning: true,
          importerEpoch: 2,
          copyPercent: 100,
          copiedRowCount: 20_000_000,
          appliedChangeCount: 340_000,
          spooledChangeCount: 1200,
          quarantinedChangeCount: 0,
          lagMs: 42_000,
          watermark: "2/6B3748F0",
          retainedSourceBytes: 2 ** 28,
          bucketCount: 256,
          liveBucketCount: 96,
          fencedBucketCount: 2,
          maxFenceMs: 180,
          actions: [{ action: "cutover", timeMs: TIME_MS, requestedBy: "ann" }],
        },
      ],
    },
  };
}

/** Opens the console with every request intercepted. Returns the mutable responses by path. */
export async function openMockConsole(page, fragment) {
  const responses = createResponses();
  await page.route("**/*", (route) => {
    const { pathname } = new URL(route.request().url());
    if (!pathname.startsWith("/v1/")) {
      return route.fulfill({
        path: fileURLToPath(new URL(pathname.split("/").at(-1) || "index.html", CONSOLE_DIRECTORY)),
      });
    }
    return responses[pathname] ? route.fulfill({ json: responses[pathname] }) : route.abort();
  });
  await page.goto(`http://console.invalid/#${fragment}`);
  return responses;
}
