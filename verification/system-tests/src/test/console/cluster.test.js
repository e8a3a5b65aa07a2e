// Runs against the secured cluster that MonitoringTest has prepared.

import assert from "node:assert/strict";
import { clickButton, clickLink, getCard, readRows, testPage, waitForText } from "./browser.js";

const { CONSOLE_URL, READ_TOKEN, COUNTER_TOKEN, MARKUP } = process.env;

async function submitToken(page, token) {
  await page.getByLabel("Token").fill(token);
  await clickButton(page, "Sign in");
}

async function openConsole(page, fragment, token = READ_TOKEN) {
  await page.goto(`${CONSOLE_URL}#${fragment}`);
  await submitToken(page, token);
}

async function assertNoInjectedElement(page) {
  assert.equal(await page.locator("main img, main script").count(), 0);
  assert.equal(await page.evaluate(() => window.injected), undefined);
}

testPage("sign-in", async (page) => {
  await openConsole(page, "cluster", "invalid");
  assert.match(await page.getByRole("alert").innerText(), /token/);
  await submitToken(page, ` ${READ_TOKEN} `);
  await getCard(page, "Nodes").waitFor();
  await page.reload();
  await getCard(page, "Nodes").waitFor();
  await clickButton(page, "Sign out");
  await page.getByLabel("Token").waitFor();
  assert.equal(await getCard(page, "Nodes").count(), 0);
  assert.ok(
    !(
      await page.evaluate(() => JSON.stringify([sessionStorage, localStorage, location.href]))
    ).includes(READ_TOKEN),
  );
});

testPage("scoped token", async (page) => {
  await openConsole(page, "releases", COUNTER_TOKEN);
  const rows = await readRows(getCard(page, "Logic versions"));
  assert.deepEqual(
    rows.map(([application]) => application),
    ["counter", "counter"],
  );
  await clickLink(page, "Imports");
  await waitForText(page, "PERMISSION_DENIED");
});

testPage("content security policy", async (page) => {
  const response = await page.goto(CONSOLE_URL);
  assert.match(
    response.headers()["content-security-policy"],
    /^default-src 'none'; script-src 'self';/,
  );
  await assert.rejects(
    page.evaluate(() => (document.body.innerHTML = "<b>text</b>")),
    /TrustedHTML/,
  );
});

testPage("cluster", async (page) => {
  await openConsole(page, "cluster");
  const rows = await readRows(getCard(page, "Nodes"));
  assert.equal(rows.length, 3);
  assert.ok(rows.some(([address]) => address === new URL(CONSOLE_URL).host));
  await waitForText(page.locator("dd"), "Healthy");
});

testPage("releases", async (page) => {
  await openConsole(page, "releases");
  const rows = (await readRows(getCard(page, "Logic versions"))).filter(
    ([application]) => application === "counter",
  );
  assert.deepEqual(
    rows.map((row) => [row[2], ...row.slice(6)]),
    [
      ["2", "100% of new streams", "0", "0", "0"],
      ["1", "Existing streams", "30", "0", "0"],
    ],
  );
});

testPage("rollouts", async (page) => {
  await openConsole(page, "rollouts");
  await waitForText(page, "Shadow execution since");
  await clickLink(page, "counter");
  const rows = await readRows(getCard(page, "Generations of counter"));
  assert.deepEqual(
    rows.map(([generation, , operation, , requester]) => [generation, operation, requester]),
    [
      ["2", "Takeover", "admin"],
      ["1", "Deploy", "admin"],
    ],
  );
});

testPage("streams", async (page) => {
  await openConsole(page, "releases");
  await clickLink(getCard(page, "Logic versions"), "30");
  const card = getCard(page, "Matching streams");
  const firstPage = await readRows(card);
  assert.equal(await page.getByLabel("Status").inputValue(), "OPEN");
  await clickButton(card, "Next");
  await card.getByRole("button", { name: "Next", disabled: true }).waitFor();
  assert.deepEqual(
    [...firstPage, ...(await readRows(card))].map(([streamId]) => streamId).sort(),
    Array.from({ length: 30 }, (_, index) => `counter/${index}`).sort(),
  );
});

