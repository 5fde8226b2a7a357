// The load of the index ranges over time. The rows are the current ranges in key order. An older
// sample paints all the rows that its range covered, so a split shows as one band that divides.

import { createElement, createPathText, findElement, renderIfChanged, setStyle } from "./dom.js";
import { formatBoundary, formatInteger, formatTime } from "./format.js";
import { MAX_GAP_MS, SampleHistory } from "./history.js";

const MAX_LABELS = 12;
const LABEL_HEAD_LENGTH = 7;
const LABEL_TAIL_LENGTH = 15;
const CANVAS_WIDTH = 900;
/** The displayed height: scaling down would drop pixel rows, and with them a single hot range. */
const CANVAS_HEIGHT = 200;
const FIRST_SAMPLE_MS = 2000;
const COLORS = ["#4c7df0", "#9a5cf0", "#e8488a", "#ff8a3d", "#ffd84d"];

const canvas = findElement("heat-canvas");
const metricSelect = findElement("heat-metric");
/** The first keys of the current ranges, as interned boundaries. */
let rows = [];
/** Boundaries by label, so that the samples share them. */
const boundaries = new Map();

let selectedRow = -1;

function internBoundary(label) {
  if (!boundaries.has(label)) boundaries.set(label, { label });
  return boundaries.get(label);
}

const history = new SampleHistory("ranges", {
  encode: ({ starts, writes, reads }) => [starts.map(({ label }) => label), Array.from(writes, Math.round), Array.from(reads, Math.round)],
  decode: ([labels, writes, reads]) => ({ starts: labels.map(internBoundary), writes, reads }),
});

/** Returns the CSS color of a share of the maximum. Low loads fade into the background. */
function chooseColor(share) {
  const position = share * (COLORS.length - 1);
  const index = Math.min(Math.floor(position), COLORS.length - 2);
  const [lower, upper] = [COLORS[index], COLORS[index + 1]].map((color) => color.match(/\w\w/g).map((digits) => parseInt(digits, 16)));
  const channels = lower.map((value, channel) => Math.round(value + (upper[channel] - value) * (position - index)));
  return `rgb(${channels.join(" ")} / ${Math.min(1, 0.1 + 3 * share)})`;
}

const PALETTE = Array.from({ length: 64 }, (_, index) => chooseColor(index / 63));

/** Returns the load of each pixel row. Ranges that share a pixel row show their highest load. */
function computeColumn(sample, metric) {
  const column = new Float32Array(CANVAS_HEIGHT);
  let startRow = 0;
  sample.starts.forEach((start, index) => {
    startRow = start.row ?? startRow;
    const endRow = index + 1 < sample.starts.length ? (sample.starts[index + 1].row ?? startRow) : rows.length;
    const top = Math.floor((startRow * CANVAS_HEIGHT) / rows.length);
    const bottom = Math.max(top + 1, Math.floor((endRow * CANVAS_HEIGHT) / rows.length));
    for (let y = top; y < bottom; y++) column[y] = Math.max(column[y], sample[metric][index]);
  });
  return column;
}

/** Returns the start of the interval that the sample at index describes. */
function findSampleStart(index) {
  const { time } = history.samples[index];
  const previousTime = history.samples[index - 1]?.time ?? -Infinity;
  return time - previousTime > MAX_GAP_MS ? time - FIRST_SAMPLE_MS : previousTime;
}

function drawHeatMap() {
  const columns = history.samples.map(({ value }) => computeColumn(value, metricSelect.value));
  const maximum = Math.max(1, ...columns.map((column) => Math.max(...column)));
  const context = canvas.getContext("2d");
  context.clearRect(0, 0, CANVAS_WIDTH, CANVAS_HEIGHT);
  columns.forEach((column, index) => {
    const [left, right] = [findSampleStart(index), history.samples[index].time].map((time) => Math.round(history.computePosition(time) * CANVAS_WIDTH));
    for (let top = 0, bottom = 1; top < CANVAS_HEIGHT; bottom++) {
      if (column[bottom] === column[top]) continue;
      context.fillStyle = PALETTE[Math.round((column[top] / maximum) * (PALETTE.length - 1))];
      context.fillRect(left, top, right - left, bottom - top);
      top = bottom;
    }
  });
  findElement("heat-maximum").textContent = `${formatInteger(maximum)}/s`;
}

