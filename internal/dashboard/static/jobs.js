// The feeds, notifications, replications and inventories of the buckets.

import { createTable, findElement, renderIfChanged } from "./dom.js";
import { formatInteger, formatSeconds } from "./format.js";

function describeState(job) {
  if (job.error) return "failing";
  if (job.unreported_tasks > 0) return "waiting for a gateway";
  return job.finished ? "finished" : job.phase || "running";
}

export function renderJobs({ jobs }) {
  const rows = (jobs ?? []).map((job) => [
    [`${job.bucket}: ${job.kind} ${job.name}`.trim(), job.error].filter(Boolean).join(" – "),
    describeState(job),
    job.lag_seconds === undefined ? "–" : formatSeconds(Math.round(job.lag_seconds)),
    formatInteger(Object.keys(job.failures).length),
  ]);
  findElement("jobs-section").hidden = rows.length === 0;
  renderIfChanged(findElement("jobs"), rows, () => [createTable(["Job", "State", "Lag", "Failed keys"], rows)]);
}
