// The header, the summary tiles, and the cards that describe stored data.

import { createBar, createElement, findElement, setStyle } from "./dom.js";
import { renderFindings } from "./findings.js";
import { formatBytes, formatCount, formatDateTime, formatInteger, formatRate, formatSeconds, formatShort, formatTime } from "./format.js";
import { SampleHistory } from "./history.js";
import { formatLatency, sumOperations } from "./traffic.js";

const VOTER_COUNT = 9;
const QUORUM_SIZE = 5;
const HISTOGRAM_HEIGHT_PERCENT = 68;
export const UNKNOWN_TEXT = "Unknown while control is unreachable.";

const createMuted = (text) => createElement("span", "muted", text);
const createTile = (label, value, detail, color = "") => createElement("div", `tile ${color}`, createMuted(label), createElement("strong", "", value), createMuted(detail));

/** Returns the margin of a complete extent of each code, such as 4 for "6+6". */
const listFullMargins = (redundancy) => redundancy.full_margins ?? [];

function chooseMarginColor(margin, redundancy) {
  if (margin <= 0) return "critical";
  return margin < Math.min(...listFullMargins(redundancy)) ? "warning" : "ok";
}

function createMarginTile({ control, redundancy }) {
  const { minimum_margin: margin, minimum_site_margin: siteMargin } = redundancy;
  if (!control.reachable || redundancy.group_count === 0) return createTile("Weakest object survives", "unknown", "");
  if (margin < 0) return createTile("Weakest object", "unreadable", "too few shards are online", "critical");
  const detail = siteMargin < 0 ? "but possibly not the loss of a site" : `or a site and ${formatCount(siteMargin, "drive")}`;
  return createTile("Weakest object survives", `${margin} drive ${margin === 1 ? "loss" : "losses"}`, detail, chooseMarginColor(margin, redundancy));
}

function createQuorumTile({ control, index }) {
  const liveCount = Math.min(control.voters_up, index.voters_up);
  // Only a leader counts its voters.
  if (liveCount === 0) return createTile("Live voters", "unknown", control.voters_up === 0 ? "no control leader" : "a range has no leader", "critical");
  const color = liveCount <= QUORUM_SIZE || !control.reachable ? "critical" : liveCount < VOTER_COUNT ? "warning" : "";
  const detail = control.reachable ? `control ${control.voters_up}, index ${index.voters_up}` : "no control leader";
  return createTile("Live voters", `${liveCount} of ${VOTER_COUNT}`, detail, color);
}

function createIndexTile({ index }) {
  if (index.range_count === 0) return createTile("Index", "unknown", "no range has a leader");
  return createTile("Index", formatCount(index.range_count, "range"), `${formatCount(index.cells.length, "cell")}, ${formatShort(index.writes_per_second)} writes/s`);
}

function createTrafficTiles(traffic) {
  const put = traffic.uploads;
  const errorRate = sumOperations(traffic, "errors_per_second");
  return [
    createTile("Requests", `${formatRate(sumOperations(traffic, "requests_per_second"))}/s`, `${formatRate(errorRate)} server errors/s`, errorRate > 0 ? "warning" : ""),
    createTile("Ingest", `${formatBytes(traffic.received_bytes_per_second)}/s`, `${formatBytes(traffic.sent_bytes_per_second)}/s sent`),
    createTile("PUT latency, p99", formatLatency(put?.p99_seconds), put ? `median ${formatLatency(put.p50_seconds)}` : "no PUTs"),
  ];
}

/** Either argument is undefined until its first response. */
export function renderSummary(status, traffic) {
  if (!status) return;
  findElement("summary").replaceChildren(
    createMarginTile(status),
    ...(traffic ? createTrafficTiles(traffic) : []),
    createIndexTile(status),
    createQuorumTile(status),
  );
}

function createHistogram({ redundancy }) {
  const counts = new Map(redundancy.histogram.map((bar) => [bar.margin, bar]));
  const lowest = Math.min(0, ...counts.keys());
  const highest = Math.max(0, ...counts.keys(), ...listFullMargins(redundancy));
  const maxCount = Math.max(1, ...redundancy.histogram.map((bar) => bar.extent_count));
  return Array.from({ length: highest - lowest + 1 }, (_, index) => {
    const margin = lowest + index;
    const { extent_count: count = 0, data_bytes: byteCount = 0 } = counts.get(margin) ?? {};
    const bar = setStyle(createElement("div", count ? chooseMarginColor(margin, redundancy) : ""), "height", `${(HISTOGRAM_HEIGHT_PERCENT * count) / maxCount}%`);
    const column = createElement("div", "column", count ? formatShort(count) : "", bar, createMuted(String(margin)));
    column.title = `Margin ${margin}: ${formatCount(count, "extent")}, ${formatBytes(byteCount)}`;
    return column;
  });
}

