// Formatting of values and construction of elements. A null value is unknown.

const countFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const preciseFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

const withUnknown = (format) => (value) => (value === null || value === undefined ? "–" : format(value));

export const formatCount = withUnknown(countFormat.format);
export const formatCompact = withUnknown(compactFormat.format);
export const formatTime = (instant) => new Date(instant).toLocaleTimeString("en-GB");
export const formatDateTime = (instant) => new Date(instant).toLocaleString("sv"); // ISO 8601 order.

export const formatBytes = withUnknown((bytes) => {
  const units = ["B", "kB", "MB", "GB", "TB", "PB"];
  const exponent = Math.min(units.length - 1, Math.floor(Math.log10(Math.max(bytes, 1)) / 3));
  return `${preciseFormat.format(bytes / 1000 ** exponent)} ${units[exponent]}`;
});

export const formatSeconds = withUnknown((seconds) => {
  const units = [["d", 86400], ["h", 3600], ["min", 60], ["s", 1]];
  const [unit, size] = units.find(([, size]) => seconds >= size) ?? ["ms", 0.001];
  return seconds === 0 ? "0" : `${preciseFormat.format(seconds / size)} ${unit}`;
});

// Children that are strings become text nodes, so no value is parsed as markup.
function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export const createElement = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);

export const createSVGElement = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);
