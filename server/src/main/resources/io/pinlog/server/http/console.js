const REFRESH_INTERVAL_MS = 3000;

async function fetchJson(path) {
  const response = await fetch(path);
  const body = await response.json();
  if (!response.ok) throw new Error(body.message);
  return body;
}

// Values enter the page only as text nodes, never as markup.
function createElement(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

function createState(healthy, text) {
  const element = createElement("span", text);
  element.className = healthy ? "healthy" : "unhealthy";
  return element;
}

function renderRows(tableId, rows) {
  const elements = rows.map((row) => createElement("tr", ...row.map((cell) => createElement("td", cell))));
  document.getElementById(tableId).replaceChildren(...elements);
}

function renderSummary(healthy, text) {
  document.getElementById("summary").replaceChildren(createState(healthy, text));
}

function describeHealth({ healthy, available }) {
  if (healthy) return "Healthy";
  return available ? "Degraded" : "Unavailable";
}

function renderCluster(cluster) {
  renderSummary(cluster.healthy, cluster.clusterId ? describeHealth(cluster) : "Not initialized");
  const addresses = new Map(cluster.nodes.map(({ node }) => [node.nodeId, node.address]));
  renderRows("nodes", cluster.nodes.map(({ node, replicas, ready, problem }) => [
    node.address,
    node.nodeId ?? "",
    node.zone,
    replicas.length,
    replicas.filter((replica) => replica.serving).length,
    createState(ready, (ready ? "Ready" : problem) + (node.draining ? " (draining)" : "")),
  ]));
  renderRows("groups", cluster.groups.map((status) => {
    const { groupId, slots, leaderNodeId } = status.group;
    const awaited = status.awaitedNodeIds.map((id) => addresses.get(id) ?? id).join(", ");
    return [
      groupId,
      groupId === 0 ? "Metadata" : `${slots.start}–${slots.end - 1}`,
      addresses.get(leaderNodeId) ?? "",
      status.term,
      status.commitIndex,
      createState(status.healthy, describeHealth(status) + (awaited && `, waiting for ${awaited}`)),
    ];
  }));
}

function renderApplications({ applications }) {
  const deployments = applications.flatMap(({ deployment }) => deployment ?? []);
  const rows = deployments.flatMap((deployment) => deployment.streamTypes.map((type) => [
    deployment.application,
    deployment.generation,
    deployment.currentRelease?.slice(0, 12) ?? "",
    type.streamType,
    type.startVersion,
    type.versions.length,
  ]));
  renderRows("applications", rows.length > 0 ? rows : [["None deployed"]]);
}

async function pollRoute(path, render, renderError) {
  await fetchJson(path).then(render).catch((error) => renderError(error.message));
  setTimeout(() => pollRoute(path, render, renderError), REFRESH_INTERVAL_MS);
}

pollRoute("v1/cluster", renderCluster, (message) => renderSummary(false, `No status: ${message}`));
pollRoute("v1/applications", renderApplications, (message) => renderRows("applications", [[createState(false, message)]]));