testPage("history pages and epochs", async (page) => {
  await openConsole(page, "streams");
  await page.getByLabel("Stream ID").fill("counter/missing");
  await clickButton(page, "Show history");
  await waitForText(page, "NOT_FOUND");
  await page.goto(`${CONSOLE_URL}#history?streamId=counter/0`);
  const card = getCard(page, "History");
  assert.equal((await readRows(card)).length, 25);
  await clickButton(card, "Next");
  await card.getByRole("button", { name: "Next", disabled: true }).waitFor();
  const rows = await readRows(card);
  assert.deepEqual(
    rows.map(([position]) => parseInt(position)),
    [25, 26, 27],
  );
  assert.match(rows[2][1], /New epoch/);
});

testPage("search by a pasted key", async (page) => {
  await openConsole(page, "streams");
  await page.getByLabel("Stream ID").fill(" S-1042 ");
  await clickButton(page, "Show history");
  await page.getByRole("button", { name: "Next", disabled: true }).waitFor();
  const rows = await readRows(getCard(page, "Matching streams"));
  assert.deepEqual(
    rows.map(([streamId]) => streamId),
    ["shipment/S-1042"],
  );
  await page.getByLabel("Stream ID").fill(" shipment/S-1042 ");
  await clickButton(page, "Show history");
  await getCard(page, "State").waitFor();
});

testPage("link from another site", async (page) => {
  await page.route("http://chat.invalid/", (route) =>
    route.fulfill({
      contentType: "text/html",
      body: `<main><a href="${CONSOLE_URL}v1/cluster">API</a>
        <a href="${CONSOLE_URL}#history?streamId=counter/0">Workflow</a></main>`,
    }),
  );
  await page.goto("http://chat.invalid/");
  await clickLink(page, "API");
  await waitForText(page, "Cross-origin request refused");
  await page.goto("http://chat.invalid/");
  await clickLink(page, "Workflow");
  await submitToken(page, READ_TOKEN);
  await waitForText(getCard(page, "State"), '"total": 28');
});

testPage("history decisions", async (page) => {
  await openConsole(page, "history?streamId=shipment/S-1042");
  const [[, , input, decisions]] = await readRows(getCard(page, "History"));
  assert.match(input, /Signal Booked v1.*Rotterdam/s);
  assert.match(decisions, /Schedule effect book-carrier/);
});

testPage("markup and large numbers stay text", async (page) => {
  const streamId = `ledger/${MARKUP}`;
  await openConsole(page, "parked");
  const rows = await readRows(getCard(page, "Matching streams"));
  assert.deepEqual(
    rows.map((row) => [row[0], row.at(-2)]),
    [[streamId, `Reason ${MARKUP}`]],
  );
  assert.match(rows[0].at(-1), /pinlog deploy/);
  await assertNoInjectedElement(page);

  await clickLink(page, streamId);
  await page.locator("summary").click();
  await waitForText(page.locator("pre"), '"id": 9007199254740993');
  assert.equal(JSON.parse(await page.locator("pre").innerText()).note, MARKUP);
  assert.equal(await page.locator("h1").innerText(), streamId);
  assert.ok((await page.getByRole("note").innerText()).includes(`Reason ${MARKUP}`));
  await waitForText(page, `Request ${MARKUP}`);
  await assertNoInjectedElement(page);
});

testPage("imports", async (page) => {
  await openConsole(page, "imports");
  const card = getCard(page, "logged-claims");
  await waitForText(card, "Completed");
  assert.match(await card.innerText(), /\b(\d+) of \1 buckets live.*cutover requested by admin/s);
});

testPage("projections", async (page) => {
  await openConsole(page, "projections?name=claim-totals");
  const card = getCard(page, "Watermarks of claim-totals");
  await card.getByText("Current").nth(1).waitFor();
  const rows = await readRows(card);
  assert.deepEqual(rows.map(([groupId]) => groupId).sort(), ["1", "2"]);
  assert.ok(rows.some(([, , , watermark]) => parseInt(watermark) > 0));
});
