// Polls the admin API and passes each response to its view.

import { renderBuckets } from "./buckets.js";
import { renderCapacity } from "./capacity.js";
import { createElement, findElement, renderIfChanged } from "./dom.js";
import { renderNodes, renderSites } from "./drives.js";
import { renderHeatMap } from "./heat_map.js";
import { renderJobs } from "./jobs.js";
import { initializeObjectForm } from "./object.js";
import { renderRangeLists } from "./ranges.js";
import { fetchText, initializeSession, isSignedIn } from "./session.js";
import { renderHealth, renderStatus, renderSummary } from "./status.js";
import { renderTraffic } from "./traffic.js";

/** Large responses are polled less often: the nodes of 9,000 drives about every ten seconds. */
const MAX_BYTES_PER_MS = 200;
const LINKS_PER_SITE = 2;

const responses = {};
const errors = new Map();

function listOtherNodes() {
  const candidates = (responses.nodes?.nodes ?? []).filter(
    (node) => node.admin_address && node.name !== responses.session?.node && node.state !== "removed" && (node.up || node.unknown),
  );
  // The serving node's site comes last, because it may have failed with that node.
  const servingSite = responses.nodes?.nodes.find((node) => node.name === responses.session?.node)?.site;
  return [...Map.groupBy(candidates, (node) => node.site)]
    .sort(([a], [b]) => (a === servingSite) - (b === servingSite))
    .flatMap(([, nodes]) => nodes.slice(0, LINKS_PER_SITE));
}

function createStaleNotice() {
  const createLink = (node) => Object.assign(createElement("a", "", node.name), { href: `${location.protocol}//${node.admin_address}/` });
  const links = listOtherNodes().map(createLink);
  return [
    createElement("p", "", `Node ${responses.session?.node ?? location.host} does not respond, so this page is stale (${errors.get("session")}). Retrying.`),
    links.length ? createElement("p", "links", "Other nodes:", ...links) : "",
  ];
}

function renderConnection() {
  const createErrorLine = ([path, message]) => createElement("p", "", `Cannot update ${path}, retrying: ${message}`);
  const state = errors.get("session") ?? [...errors];
  renderIfChanged(findElement("errors"), state, () => (errors.has("session") ? createStaleNotice() : state.map(createErrorLine)));
  const isStale = errors.has("session") || errors.has("status");
  document.body.classList.toggle("stale", isStale);
  renderHealth(isStale ? "unknown" : (responses.status?.health ?? "loading"));
}

async function pollEndpoint(path, render, { intervalMs = 2000, timeoutMs } = {}) {
  if (!isSignedIn()) return;
  let delayMs = intervalMs;
  try {
    const text = await fetchText(path, { timeoutMs });
    delayMs = Math.max(delayMs, text.length / MAX_BYTES_PER_MS);
    responses[path] = JSON.parse(text);
    if (isSignedIn()) render(responses[path]);
    errors.delete(path);
  } catch (error) {
    errors.set(path, error.message);
  }
  if (isSignedIn()) renderConnection();
  setTimeout(pollEndpoint, delayMs, path, render, { intervalMs, timeoutMs });
}

function initializeTheme() {
  const select = findElement("theme");
  const applyTheme = () => {
    document.documentElement.style.colorScheme = localStorage.theme = select.value;
  };
  select.value = localStorage.theme ?? select.value;
  select.addEventListener("change", applyTheme);
  applyTheme();
}

function startPolling() {
  // The node answers this path from memory, so a short timeout detects a paused node and no slow peer.
  pollEndpoint("session", ({ node }) => findElement("serving-node").replaceChildren(`via ${node}`), { intervalMs: 1000, timeoutMs: 2500 });
  pollEndpoint("status", (status) => {
    renderStatus(status);
    renderSites(status);
    renderJobs(status);
    renderCapacity(status, responses.buckets);
    renderSummary(status, responses.traffic);
  });
  pollEndpoint("nodes", renderNodes);
  pollEndpoint("ranges", ({ ranges }) => {
    renderHeatMap(ranges);
    renderRangeLists(ranges);
  });
  pollEndpoint("traffic", (traffic) => {
    renderTraffic(traffic);
    renderSummary(responses.status, traffic);
  });
  const renderUsage = (bucketList) => {
    renderBuckets(bucketList);
    renderCapacity(responses.status, bucketList);
  };
  pollEndpoint("buckets", renderUsage, { intervalMs: 10_000 });
}

initializeTheme();
initializeSession();
initializeObjectForm();
if (isSignedIn()) startPolling();
