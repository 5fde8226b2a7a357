// The sites, nodes and drives. Node elements persist between updates, and only changed ones are rebuilt.

import { createBar, createElement, createLegendEntry, createPathText, createTable, findElement, renderIfChanged, setStyle } from "./dom.js";
import { formatBytes, formatInteger } from "./format.js";

/** With more matching nodes than this, names are hidden and drives are small. */
const MAX_LABELED_NODES = 48;
const LEGEND = { ok: "Online, filled by usage", blue: "Draining", warning: "Slow or full", critical: "Failed or offline", gray: "Unknown or removed" };

const filterInput = findElement("node-filter");
const problemsCheckbox = findElement("problems-only");
const siteViews = new Map();
const nodeButtons = new Map();
let nodes = [];
let selectedName;

/** Returns the label and the color of a drive's state. */
function classifyDrive(drive, node) {
  if (drive.state === "removed") return ["removed", "gray"];
  if (drive.state === "failed" || drive.state === "rejected") return [drive.state, "critical"];
  if (node.unknown) return ["unknown", "gray unknown"];
  if (!drive.online) return ["offline", "critical"];
  if (drive.slow || drive.full) return [drive.slow ? "slow" : "full", "warning"];
  return drive.state === "draining" ? ["draining", "blue"] : ["online", "ok"];
}

function classifyNode(node) {
  if (node.unknown) return ["unknown", "gray unknown"];
  if (node.maintenance_until) return [node.up ? "maintenance" : "down for maintenance", "warning"];
  if (!node.up) return ["down", "critical"];
  if (node.store_failure) return ["index drive failed", "critical"];
  if (node.drives.some((drive) => ["warning", "critical"].includes(classifyDrive(drive, node)[1]))) return ["degraded", "warning"];
  return node.state === "draining" ? ["draining", "blue"] : ["up", "ok"];
}

const computeUsagePercent = (drive) => (drive.online && drive.capacity_bytes ? Math.round(100 - (100 * drive.available_bytes) / drive.capacity_bytes) : 0);

function matchFilter(node) {
  const text = filterInput.value.trim().toLowerCase();
  const names = [node.name, node.rack, ...node.drives.flatMap((drive) => [drive.path, drive.id])];
  return (!problemsCheckbox.checked || classifyNode(node)[1] !== "ok") && names.some((name) => name.toLowerCase().includes(text));
}

function findOrCreateSiteView(name) {
  if (!siteViews.has(name)) {
    const view = { header: createElement("div", "site"), nodeList: createElement("div", "nodes") };
    findElement("sites").append(createElement("div", "site", view.header, view.nodeList));
    siteViews.set(name, view);
  }
  return siteViews.get(name);
}

function updateNodeButton(node) {
  if (!nodeButtons.has(node.name)) nodeButtons.set(node.name, Object.assign(createElement("button", ""), { value: node.name }));
  const button = nodeButtons.get(node.name);
  const [state, color] = classifyNode(node);
  const drives = node.drives.map((drive) => [classifyDrive(drive, node)[1], computeUsagePercent(drive)]);
  button.ariaPressed = node.name === selectedName;
  renderIfChanged(button, [state, drives], () => {
    button.className = `node ${color}`;
    button.title = `${node.name}: ${state}`;
    const cells = drives.map(([driveColor, usage]) => setStyle(createElement("span", `drive ${driveColor}`), "--usage", `${usage}%`));
    return [createElement("span", "node-name", node.name), createElement("span", "drives", ...cells)];
  });
  return button;
}

function createNodeDetails(node) {
  const createBadge = ([state, color]) => createElement("span", `badge ${color}`, state);
  const facts = [node.site, node.rack, node.address, node.roles.join(", "), node.control_voter && "control voter", node.cell && `index cell ${node.cell}`, node.store_failure];
  const rows = node.drives.map((drive) => [
    createPathText(drive.failure ? `${drive.path}: ${drive.failure}` : drive.path),
    createBadge(classifyDrive(drive, node)),
    createElement("code", "", drive.id),
    formatInteger(drive.slot_count),
    ...[drive.shard_bytes, drive.available_bytes, drive.capacity_bytes].map((byteCount) => (node.unknown ? "–" : formatBytes(byteCount))),
  ]);
  return [
    createElement("div", "title", createElement("h3", "", `${node.name} `, createBadge(classifyNode(node))), createElement("span", "muted", facts.filter(Boolean).join(" · "))),
    createTable(["Drive", "State", "ID", "Slots", "Shards", "Available", "Capacity"], rows),
  ];
}

function renderNodeLists() {
  const matchingNodes = nodes.filter(matchFilter);
  findElement("sites").classList.toggle("dense", matchingNodes.length > MAX_LABELED_NODES);
  for (const { site } of nodes) findOrCreateSiteView(site);
  for (const [site, { nodeList }] of siteViews) {
    const buttons = matchingNodes.filter((node) => node.site === site).map(updateNodeButton);
    renderIfChanged(nodeList, buttons.map((button) => button.value), () => (buttons.length ? buttons : [createElement("span", "muted", "No matching node.")]));
  }
  const selectedNode = nodes.find((node) => node.name === selectedName);
  renderIfChanged(findElement("node-details"), selectedNode ?? null, () => (selectedNode ? createNodeDetails(selectedNode) : []));
}

export function renderNodes(list) {
  nodes = list.nodes.filter((node) => node.state !== "removed");
  renderNodeLists();
}

export function renderSites({ sites, control }) {
  for (const site of sites) {
    const usedBytes = site.capacity_bytes - site.available_bytes;
    const counts = `${site.nodes_up}/${site.node_count} nodes · ${formatInteger(site.drives_online)}/${formatInteger(site.drive_count)} drives`;
    const name = createElement("h3", "", `${site.name} `, site.dark ? createElement("span", "badge critical", "dark") : "");
    findOrCreateSiteView(site.name).header.replaceChildren(
      createElement("div", "title", name, createElement("span", "muted", control.reachable ? `${counts} · ${formatBytes(site.available_bytes)} free` : "nodes and capacity unknown")),
      createBar([["blue", usedBytes]], site.capacity_bytes),
    );
  }
}

findElement("drive-legend").append(...Object.entries(LEGEND).map(([color, label]) => createLegendEntry(color, label)));
filterInput.addEventListener("input", renderNodeLists);
problemsCheckbox.addEventListener("change", renderNodeLists);
findElement("sites").addEventListener("click", ({ target }) => {
  const name = target.closest(".node")?.value;
  selectedName = name === selectedName ? undefined : name;
  renderNodeLists();
});
