// Runs against the cluster that RepairTest has prepared.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { clickButton, clickLink, getCard, readRows, testPage, waitForText } from "./browser.js";

const { CONSOLE_URL, SLOW_JAR } = process.env;

const sendPost = (path, body) => fetch(`${CONSOLE_URL}v1/${path}`, { method: "POST", body });

testPage("failing effect", async (page) => {
  await page.goto(`${CONSOLE_URL}#streams`);
  await page.getByLabel("Failing tasks").check();
  await clickButton(page, "Search");
  await clickLink(page, "account/observed");
  const [effect, timer] = await readRows(getCard(page, "Pending tasks"));
  assert.match(effect.join(" "), /effect:1:0.*hourly.*IOException: requested failure/s);
  assert.match(timer.join(" "), /timer:review.*Due/s);
});

testPage("latest records follow the stream", async (page) => {
  await page.goto(`${CONSOLE_URL}#history?streamId=account/observed`);
  await getCard(page, "History").waitFor();
  for (let index = 0; index < 30; index++) {
    const signal = { requestId: `r${index}`, type: "Deposit", schemaVersion: 1 };
    const body = JSON.stringify({ ...signal, data: { amount: 1 } });
    assert.ok((await sendPost("workflows/account/observed/signals", body)).ok);
  }
  await clickButton(page, "Latest");
  await waitForText(page, "Request r29");
  await waitForText(getCard(page, "State"), '"balance": 30');
});

testPage("refused deploy and takeover in progress", async (page) => {
  const jar = readFileSync(SLOW_JAR);
  assert.ok(!(await sendPost("deployments", jar)).ok);
  await page.goto(`${CONSOLE_URL}#rollouts?application=slow`);
  await waitForText(getCard(page, "Refused and failed rollouts of slow"), "--takeover");

  const takeover = sendPost("deployments?takeover=true", jar);
  const card = getCard(page, "Takeover of slow");
  await waitForText(card, /(?<!\d)[1-9]\d* of 201 streams/);
  await waitForText(card.locator("dd"), "201");
  assert.ok((await takeover).ok);
  await waitForText(page, "Shadow execution since");
});
