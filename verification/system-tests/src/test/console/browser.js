// Drives Chromium. With SCREENSHOT_DIRECTORY set, each test saves its last page there.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { after, before, test } from "node:test";
import { chromium } from "playwright-core";

const TIMEOUT_MS = 120_000;

let browser;

before(async () => {
  const command = process.env.CHROMIUM ?? "chromium";
  browser = await chromium.launch({
    executablePath: execFileSync("sh", ["-c", 'command -v "$0"', command], {
      encoding: "utf8",
    }).trim(),
    args: [
      "--disable-gpu",
      "--disable-quic",
      "--disable-background-networking",
      "--disable-component-update",
      "--disable-sync",
    ],
    timeout: TIMEOUT_MS,
  });
});

after(() => browser.close());

/** Runs `body` in a new browser session. An uncaught exception or a policy violation fails the test. */
export function testPage(name, body) {
  test(name, async (context) => {
    // The test cluster has its own certificate authority.
    const page = await browser.newPage({
      ignoreHTTPSErrors: true,
      viewport: { width: 1360, height: 760 },
    });
    context.after(() => page.close());
    page.setDefaultTimeout(TIMEOUT_MS);
    const errors = [];
    page.on("pageerror", (error) => errors.push(error.message));
    page.on("console", (message) => {
      if (/Content.Security.Policy/i.test(message.text())) errors.push(message.text());
    });
    try {
      await body(page);
    } catch (error) {
      context.diagnostic(`Errors: ${errors}. Page: ${await page.locator("main").innerText()}`);
      throw error;
    }
    assert.deepEqual(errors, []);
    if (process.env.SCREENSHOT_DIRECTORY) {
      await page.screenshot({
        path: `${process.env.SCREENSHOT_DIRECTORY}/${name.replace(/\W+/g, "-")}.png`,
      });
    }
  });
}

export function getCard(page, name) {
  return page.getByRole("region", { name, exact: true });
}

export function clickButton(scope, name) {
  return scope.getByRole("button", { name, exact: true }).click();
}

export function clickLink(scope, name) {
  return scope.getByRole("link", { name, exact: true }).click();
}

export function waitForText(scope, text) {
  return scope.getByText(text).first().waitFor();
}

/** Waits for the table of `card`, and returns the text of its cells. */
export async function readRows(card) {
  await card.locator("tbody tr").first().waitFor();
  return card
    .locator("tbody")
    .evaluate((body) =>
      [...body.rows].map((row) => [...row.cells].map((cell) => cell.innerText.trim())),
    );
}
