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

/** Isolates the text direction of each segment of a key or path, so that the segments keep their order. */
export function createPathText(text) {
  const segments = text.split(/(\/)/).map((segment) => (segment === "/" ? segment : createElement("bdi", "", segment)));
  return Object.assign(createElement("span", "", ...segments), { dir: "ltr" });
}

/** Creates a table whose first column wraps. */
export function createTable(header, rows) {
  const createRow = (tag, cells) => createElement("tr", "", ...cells.map((cell) => createElement(tag, "", cell)));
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