function describeRow(sample, row) {
  const index = sample?.value.starts.findLastIndex((start) => start.row <= row) ?? -1;
  if (index < 0) return;
  selectedRow = row;
  const { starts, writes, reads } = sample.value;
  findElement("heat-details").replaceChildren(
    `${formatTime(sample.time)} · ${formatInteger(writes[index])} writes/s · ${formatInteger(reads[index])} reads/s · `,
    createPathText(starts[index].label),
    " to ",
    createPathText(starts[index + 1]?.label ?? "(end)"),
  );
}

function describePoint({ offsetX, offsetY }) {
  const time = history.start + ((history.end - history.start) * offsetX) / canvas.clientWidth;
  const sample = history.samples.find((candidate, index) => findSampleStart(index) <= time && time <= candidate.time);
  describeRow(sample ?? history.samples.at(-1), Math.floor((offsetY / canvas.clientHeight) * rows.length));
}

function moveSelection(event) {
  const step = { ArrowUp: -1, ArrowDown: 1 }[event.key];
  if (!step) return;
  event.preventDefault();
  describeRow(history.samples.at(-1), Math.max(0, Math.min(rows.length - 1, selectedRow + step)));
}

function measureSharedLength(characters, otherLabel = "") {
  const others = [...otherLabel];
  const index = characters.findIndex((character, position) => character !== others[position]);
  return index < 0 ? characters.length : index;
}

/** Keeps the start of label, and the part at which it differs from its neighbors. */
function abbreviateLabel(label, neighbors) {
  const characters = [...label];
  const sharedLength = Math.max(...neighbors.map((neighbor) => measureSharedLength(characters, neighbor?.label)));
  const end = Math.min(characters.length, Math.max(LABEL_HEAD_LENGTH + LABEL_TAIL_LENGTH, sharedLength + 4));
  const kept = characters.slice(0, end);
  const omittedCount = end - LABEL_HEAD_LENGTH - LABEL_TAIL_LENGTH;
  if (omittedCount > 0) kept.splice(LABEL_HEAD_LENGTH, omittedCount, "…");
  return kept.join("") + (end < characters.length ? "…" : "");
}

function createLabels() {
  const step = Math.ceil(rows.length / MAX_LABELS);
  return rows
    .filter(({ row }) => row % step === 0 && (row === 0 || rows.length - row >= rows.length / MAX_LABELS / 1.5))
    .map(({ row, label }, index, labeled) => {
      const text = createPathText(abbreviateLabel(label, [labeled[index - 1], labeled[index + 1]]));
      return setStyle(text, "top", `${(100 * row) / rows.length}%`);
    });
}

export function renderHeatMap(ranges) {
  // A range is absent from an answer while none of its replicas is reachable.
  for (const boundary of rows) boundary.row = undefined;
  rows = ranges.map(({ start }, row) => Object.assign(internBoundary(formatBoundary(start)), { row }));
  history.add({
    starts: rows,
    writes: Float32Array.from(ranges, (range) => range.offered_writes_per_second),
    reads: Float32Array.from(ranges, (range) => range.reads_per_second),
  });
  drawHeatMap();
  renderIfChanged(findElement("heat-labels"), rows, createLabels);
  findElement("heat-axis").replaceChildren(...history.createAxisLabels());
}

Object.assign(canvas, { width: CANVAS_WIDTH, height: CANVAS_HEIGHT });
canvas.addEventListener("pointermove", describePoint);
canvas.addEventListener("pointerdown", describePoint);
canvas.addEventListener("keydown", moveSelection);
metricSelect.addEventListener("change", drawHeatMap);
setStyle(findElement("heat-scale"), "background", `linear-gradient(to right, ${PALETTE.join(",")})`);
