// The health findings.

import { createElement, createPathText, findElement, renderIfChanged } from "./dom.js";
import { formatInteger } from "./format.js";

const VISIBLE_COMPONENT_COUNT = 3;

/** The IDs of the findings whose further components are shown. */
const expandedIDs = new Set();

const createList = (texts) => createElement("ul", "", ...texts.map((text) => createElement("li", "", createPathText(text))));

function createFurtherComponents({ id, affected, affected_count: count }) {
  if (count <= VISIBLE_COMPONENT_COUNT) return "";
  const omitted = count > affected.length ? [`and ${formatInteger(count - affected.length)} more`] : [];
  const label = createElement("summary", "", `${formatInteger(count - VISIBLE_COMPONENT_COUNT)} more`);
  const details = createElement("details", "", label, createList([...affected.slice(VISIBLE_COMPONENT_COUNT), ...omitted]));
  details.open = expandedIDs.has(id);
  details.addEventListener("toggle", () => (details.open ? expandedIDs.add(id) : expandedIDs.delete(id)));
  return details;
}

function createFinding(finding) {
  return [
    createElement("span", `badge ${finding.severity}`, finding.id),
    createElement(
      "div",
      "",
      createElement("p", "", `${finding.summary[0].toUpperCase()}${finding.summary.slice(1)}:`),
      createList(finding.affected.slice(0, VISIBLE_COMPONENT_COUNT)),
      createFurtherComponents(finding),
      createElement("span", "muted", `Remedy: ${finding.remedy}`),
    ),
  ];
}

export function renderFindings(findings) {
  findElement("findings-card").hidden = findings.length === 0;
  renderIfChanged(findElement("findings"), findings, () => findings.flatMap(createFinding));
}