const createProgressRow = (name, state, bar, detail) =>
  createElement("div", "", createElement("div", "title", createElement("span", "", name), state), bar, createMuted(detail));

/** The largest backlog that the page has seen since each backlog was last empty. */
const peakBacklogs = { Repair: 0, Moves: 0 };

function createBacklogRow(name, progress) {
  const { backlog_bytes: backlog, bytes_per_second: rate, eta_seconds: eta } = progress;
  const peak = (peakBacklogs[name] = backlog && Math.max(peakBacklogs[name], backlog));
  if (backlog === 0) return createProgressRow(name, "no backlog", createBar([["ok", 1]], 1), `${formatBytes(progress.completed_bytes)} completed in total`);
  const detail = `${formatCount(progress.backlog_extents, "extent")} · ${formatBytes(rate)}/s · ${eta ? `about ${formatSeconds(Math.ceil(eta))} left` : "no progress yet"}`;
  return createProgressRow(name, `${formatBytes(backlog)} left`, createBar([["warning", peak - backlog]], peak), detail);
}

const repackBacklogs = new SampleHistory("repack-backlogs");

/** Compares the backlog with the oldest one that this tab has kept. */
function describeRepackTrend(byteCount) {
  const [oldest] = repackBacklogs.samples;
  const elapsedSeconds = Math.round((repackBacklogs.end - oldest.time) / 1000);
  const change = byteCount - oldest.value;
  return change !== 0 && `${change > 0 ? "up" : "down"} ${formatBytes(Math.abs(change))} in ${formatSeconds(elapsedSeconds)}`;
}

function createRepackingRow({ capacity, redundancy }) {
  const { repack_backlog_bytes: byteCount, repack_backlog_extents: extentCount } = capacity;
  repackBacklogs.add(byteCount);
  if (extentCount === 0) return createProgressRow("Repacking", "no backlog", "", "");
  const reencoding = redundancy.two_site_extents ? `, of which ${formatInteger(redundancy.two_site_extents)} lack a site and await re-encoding` : "";
  const details = [
    formatCount(extentCount, "extent") + reencoding,
    capacity.repack_overdue ? "behind: rewrites have missed their deadline" : "none is overdue",
    describeRepackTrend(byteCount),
  ];
  return createProgressRow("Repacking", `${formatBytes(byteCount)} left`, "", details.filter(Boolean).join(" · "));
}

function createErasureRow({ erasure }) {
  if (!erasure) return "";
  const { remaining_count: remainingCount, removed_count: removedCount } = erasure;
  const pendingState = erasure.requested ? "in progress" : "being checked";
  const details = [
    `objects deleted before ${formatDateTime(new Date(erasure.deleted_before))}`,
    remainingCount > 0 && `${formatCount(remainingCount, "location")} left`,
    removedCount > 0 && `${formatCount(removedCount, "former drive")} to wipe`,
  ];
  return createProgressRow("Erasure", erasure.overdue ? "overdue" : remainingCount > 0 ? pendingState : "complete", "", details.filter(Boolean).join(" · "));
}

function createProgress(status) {
  const { repair, moves, scrub, recovery } = status;
  const ageBar = createBar([[scrub.oldest_seconds > scrub.period_seconds ? "warning" : "blue", scrub.oldest_seconds]], scrub.period_seconds);
  const detail = `oldest unverified extent: ${formatSeconds(Math.ceil(scrub.oldest_seconds))} of ${formatSeconds(scrub.period_seconds)}`;
  return [
    createBacklogRow("Repair", repair),
    createBacklogRow("Moves", moves),
    createProgressRow("Scrub", `${formatBytes(scrub.bytes_per_second)}/s`, ageBar, detail),
    createRepackingRow(status),
    createErasureRow(status),
    createProgressRow("Recovery point", `${formatInteger(recovery.point_age_seconds)} s old`, "", ""),
  ];
}

export function renderHealth(health) {
  Object.assign(findElement("health"), { className: `badge ${health}`, textContent: health });
  document.title = `tristore: ${health}`;
}

export function renderStatus(status) {
  const sumSites = (field) => status.sites.reduce((sum, site) => sum + site[field], 0);
  findElement("topology").textContent = [formatCount(sumSites("node_count"), "node"), formatCount(sumSites("drive_count"), "drive"), ...status.redundancy.codes].join(" · ");
  findElement("updated").textContent = `Updated ${formatTime(Date.now())}`;
  renderFindings(status.findings);
  for (const [id, createChildren] of Object.entries({ histogram: createHistogram, progress: createProgress })) {
    findElement(id).replaceChildren(...(status.control.reachable ? createChildren(status) : [createMuted(UNKNOWN_TEXT)]));
  }
}
