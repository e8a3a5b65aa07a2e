// Unusual states of nodes and streams, against the mock API.

import assert from "node:assert/strict";
import { clickButton, getCard, readRows, testPage, waitForText } from "./browser.js";
import { openMockConsole } from "./mock-api.js";

const getPath = (resource, streamId) => `/v1/${resource}/${encodeURIComponent(streamId)}`;

const openFragment = (page, fragment) => page.evaluate((hash) => (location.hash = hash), fragment);

function addWorkflow(responses, streamId, workflowFields = {}) {
  const head = { streamId, status: "OPEN", position: 0, logicVersion: 2, digest: "ab" };
  responses[getPath("streams", streamId)] = { head, records: [], next: null };
  responses[getPath("workflows", streamId)] = { state: { name: "Ann" }, ...workflowFields };
  return head;
}

function failStreamRead(page, streamId, code) {
  return page.route(
    (url) => url.pathname === getPath("streams", streamId),
    (route) => route.fulfill({ status: 400, json: { code, message: streamId } }),
  );
}

async function searchStreams(page, text) {
  await openFragment(page, "streams");
  await page.getByLabel("Stream ID").fill(text);
  await clickButton(page, "Show history");
  return (await readRows(getCard(page, "Matching streams"))).map(([streamId]) => streamId);
}

async function assertTablesFit(page) {
  await page.setViewportSize({ width: 1200, height: 760 });
  const hiddenWidths = await page
    .locator(".scrollable")
    .evaluateAll((tables) => tables.map((table) => table.scrollWidth - table.clientWidth));
  assert.equal(Math.max(...hiddenWidths), 0);
}

testPage("nodes without a worker", async (page) => {
  const responses = await openMockConsole(page, "imports");
  for (const node of responses["/v1/cluster"].nodes) node.leadershipEligible = false;
  await openFragment(page, "cluster");
  assert.equal((await readRows(getCard(page, "Nodes")))[1][3], "No worker");
  await waitForText(page, "No worker in 2,048 of 2,048 partitions");
});

/** Each case changes the nodes of a cluster with three, which all hold its one partition. */
const WRITE_STATES = [
  ["Safe", "3 of 3", () => {}],
  ["Safe", "2 of 3", ([first]) => (first.workerAvailable = false)],
  [
    "At risk",
    "1 of 3",
    ([first, second]) => (first.workerAvailable = second.workerAvailable = false),
  ],
  ["At risk", "3 of 3", ([first]) => (first.disk.full = true)],
  ["At risk", "3 of 3", ([first]) => (first.disk.writeBlocked = true)],
  [
    "At risk",
    "3 of 3",
    ([first, second]) => (first.clockContradicted = second.clockContradicted = true),
  ],
  [
    "Workflows stopped",
    "0 of 3",
    (nodes) => {
      nodes[0].node.draining = true;
      for (const node of nodes) node.workerAvailable = false;
    },
  ],
  ["Standby", "3 of 3", ([first]) => (first.replicas[0].standby = {})],
  ["Fenced", "3 of 3", ([first]) => (first.replicas[0].fencedBy = "standby")],
];

testPage("writes are safe only if workflows survive the failure of any node", async (page) => {
  const responses = await openMockConsole(page, "imports");
  const { nodes, groups } = responses["/v1/cluster"];
  for (const [expectedState, expectedReady, changeNodes] of WRITE_STATES) {
    const voters = structuredClone(nodes.slice(1, 4));
    for (const node of voters) {
      node.workerAvailable = true;
      node.replicas = node.replicas.filter(({ groupId }) => groupId === 1);
    }
    changeNodes(voters);
    Object.assign(responses["/v1/cluster"], { nodes: voters, groups: [groups[1]] });
    await openFragment(page, "cluster");
    const getValue = (label) => page.locator(`dt:text-is("${label}") + dd`);
    assert.equal(await getValue("Writes").locator(".badge").innerText(), expectedState);
    assert.equal(await getValue("Ready nodes").innerText(), expectedReady);
    await openFragment(page, "imports");
    await getValue("Writes").waitFor({ state: "detached" });
  }
});

testPage("disk use names the unreachable nodes", async (page) => {
  await openMockConsole(page, "cluster");
  await waitForText(page, "Disk use omits 1 of 1,000 nodes");
});

