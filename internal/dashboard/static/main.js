// Polls the admin API and passes each response to its view.

import { createElement, findElement } from "./dom.js";
import { renderNodes, renderSites } from "./drives.js";
import { renderRanges } from "./heat_map.js";
import { renderHealth, renderStatus, renderSummary } from "./status.js";
import { renderTraffic } from "./traffic.js";

const MIN_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 20_000;
/** Large responses are polled less often: the nodes of 9,000 drives about every ten seconds. */
const MAX_BYTES_PER_MS = 200;

const responses = {};
const errors = new Map();

async function fetchText(path) {
  // fetch refuses a relative URL if the page's own URL contains credentials.
  const response = await fetch(`${location.origin}/api/v1/${path}`, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
  const text = await response.text();
  if (!response.ok) throw new Error(`status ${response.status}: ${text}`);
  return text;
}

function renderConnection() {
  findElement("errors").replaceChildren(...[...errors].map(([path, message]) => createElement("p", "", `Cannot update ${path}, retrying: ${message}`)));
  document.body.classList.toggle("stale", errors.has("status"));
  renderHealth(errors.has("status") ? "unknown" : (responses.status?.health ?? "loading"));
}

async function pollEndpoint(path, render) {
  let interval = MIN_INTERVAL_MS;
  try {
    const text = await fetchText(path);
    interval = Math.max(interval, text.length / MAX_BYTES_PER_MS);
    responses[path] = JSON.parse(text);
    render(responses[path]);
    renderSummary(responses.status, responses.traffic);
    errors.delete(path);
  } catch (error) {
    errors.set(path, error.message);
  }
  renderConnection();
  setTimeout(pollEndpoint, interval, path, render);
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

initializeTheme();
pollEndpoint("status", (status) => {
  renderStatus(status);
  renderSites(status);
});
pollEndpoint("nodes", renderNodes);
pollEndpoint("ranges", renderRanges);
pollEndpoint("traffic", renderTraffic);
