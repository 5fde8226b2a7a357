// The usage of each bucket.

import { createElement, createTable, findElement, renderIfChanged } from "./dom.js";
import { formatBytes, formatInteger, formatSeconds } from "./format.js";

function describeAge({ complete, age_seconds: ageSeconds }) {
  if (!complete) return "incomplete";
  return ageSeconds < 1 ? "now" : `${formatSeconds(Math.round(ageSeconds))} ago`;
}

export function renderBuckets({ buckets }) {
  const rows = buckets
    .toSorted((a, b) => b.object_bytes - a.object_bytes)
    .map((bucket) => [
      bucket.name,
      formatInteger(bucket.object_count),
      formatBytes(bucket.object_bytes),
      formatBytes(bucket.noncurrent_bytes),
      formatBytes(bucket.part_bytes),
      describeAge(bucket),
    ]);
  renderIfChanged(findElement("buckets"), rows, () => [
    rows.length ? createTable(["Bucket", "Objects", "Size", "Noncurrent", "Parts", "Measured"], rows) : createElement("p", "muted", "No buckets."),
  ]);
}
