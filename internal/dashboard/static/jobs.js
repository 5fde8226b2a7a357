// The feeds, notifications, replications and inventories of the buckets.

import { createElement, createTable, findElement, renderIfChanged } from "./dom.js";
import { formatInteger, formatSeconds } from "./format.js";

/** The colors of the states, in the order of the table. */
const STATE_COLORS = ["critical", "warning", "gray"];

const countFailures = (job) => Object.keys(job.failures).length;

/** Returns the label and the color of a job's state. */
function classifyJob(job) {
  if (job.error) return ["failing", "critical"];
  if (job.overdue) return ["overdue", "warning"];
  if (countFailures(job) > 0) return ["skipped keys", "warning"];
  if (job.unreported_tasks > 0) return ["waiting for a gateway", "warning"];
  return [job.finished ? "finished" : job.phase || "running", "gray"];
}

export function renderJobs({ jobs }) {
  const getRank = (job) => STATE_COLORS.indexOf(classifyJob(job)[1]);
  const rows = (jobs ?? []).toSorted((a, b) => getRank(a) - getRank(b)).map((job) => [
    [`${job.bucket}: ${job.kind} ${job.name}`.trim(), job.error].filter(Boolean).join(" – "),
    classifyJob(job),
    job.lag_seconds === undefined ? "–" : formatSeconds(Math.round(job.lag_seconds)),
    formatInteger(countFailures(job)),
  ]);
  const createRow = ([name, [state, color], ...cells]) => [name, createElement("span", `badge ${color}`, state), ...cells];
  findElement("jobs-section").hidden = rows.length === 0;
  renderIfChanged(findElement("jobs"), rows, () => [createTable(["Job", "State", "Lag", "Failed keys"], rows.map(createRow))]);
}
