// Request rates and latencies over time.

import { createElement, createLegendEntry, createTable, findElement } from "./dom.js";
import { formatRate, formatSeconds, formatShort } from "./format.js";
import { MAX_GAP_MS, SampleHistory } from "./history.js";

const history = new SampleHistory("traffic");

export const sumOperations = (traffic, field) => traffic.operations.reduce((sum, operation) => sum + operation[field], 0);
const findDownloads = (traffic) => traffic.operations.find(({ name }) => name === "GetObject");
/** An operation whose requests were all refused has no latency. */
export const formatLatency = (seconds) => (seconds ? formatSeconds(seconds) : "–");

// getValue returns undefined for a sample without a value.
const RATE_SERIES = [
  { label: "All", color: "gray", getValue: (traffic) => sumOperations(traffic, "requests_per_second") },
  { label: "PUT", color: "blue", getValue: (traffic) => traffic.uploads?.requests_per_second ?? 0 },
  { label: "GET", color: "teal", getValue: (traffic) => findDownloads(traffic)?.requests_per_second ?? 0 },
  { label: "5xx", color: "critical", getValue: (traffic) => sumOperations(traffic, "errors_per_second") },
];
const LATENCY_SERIES = [
  { label: "PUT", color: "blue", getValue: (traffic) => traffic.uploads?.p99_seconds || undefined },
  { label: "GET", color: "teal", getValue: (traffic) => findDownloads(traffic)?.p99_seconds || undefined },
];

function createSVGElement(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

function roundAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value));
  return magnitude * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * magnitude >= value * 0.999);
}

function createLine({ color, getValue }, maximum) {
  let commands = "";
  let previousTime = -Infinity;
  for (const { time, value: traffic } of history.samples) {
    const value = getValue(traffic);
    if (value === undefined) continue;
    // "h0" makes an isolated point visible.
    commands += `${time - previousTime > MAX_GAP_MS ? "M" : "L"}${100 * history.computePosition(time)} ${100 - (100 * value) / maximum}h0`;
    previousTime = time;
  }
  return createSVGElement("path", { class: color, d: commands });
}

function renderChart(name, series, minimumScale, formatValue) {
  const values = series.flatMap(({ getValue }) => history.samples.map(({ value }) => getValue(value) ?? 0));
  const maximum = roundAxisMaximum(Math.max(minimumScale, ...values));
  findElement(`${name}-legend`).replaceChildren(...series.map(({ color, label }) => createLegendEntry(color, label)));
  findElement(`${name}-chart`).replaceChildren(
    createElement("div", "value-axis", ...[maximum, maximum / 2, 0].map((value) => createElement("span", "", formatValue(value)))),
    createSVGElement(
      "svg",
      { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": `${name} over time` },
      createSVGElement("path", { class: "grid", d: "M0 0H100M0 50H100M0 100H100" }),
      ...series.map((line) => createLine(line, maximum)),
    ),
    createElement("div", "time-axis", ...history.createAxisLabels()),
  );
}

export function renderTraffic(traffic) {
  history.add(traffic);
  renderChart("rate", RATE_SERIES, 10, formatShort);
  renderChart("latency", LATENCY_SERIES, 0.01, formatSeconds);
  const rows = traffic.operations
    .toSorted((a, b) => b.requests_per_second - a.requests_per_second)
    .map((operation) => [
      operation.name,
      formatRate(operation.requests_per_second),
      formatRate(operation.errors_per_second),
      formatLatency(operation.p50_seconds),
      formatLatency(operation.p99_seconds),
    ]);
  findElement("operations").replaceChildren(
    rows.length ? createTable(["Operation", "Per s", "5xx", "p50", "p99"], rows) : createElement("p", "muted", "No requests."),
  );
}
