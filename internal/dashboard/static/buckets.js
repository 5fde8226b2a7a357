// The usage of each bucket.

import { createElement, createTable, findElement, renderIfChanged } from "./dom.js";
import { formatBytes, formatInteger, formatSeconds } from "./format.js";

function describeAge({ complete, age_seconds: ageSeconds }) {
  if (!complete) return "incomplete";
  return ageSeconds < 1 ? "now" : `${formatSeconds(Math.round(ageSeconds))} ago`;
}

function formatUsage(bucket) {
  const cells = [formatInteger(bucket.object_count), ...[bucket.object_bytes, bucket.noncurrent_bytes, bucket.part_bytes].map(formatBytes)];
  return bucket.complete || bucket.object_count > 0 ? cells : cells.map(() => "–");
}

export function renderBuckets({ buckets }) {
  const rows = buckets
    .toSorted((a, b) => b.object_bytes - a.object_bytes)
    .map((bucket) => [
      bucket.name,
      ...formatUsage(bucket),
      describeAge(bucket),
    ]);
  renderIfChanged(findElement("buckets"), rows, () => [
    rows.length ? createTable(["Bucket", "Objects", "Size", "Noncurrent", "Parts", "Measured"], rows) : createElement("p", "muted", "No buckets."),
  ]);
}
