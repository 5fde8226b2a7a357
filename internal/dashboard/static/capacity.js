// The use of the drives' capacity.

import { createBar, createElement, createLegendEntry, createTable, findElement } from "./dom.js";
import { formatBytes, formatShort } from "./format.js";
import { UNKNOWN_TEXT } from "./status.js";

/** The size of the objects comes from the index, because that of open and new extents includes padding. */
function createCapacity(capacity, buckets) {
  const objectBytes = (buckets ?? []).reduce((sum, bucket) => sum + bucket.object_bytes + bucket.noncurrent_bytes + bucket.part_bytes, 0);
  const usedBytes = capacity.total_bytes - capacity.available_bytes;
  const parts = [
    ["blue", objectBytes, buckets?.every((bucket) => bucket.complete) ? "Objects" : "Objects measured so far"],
    ["purple", Math.max(0, capacity.shard_bytes - objectBytes - capacity.garbage_bytes - capacity.quarantined_bytes), "Parity and overhead"],
    ["orange", capacity.garbage_bytes, "Garbage"],
    ["teal", capacity.quarantined_bytes, "Quarantined"],
    ["gray", Math.max(0, usedBytes - capacity.shard_bytes), "Reserve, other files"],
  ];
  const rows = parts.map(([color, byteCount, label]) => [createLegendEntry(color, label), formatBytes(byteCount)]);
  const usedPercent = capacity.total_bytes && (100 * usedBytes) / capacity.total_bytes;
  return [
    createElement("div", "title", createElement("span", "", `${formatBytes(usedBytes)} of ${formatBytes(capacity.total_bytes)} used`), `${formatShort(usedPercent.toFixed(1))}%`),
    createBar(parts, capacity.total_bytes),
    createTable(null, [...rows, ["Available", formatBytes(capacity.available_bytes)]]),
  ];
}

/** Either argument is undefined until its first response. */
export function renderCapacity(status, bucketList) {
  if (!status) return;
  const children = status.control.reachable ? createCapacity(status.capacity, bucketList?.buckets) : [createElement("span", "muted", UNKNOWN_TEXT)];
  findElement("capacity").replaceChildren(...children);
}
