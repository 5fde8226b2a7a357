// The form that shows the shards of one object.

import { createElement, createPathText, createTable, findElement, renderIfChanged } from "./dom.js";
import { formatBytes, formatCount, formatDateTime, formatTime } from "./format.js";
import { fetchText, isSignedIn } from "./session.js";

const REFRESH_INTERVAL_MS = 5000;
const SHARD_COLORS = { present: "ok", missing: "warning", offline: "critical" };

function createExtent(extent, index) {
  const rows = extent.shards.map((shard) => [
    createPathText(shard.path),
    createElement("span", `badge ${SHARD_COLORS[shard.state]}`, shard.state),
    String(shard.slot),
    shard.site,
    shard.node,
  ]);
  const summary = `Extent ${extent.id} · ${extent.state} · ${extent.code} · ${formatBytes(extent.bytes)} · margin ${extent.margin}`;
  const details = createElement("details", "", createElement("summary", "", summary), createTable(["Shard file", "State", "Slot", "Site", "Node"], rows));
  details.open = index === 0;
  return details;
}

/** The body of the displayed lookup, which is repeated until another replaces it. */
let currentQuery;

function describeFailure({ status, message }, { bucket, key }) {
  if (status === 404) return `Bucket "${bucket}" does not exist, or has no object "${key}".`;
  return status === 400 ? `The lookup is invalid: ${message}` : `The lookup failed, and is being repeated: ${message}`;
}

async function locateObject(query) {
  if (query !== currentQuery || !isSignedIn()) return;
  const { object, error } = await fetchText("object", { method: "POST", body: JSON.stringify(query) }).then(
    (text) => ({ object: JSON.parse(text) }),
    (error) => ({ error }),
  );
  if (query !== currentQuery || !isSignedIn()) return;
  findElement("object-time").textContent = `Looked up at ${formatTime(Date.now())}`;
  renderIfChanged(findElement("object-result"), object ? [object.modified, object.range.leader, object.extents] : describeFailure(error, query), () => {
    if (error) return [createElement("p", "failure", createPathText(describeFailure(error, query)))];
    const { size, modified, range, extents } = object;
    const facts = `${formatCount(size, "byte")} · modified ${formatDateTime(new Date(modified))} · index range ${range.id} on ${range.leader}`;
    return [createElement("p", "muted", facts), ...extents.map(createExtent)];
  });
  setTimeout(locateObject, REFRESH_INTERVAL_MS, query);
}

export function initializeObjectForm() {
  findElement("object-form").addEventListener("submit", (event) => {
    event.preventDefault();
    currentQuery = { bucket: findElement("object-bucket").value.trim(), key: findElement("object-key").value };
    renderIfChanged(findElement("object-result"), null, () => []);
    locateObject(currentQuery);
  });
}
