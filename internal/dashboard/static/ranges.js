// The hot prefixes and the latest splits of the index ranges.

import { createElement, createPathText, createTable, findElement, renderIfChanged } from "./dom.js";
import { formatBoundary, formatDateTime, formatInteger } from "./format.js";

const MAX_PREFIX_COUNT = 8;
const MAX_SPLIT_COUNT = 50;

function listPrefixRows(ranges) {
  const partsByPrefix = Map.groupBy(ranges.flatMap((range) => range.hot_prefixes ?? []), ({ prefix }) => formatBoundary(prefix));
  const sumField = (parts, field) => parts.reduce((sum, part) => sum + part[field], 0);
  return [...partsByPrefix]
    .map(([label, parts]) => ({ label, writes: sumField(parts, "writes_per_second"), reads: sumField(parts, "reads_per_second") }))
    .sort((a, b) => b.writes + b.reads - a.writes - a.reads)
    .slice(0, MAX_PREFIX_COUNT)
    .map(({ label, writes, reads }) => [label, formatInteger(writes), formatInteger(reads)]);
}

/** Every descendant of a range reports its split. The first of them has the parent's first key. */
function listSplitRows(ranges) {
  const reports = ranges.flatMap((range) => (range.splits ?? []).map((split) => ({ ...split, start: range.start })));
  return [...Map.groupBy(reports, (split) => `${split.parent}/${split.parent_generation}`).values()]
    .map(([split]) => split)
    .sort((a, b) => new Date(b.time) - new Date(a.time))
    .slice(0, MAX_SPLIT_COUNT)
    .map((split) => [formatBoundary(split.start), formatDateTime(new Date(split.time)), split.reason, formatInteger(split.range_count)]);
}

function renderKeyTable(id, header, rows, emptyText) {
  const createRow = ([key, ...cells]) => [createPathText(key), ...cells];
  renderIfChanged(findElement(id), rows, () => [rows.length ? createTable(header, rows.map(createRow)) : createElement("p", "muted", emptyText)]);
}

export function renderRangeLists(ranges) {
  renderKeyTable("hot-prefixes", ["Prefix", "Writes/s", "Reads/s"], listPrefixRows(ranges), "No requests.");
  renderKeyTable("splits", ["Parent range from", "Time", "Reason", "Into"], listSplitRows(ranges), "No range has split.");
}
