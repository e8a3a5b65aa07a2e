// Routing and sign-in. The URL fragment is PAGE?PARAMETERS.

import { getToken, setToken } from "./api.js";
import { createClusterPage } from "./cluster.js";
import {
  createElement,
  createField,
  createForm,
  createLink,
  createNotice,
  replaceContent,
} from "./dom.js";
import { createHistoryPage } from "./history.js";
import { createImportsPage } from "./imports.js";
import { createProjectionsPage } from "./projections.js";
import { createReleasesPage } from "./releases.js";
import { createRolloutsPage } from "./rollouts.js";
import { createParkedPage, createStreamsPage } from "./streams.js";

const PAGES = [
  { name: "cluster", title: "Cluster", createPage: createClusterPage },
  { name: "releases", title: "Releases", createPage: createReleasesPage },
  { name: "rollouts", title: "Rollouts", createPage: createRolloutsPage },
  { name: "streams", title: "Streams", createPage: createStreamsPage },
  { name: "history", title: "History", createPage: createHistoryPage, parentName: "streams" },
  { name: "parked", title: "Parked streams", createPage: createParkedPage },
  { name: "imports", title: "Imports", createPage: createImportsPage },
  { name: "projections", title: "Projections", createPage: createProjectionsPage },
];

const signOutButton = document.getElementById("sign-out");
let pageController = new AbortController();

function showContent(title, ...content) {
  document.title = `${title} · Pinlog`;
  signOutButton.hidden = !getToken();
  replaceContent(document.querySelector("main"), createElement("h1", {}, title), content);
}

function showCurrentPage() {
  pageController.abort();
  pageController = new AbortController();
  const [, name, query] = location.hash.match(/^#?([^?]*)(.*)$/);
  const parameters = Object.fromEntries(new URLSearchParams(query));
  const page = PAGES.find((candidate) => candidate.name === name) ?? PAGES[0];
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.hash === `#${page.parentName ?? page.name}` ? "page" : null;
  }
  showContent(
    parameters.streamId ?? page.title,
    page.createPage(parameters, pageController.signal),
  );
}

function applyToken(token) {
  setToken(token.trim());
  showCurrentPage();
}

function showSignInForm({ detail: message }) {
  if (pageController.signal.aborted) return;
  pageController.abort();
  const notice = getToken()
    ? createNotice("error", message)
    : createNotice(
        "info",
        "This cluster requires a token. To create one, run: pinlog token create NAME --role read",
      );
  setToken("");
  // The pattern refuses characters that an HTTP header cannot carry.
  const field = createField("Token", {
    name: "token",
    type: "password",
    required: true,
    size: 50,
    pattern: "[ -~]+",
  });
  showContent(
    "Sign in",
    notice,
    createForm("Sign in", ({ token }) => applyToken(token), field),
  );
  field.focus();
}

replaceContent(
  document.querySelector("nav"),
  PAGES.filter((page) => !page.parentName).map((page) => createLink(page.name, {}, page.title)),
);
signOutButton.addEventListener("click", () => applyToken(""));
addEventListener("hashchange", showCurrentPage);
addEventListener("unauthenticated", showSignInForm);
showCurrentPage();
