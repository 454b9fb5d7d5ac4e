// A line chart over time.

import { createElement, createSVGElement, updateChildren } from "./dom.js";
import { formatCount, formatTime } from "./format.js";

const HEIGHT = 180;
const MARGIN = { top: 8, right: 6, bottom: 22, left: 52 };
const GRID_INTERVALS = 4;
const POINT_SECONDS = 2;
const MARKER_ROW_COUNT = 4;

// A scale is { ticks, getFraction(value) }. Each of these returns a function from the highest value to a scale.

export const createLinearScale = (minimumRange) => (highest) => {
  const range = Math.max(minimumRange, highest);
  const magnitude = 10 ** Math.floor(Math.log10(range / GRID_INTERVALS));
  const step = [1, 1.5, 2, 2.5, 3, 4, 5, 7.5, 10].map((factor) => factor * magnitude).find((candidate) => candidate * GRID_INTERVALS >= range);
  return { ticks: Array.from({ length: GRID_INTERVALS + 1 }, (_, index) => index * step), getFraction: (value) => value / (step * GRID_INTERVALS) };
};

export const createLogarithmicScale = (lowest) => (highest) => {
  const decadeCount = Math.max(2, Math.ceil(Math.log10(highest / lowest)));
  return {
    ticks: Array.from({ length: decadeCount + 1 }, (_, index) => lowest * 10 ** index),
    getFraction: (value) => Math.max(0, Math.log10(value / lowest)) / decadeCount,
  };
};

// An unknown value or a missing point leaves a gap in the line; it is never drawn as zero.
function buildPath(points, getValue, getX, getY) {
  let previousTime = -Infinity;
  return points.map(({ time, clusters }) => {
    const value = getValue(clusters) ?? null;
    if (value === null) return "";
    const position = `${getX(time).toFixed(1)},${getY(value).toFixed(1)}`;
    const followsGap = time - previousTime > 1000 * POINT_SECONDS;
    previousTime = time;
    return followsGap ? `M${position}h0` : `L${position}`;
  }).join("");
}

// chart is { series: [{ label, className, getValue(clusters) }], format(value), createScale(highest), showsTotals }.
export function renderChart(container, { startTime, endTime, points, markers, isComplete }, chart) {
  const right = container.clientWidth - MARGIN.right;
  const bottom = HEIGHT - MARGIN.bottom;
  const listValues = (getValue) => points.map(({ clusters }) => getValue(clusters) ?? 0);
  const scale = chart.createScale(Math.max(0, ...chart.series.flatMap(({ getValue }) => listValues(getValue))));
  const getX = (time) => MARGIN.left + ((right - MARGIN.left) * (time - startTime)) / (endTime - startTime);
  const getY = (value) => bottom - (bottom - MARGIN.top) * scale.getFraction(value);

  const svg = createSVGElement("svg", { class: "chart", "aria-hidden": true });
  for (const value of scale.ticks) {
    const y = getY(value);
    svg.append(
      createSVGElement("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }),
      createSVGElement("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, chart.format(value)),
    );
  }
  for (const [time, anchor] of [[startTime, "start"], [endTime, "end"]]) {
    svg.append(createSVGElement("text", { x: getX(time), y: HEIGHT - 5, "text-anchor": anchor }, formatTime(time)));
  }
  markers.forEach(({ time, label }, index) => {
    const x = getX(time);
    const isInLeftHalf = x < (MARGIN.left + right) / 2;
    svg.append(
      createSVGElement("line", { class: "epoch-change", x1: x, x2: x, y1: MARGIN.top, y2: bottom }),
      createSVGElement("text", { x: x + (isInLeftHalf ? 4 : -4), y: MARGIN.top + 13 * (1 + (index % MARKER_ROW_COUNT)), "text-anchor": isInLeftHalf ? "start" : "end" }, label),
    );
  });

  const legend = createElement("div", { class: "legend" });
  for (const { label, className, getValue } of chart.series) {
    svg.append(createSVGElement("path", { class: className, d: buildPath(points, getValue, getX, getY) }));
    const figure = chart.showsTotals
      ? `${isComplete ? "" : "at least "}${formatCount(POINT_SECONDS * listValues(getValue).reduce((sum, rate) => sum + rate, 0))} in all`
      : chart.format(getValue(points.at(-1)?.clusters ?? {}));
    legend.append(createElement("span", { class: className }, `${label} `, createElement("strong", {}, figure)));
  }
  updateChildren(container, [svg, legend]);
}
