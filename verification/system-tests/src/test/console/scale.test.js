// Runs against the mock API.

import assert from "node:assert/strict";
import { clickButton, getCard, readRows, testPage, waitForText } from "./browser.js";
import { createRelease, openMockConsole } from "./mock-api.js";

testPage("1000 nodes", async (page) => {
  await openMockConsole(page, "cluster");
  const rows = await readRows(getCard(page, "Nodes"));
  assert.equal(rows.length, 25);
  assert.match(rows[0].join(" "), /node777:7400.*Unreachable.*Connection refused/s);
  assert.equal((await readRows(getCard(page, "Groups")))[0][2], "Degraded");
  await waitForText(page, "999 of 1,000");
  await waitForText(page, "One more failure stops 6 of 2,048 partitions");
  await waitForText(getCard(page, "Nodes"), "41.5 days");
  assert.match((await readRows(getCard(page, "Disk use"))).join(" "), /^order,996.* claim,3.*GiB$/);
  assert.ok((await page.locator("*").count()) < 1000);
});

testPage("refresh keeps the filter, order, page and focus", async (page) => {
  const responses = await openMockConsole(page, "cluster");
  const card = getCard(page, "Nodes");
  await card.getByRole("searchbox").fill("ZONE-1 ready");
  await clickButton(card, "Free disk");
  await clickButton(card, "Next");
  await card.getByRole("searchbox").focus();
  responses["/v1/cluster"].nodes[922].disk.syncLatencyMs = 345;
  await waitForText(card, "345 ms");
  await waitForText(card, "26–50 of 333");
  assert.equal((await readRows(card))[0][0], "node922:7400");
  assert.equal(await page.evaluate(() => document.activeElement.value), "ZONE-1 ready");
});

testPage("failed refresh marks the data as stale", async (page) => {
  const responses = await openMockConsole(page, "cluster");
  await getCard(page, "Nodes").waitFor();
  const cluster = responses["/v1/cluster"];
  delete responses["/v1/cluster"];
  await waitForText(page, "out of date");
  assert.equal((await readRows(getCard(page, "Nodes"))).length, 25);
  responses["/v1/cluster"] = cluster;
  await page.getByRole("alert").waitFor({ state: "detached" });
});

testPage("unanswered refresh marks the data as stale", async (page) => {
  await openMockConsole(page, "cluster");
  await getCard(page, "Nodes").waitFor();
  await page.route("**/v1/cluster", () => {});
  await waitForText(page, "out of date. The node has not answered yet");
});

testPage("1040 versions", async (page) => {
  await openMockConsole(page, "releases");
  const card = getCard(page, "Logic versions");
  await waitForText(card, "1–25 of 1,040");
  await waitForText(page, "1,039,996");
  assert.deepEqual(
    (await readRows(card)).slice(0, 3).map((row) => row[6]),
    ["10% of new streams", "90% of new streams", "Existing streams"],
  );
  await clickButton(card, "Parked");
  assert.equal((await readRows(card))[0][2], "17");
});

testPage("rollout progress", async (page) => {
  const responses = await openMockConsole(page, "rollouts");
  const card = getCard(page, "Takeover of freight");
  await waitForText(card, "40,000 of 100,000 streams, 2,000,000 records, 1.5 min left");
  Object.assign(responses["/v1/applications"].applications[0].rollout.preparation, {
    streamCount: 75_000,
    scannedCount: 75_000,
  });
  await waitForText(card, "75,000 of 100,000 streams");
  const [application] = await readRows(getCard(page, "Applications"));
  assert.equal(application[4], createRelease(1039).slice(0, 12));
  assert.equal(await card.getByRole("progressbar").evaluate((bar) => bar.position), 0.75);
});

testPage("cutover progress", async (page) => {
  await openMockConsole(page, "imports");
  assert.match(
    await getCard(page, "claims").innerText(),
    /Cutting over.*Lag\s+42 s.*96 of 256 buckets live, 2 fenced/s,
  );
});

testPage("2048 watermarks", async (page) => {
  await openMockConsole(page, "projections");
  const [firstRow] = await readRows(getCard(page, "Watermarks of totals"));
  assert.deepEqual(firstRow, ["1501", "Failed\n<b>Projector threw</b>", "1", "81,000", "1.6 min"]);
  assert.equal((await readRows(getCard(page, "Deployed projections")))[0][1], firstRow[1]);
});