testPage("search for a deleted key", async (page) => {
  await openMockConsole(page, "imports");
  await failStreamRead(page, "claim/a", "STREAM_DELETED");
  assert.deepEqual(await searchStreams(page, "a"), ["Deleted: claim/a"]);
});

testPage("refresh keeps the state expanded, and shows a wait for a poll", async (page) => {
  const responses = await openMockConsole(page, "imports");
  const state = { name: "Ann".repeat(50) };
  addWorkflow(responses, "claim/a", { state });
  await openFragment(page, "history?streamId=claim/a");
  await getCard(page, "State").locator("summary").click();
  const tasks = [{ taskId: "t", kind: "SCHEDULE_EFFECT", remote: { queued: true } }];
  addWorkflow(responses, "claim/a", { state, tasks });
  await waitForText(page, "Waits for a poll");
  assert.equal(await getCard(page, "State").locator("details[open]").count(), 1);
});

testPage("search for a key that is deleted in another type", async (page) => {
  const responses = await openMockConsole(page, "imports");
  responses["/v1/version-counts"].counts.push({ streamType: "order" });
  addWorkflow(responses, "order/a");
  await failStreamRead(page, "claim/a", "STREAM_DELETED");
  assert.deepEqual(await searchStreams(page, "a"), ["order/a"]);
});

testPage("search for a key with a slash", async (page) => {
  addWorkflow(await openMockConsole(page, "imports"), "claim/2027/1");
  await failStreamRead(page, "2027/1", "INVALID_ARGUMENT");
  assert.deepEqual(await searchStreams(page, "2027/1"), ["claim/2027/1"]);
});

testPage("runs of spaces stay visible", async (page) => {
  addWorkflow(await openMockConsole(page, "imports"), "claim/a  b");
  assert.deepEqual(await searchStreams(page, "a  b"), ["claim/a  b"]);
});

testPage("workflow that is not cut over", async (page) => {
  addWorkflow(await openMockConsole(page, "imports"), "claim/a", { importing: true });
  await openFragment(page, "history?streamId=claim/a");
  await waitForText(page, "Not cut over");
});

testPage("deletion removes the data from an open page", async (page) => {
  addWorkflow(await openMockConsole(page, "imports"), "claim/a");
  await openFragment(page, "history?streamId=claim/a");
  await waitForText(page, '"Ann"');
  await failStreamRead(page, "claim/a", "STREAM_DELETED");
  await waitForText(page, "STREAM_DELETED");
  assert.doesNotMatch(await page.locator("main").textContent(), /Ann/);
});

testPage("timer that is due at the largest long", async (page) => {
  const dueTimeMs = "9223372036854775807";
  addWorkflow(await openMockConsole(page, "imports"), "claim/a");
  await page.route("**/v1/workflows/*", (route) =>
    route.fulfill({
      contentType: "application/json",
      body: `{"state":{},"tasks":[{"taskId":"t","kind":"SET_TIMER","dueTimeMs":${dueTimeMs}}]}`,
    }),
  );
  await openFragment(page, "history?streamId=claim/a");
  await waitForText(page, `Due ${dueTimeMs} ms`);
});

testPage("remedies", async (page) => {
  const remediesByReason = {
    "Logic version 2 was withdrawn by `rollback --park`": /^Deploy a release with logic version 2/,
    "LOGIC_FAILED: the parcel is in quarantine": /^Deploy a fix/,
    "Import claims: the legacy change at source position 7 bypassed the fence and is quarantined":
      /import verify/,
  };
  const responses = await openMockConsole(page, "imports");
  const head = addWorkflow(responses, "claim/a");
  responses["/v1/streams"] = {
    streams: Object.keys(remediesByReason).map((reason) => ({
      ...head,
      parking: { reason, timeMs: 1, generation: 1 },
    })),
  };
  await openFragment(page, "parked");
  for (const row of await readRows(getCard(page, "Matching streams"))) {
    assert.match(row.at(-1), remediesByReason[row.at(-2)]);
  }
  await assertTablesFit(page);
  await openFragment(page, "cluster");
  await readRows(getCard(page, "Nodes"));
  await assertTablesFit(page);
});
