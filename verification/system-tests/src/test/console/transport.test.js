// Runs against the cluster that TransportTest has prepared.

import assert from "node:assert/strict";
import { clickButton, getCard, readRows, testPage, waitForText } from "./browser.js";

const { CONSOLE_URL } = process.env;

async function searchTransports(page, expression) {
  await page.getByLabel("Type").fill("transport");
  await page.getByLabel("Where").fill(expression);
  await clickButton(page, "Search");
}

async function followHistoryLink(page, streamId) {
  await getCard(page, "History").getByRole("link", { name: streamId, exact: true }).first().click();
}

testPage("search", async (page) => {
  await page.goto(`${CONSOLE_URL}#streams`);
  await searchTransports(page, "phase = 'UNKNOWN'");
  await waitForText(page, "expected an index with the fields [phase]");
  await searchTransports(page, "customer = 'Console' AND cents > 100");
  const rows = await readRows(getCard(page, "Matching streams"));
  assert.deepEqual(
    rows.map(([streamId]) => streamId),
    ["transport/console"],
  );
  await searchTransports(page, "absent = 1");
  await waitForText(page, /\d+ workflows have no value for absent/);
});

testPage("links between a parent and its child", async (page) => {
  await page.goto(`${CONSOLE_URL}#history?streamId=transport/console`);
  await followHistoryLink(page, "leg/console-0");
  await followHistoryLink(page, "transport/console");
  await waitForText(getCard(page, "State"), "Console");
});
