// Formatting of values. A null value is unknown.

export const SEVERITY_CLASSES = { critical: "bad", warning: "warning", info: "neutral" };

const countFormat = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const compactFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const preciseFormat = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });

const withUnknown = (format) => (value) => (value === null || value === undefined ? "–" : format(value));

export const formatCount = withUnknown(countFormat.format);
export const formatCompact = withUnknown(compactFormat.format);
export const formatPercent = withUnknown((ratio) => `${Math.floor(100 * ratio)}%`);
export const formatDateTime = withUnknown((instant) => `${new Date(instant).toISOString().slice(0, 19).replace("T", " ")} UTC`);
export const formatTime = (instant) => formatDateTime(instant).slice("YYYY-MM-DD ".length);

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
