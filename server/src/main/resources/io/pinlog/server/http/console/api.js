// Requests to the node's HTTP API.

const TOKEN_KEY = "pinlog.token";
const REQUEST_TIMEOUT_MS = 30_000;

export function getToken() {
  return sessionStorage.getItem(TOKEN_KEY) ?? "";
}

export function setToken(token) {
  sessionStorage.setItem(TOKEN_KEY, token);
}

/** Returns `path` with the non-empty values of `parameters` as its query. */
export function appendQuery(path, parameters = {}) {
  const query = new URLSearchParams(
    Object.entries(parameters).filter(([, value]) => (value ?? "") !== ""),
  );
  return query.size > 0 ? `${path}?${query}` : path;
}

/** Keeps the source text of a number that a double would change, such as a 64-bit ID in a payload. */
export function preserveNumbers(key, value, context) {
  return typeof value === "number" && context.source !== String(value)
    ? JSON.rawJSON(context.source)
    : value;
}

/** Throws on failure. Status 401 also dispatches the window event "unauthenticated". */
export async function fetchJson(path, parameters, reviver) {
  const token = getToken();
  const response = await fetch(appendQuery(`v1/${path}`, parameters), {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    // Suppresses the browser's own password prompt.
    credentials: "omit",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  if (response.headers.get("Content-Type") !== "application/json") {
    throw new Error(
      `GET /v1/${path}: expected JSON, found another response with status ${response.status}`,
    );
  }
  const body = JSON.parse(await response.text(), reviver);
  if (response.status === 401 && token === getToken()) {
    dispatchEvent(new CustomEvent("unauthenticated", { detail: body.message }));
  }
  if (!response.ok) {
    throw Object.assign(new Error(`${body.code}: ${body.message}`), { code: body.code });
  }
  return body;
}

export async function fetchApplications() {
  return (await fetchJson("applications")).applications;
}
