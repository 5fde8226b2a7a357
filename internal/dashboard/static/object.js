// The form that shows the shards of one object.

import { createElement, createPathText, createTable, findElement } from "./dom.js";
import { formatBytes, formatCount, formatDateTime } from "./format.js";
import { fetchText } from "./session.js";

const SHARD_COLORS = { present: "ok", missing: "warning", offline: "critical" };

function createExtent(extent, index) {
  const rows = extent.shards.map((shard) => [
    createPathText(shard.path),
    String(shard.slot),
    shard.site,
    shard.node,
    createElement("span", `badge ${SHARD_COLORS[shard.state]}`, shard.state),
  ]);
  const summary = `Extent ${extent.id} · ${extent.state} · ${extent.code} · ${formatBytes(extent.bytes)} · margin ${extent.margin}`;
  const details = createElement("details", "", createElement("summary", "", summary), createTable(["Shard file", "Slot", "Site", "Node", "State"], rows));
  details.open = index === 0;
  return details;
}

async function locateObject(event) {
  event.preventDefault();
  const result = findElement("object-result");
  const body = JSON.stringify({ bucket: findElement("object-bucket").value.trim(), key: findElement("object-key").value });
  result.replaceChildren();
  findElement("locate").disabled = true;
  try {
    const { size, modified, range, extents } = JSON.parse(await fetchText("object", { method: "POST", body }));
    const facts = `${formatCount(size, "byte")} · modified ${formatDateTime(new Date(modified))} · index range ${range.id} on ${range.leader}`;
    result.replaceChildren(createElement("p", "muted", facts), ...extents.map(createExtent));
  } catch (error) {
    result.replaceChildren(createElement("p", "failure", createPathText(error.message)));
  }
  findElement("locate").disabled = false;
}

export function initializeObjectForm() {
  findElement("object-form").addEventListener("submit", locateObject);
}
