// The elements that pages share. Values enter the document only as text nodes and properties.

import { appendQuery } from "./api.js";
import { formatNumber, formatTime } from "./format.js";

const MIN_REFRESH_DELAY_MS = 3000;
const MAX_REFRESH_DELAY_MS = 60_000;
// A slow query is repeated less often, so that an open tab adds little load to a large cluster.
const REFRESH_DELAY_PER_LOAD_TIME = 10;
const STALE_LOAD_TIME_MS = 3000;
const SHORT_HASH_LENGTH = 12;

function flattenContent(content) {
  return [content]
    .flat(Infinity)
    .filter((child) => child || child === 0)
    .map((child) => (typeof child === "number" ? formatNumber(child) : child));
}

/** Content is a node, a string, a number or an array of content. Null and false are omitted. */
export function createElement(tag, properties, ...content) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...flattenContent(content));
  return element;
}

export function replaceContent(element, ...content) {
  element.replaceChildren(...flattenContent(content));
}

/** An expanded element stays so if the new content has one at the same index. */
function replaceKeepingDetails(element, content) {
  const openFlags = Array.from(element.querySelectorAll("details"), (details) => details.open);
  replaceContent(element, content);
  element.querySelectorAll("details").forEach((details, index) => {
    details.open ||= openFlags[index];
  });
}

export function createLink(page, parameters, content) {
  return createElement("a", { href: `#${appendQuery(page, parameters)}` }, content);
}

export function openPage(page, parameters) {
  const hash = `#${appendQuery(page, parameters)}`;
  if (hash === location.hash) dispatchEvent(new HashChangeEvent("hashchange"));
  else location.hash = hash;
}

export function createButton(label, onclick, enabled = true) {
  return createElement("button", { type: "button", onclick, disabled: !enabled }, label);
}

/** `severity` is success, info, warning, error or neutral. */
export function createBadge(severity, text) {
  return createElement("span", { className: `badge ${severity}` }, text);
}

export function createNotice(severity, text) {
  return createElement(
    "p",
    { className: `notice ${severity}`, role: severity === "error" ? "alert" : "note" },
    text,
  );
}

export function createCaption(...content) {
  return createElement("small", {}, content);
}

export function createPlaceholder(text) {
  return createElement("p", { className: "empty" }, text);
}

export function createHash(hash) {
  return hash && createElement("code", { title: hash }, hash.slice(0, SHORT_HASH_LENGTH));
}

export function createProgressBar(label, value, max, text) {
  const bar = createElement("progress", { max: Math.max(max, 1), value });
  return createElement("label", { className: "progress" }, label, bar, text);
}

export function createStatistics(contentByLabel) {
  const items = Object.entries(contentByLabel).map(([label, content]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, content)),
  );
  return createElement("dl", { className: "statistics" }, items);
}

export function createCard(title, headerContent, ...content) {
  const header = createElement("header", {}, createElement("h2", {}, title), headerContent);
  return createElement("section", { className: "card", ariaLabel: title }, header, content);
}

export function createCardBody(...content) {
  return createElement("div", { className: "card-body" }, content);
}

export function createField(label, properties) {
  return createElement(
    "label",
    {},
    label,
    createElement("input", { ...properties, value: properties.value ?? "" }),
  );
}

/** `onSubmit` receives the value of each field by name. */
export function createForm(submitLabel, onSubmit, ...fields) {
  function onsubmit(event) {
    event.preventDefault();
    onSubmit(Object.fromEntries(new FormData(event.target)));
  }
  return createElement(
    "form",
    { onsubmit },
    fields,
    createElement("button", { type: "submit" }, submitLabel),
  );
}

/**
 * Shows the content that `renderData` returns for the result of `loadData`. With `refreshSignal`,
 * reloads until that is aborted. After a failure and during a slow reload, the last content stays
 * and is marked as stale. The content of a deleted stream is removed, and its reloads end.
 * `persistentContent` follows the rendered content and is never replaced, so it keeps the focus.
 */
export function createPanel({
  loadData,
  renderData,
  refreshSignal,
  persistentContent,
  maxRefreshDelayMs = MAX_REFRESH_DELAY_MS,
}) {
  const status = createElement("div", {}, createPlaceholder("Loading…"));
  const rendered = createElement("div", {});
  const updateTime = createCaption();
  const body = createElement("div", { hidden: true }, updateTime, rendered, persistentContent);
  let renderedJson;

  function markStale(severity, cause) {
    const prefix = body.hidden ? "" : "The data below is out of date. ";
    replaceContent(status, createNotice(severity, prefix + cause));
    body.className = "stale";
  }

  async function refreshPanel() {
    if (refreshSignal?.aborted) return;
    if (document.hidden && renderedJson) {
      document.addEventListener("visibilitychange", refreshPanel, { once: true });
      return;
    }
    const startTimeMs = performance.now();
    let delayMs = MIN_REFRESH_DELAY_MS;
    const staleTimer = setTimeout(
      () => body.hidden || markStale("warning", "The node has not answered yet."),
      STALE_LOAD_TIME_MS,
    );
    try {
      const data = await loadData();
      delayMs = Math.max(delayMs, REFRESH_DELAY_PER_LOAD_TIME * (performance.now() - startTimeMs));
      const json = JSON.stringify(data);
      if (json !== renderedJson) replaceKeepingDetails(rendered, renderData(data));
      renderedJson = json;
      replaceContent(status);
      updateTime.textContent = `As of ${formatTime(Date.now())} UTC`;
      Object.assign(body, { hidden: false, className: "" });
    } catch (error) {
      if (error.code === "STREAM_DELETED") {
        body.remove();
        replaceContent(status, createNotice("error", error.message));
        return;
      }
      markStale("error", error.message);
    } finally {
      clearTimeout(staleTimer);
    }
    if (refreshSignal) setTimeout(refreshPanel, Math.min(delayMs, maxRefreshDelayMs));
  }

  refreshPanel();
  return createElement("div", {}, status, body);
}
