// Element builders. A string child always becomes a text node.

export const findElement = (id) => document.getElementById(id);

export function createElement(tag, className, ...children) {
  const element = document.createElement(tag);
  element.className = className;
  element.append(...children);
  return element;
}

export function setStyle(element, property, value) {
  element.style.setProperty(property, value);
  return element;
}

/** Creates a table whose first column is truncated, with the whole text as its tooltip. */
export function createTable(header, rows) {
  const createRow = (tag, cells) => {
    const row = createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
    row.firstChild.title = row.firstChild.textContent;
    return row;
  };
  return createElement("table", "", ...(header ? [createRow("th", header)] : []), ...rows.map((row) => createRow("td", row)));
}

export const createLegendEntry = (color, label) => createElement("span", "", createElement("span", `swatch ${color}`), label);

/** Creates a stacked bar from [color, value] pairs. */
export function createBar(segments, total) {
  const createSegment = ([color, value]) => setStyle(createElement("div", color), "width", `${total ? (100 * value) / total : 0}%`);
  return createElement("div", "bar", ...segments.map(createSegment));
}

const renderedStates = new WeakMap();

/** Replaces the children of element only if state changed, which keeps selections and tooltips. */
export function renderIfChanged(element, state, createChildren) {
  const text = JSON.stringify(state);
  if (renderedStates.get(element) !== text) {
    renderedStates.set(element, text);
    element.replaceChildren(...createChildren());
  }
}
