// The hot prefixes and the latest splits of the index ranges.

import { createElement, createPathText, createTable, findElement, renderIfChanged } from "./dom.js";
import { formatBoundary, formatDateTime, formatInteger, formatRate } from "./format.js";

const MAX_PREFIX_COUNT = 8;
const MAX_SPLIT_COUNT = 50;
/** A prefix with fewer requests per second is idle. */
const MIN_PREFIX_LOAD = 0.1;
const SYSTEM_BUCKET = ".system";

const sumField = (parts, field) => parts.reduce((sum, part) => sum + part[field], 0);

/** Returns the parts below the deepest directory that has more than half of their load, or all of them. */
function selectMajority(parts, depth = 0) {
  const children = Map.groupBy(parts.filter(({ segments }) => depth < segments.length - 1), ({ segments }) => segments[depth]);
  const heaviest = [...children.values()].find((child) => sumField(child, "load") > sumField(parts, "load") / 2);
  return heaviest ? selectMajority(heaviest, depth + 1) : parts;
}

function findSharedPrefix(parts) {
  const [first, ...others] = parts.map(({ label }) => [...label]);
  const length = first.findIndex((character, index) => others.some((other) => other[index] !== character));
  return first.slice(0, length < 0 ? first.length : length).join("");
}

/** Each range knows only its own part of a prefix, so the parts of one directory are added. */
function listPrefixRows(ranges) {
  const clientPrefixes = ranges.flatMap((range) => range.hot_prefixes ?? []).filter(({ prefix }) => prefix.bucket !== SYSTEM_BUCKET);
  const parts = clientPrefixes.map(({ prefix, writes_per_second: writes, reads_per_second: reads }) => {
    const label = formatBoundary(prefix);
    return { label, segments: label.split("/"), writes, reads, load: writes + reads };
  });
  const groups = [];
  for (let remaining of Map.groupBy(parts, ({ segments }) => segments[0]).values()) {
    for (let count = 0; remaining.length > 0 && count < MAX_PREFIX_COUNT; count++) {
      const selected = new Set(selectMajority(remaining));
      groups.push([...selected]);
      remaining = remaining.filter((part) => !selected.has(part));
    }
  }
  return groups
    .filter((group) => sumField(group, "load") >= MIN_PREFIX_LOAD)
    .sort((a, b) => sumField(b, "load") - sumField(a, "load"))
    .slice(0, MAX_PREFIX_COUNT)
    .map((group) => [findSharedPrefix(group), formatRate(sumField(group, "writes")), formatRate(sumField(group, "reads"))]);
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
  renderIfChanged(findElement(id), [rows, emptyText], () => [rows.length ? createTable(header, rows.map(createRow)) : createElement("p", "muted", emptyText)]);
}

export function renderRangeLists(ranges) {
  const isKnown = ranges.length > 0 && ranges.every((range) => range.state === "serving");
  const unknownText = "Unknown while a range has no leader.";
  renderKeyTable("hot-prefixes", ["Prefix", "Writes/s", "Reads/s"], listPrefixRows(ranges), isKnown ? "No prefix is busy." : unknownText);
  renderKeyTable("splits", ["Parent range from", "Time", "Reason", "Into"], listSplitRows(ranges), isKnown ? "No range has split." : unknownText);
}
