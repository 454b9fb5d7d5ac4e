// A line chart over the samples that this page has collected.

import { createElement, createSVGElement, updateChildren } from "./dom.js";
import { formatTime } from "./format.js";

const HEIGHT = 180;
const MARGIN = { top: 8, right: 6, bottom: 22, left: 52 };
const GRID_INTERVALS = 4;
const MIN_SPAN_MILLISECONDS = 30_000;

// Returns the lowest multiple of a round step that is at least value.
function findAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(value / GRID_INTERVALS));
  return [1, 1.5, 2, 2.5, 3, 4, 5, 7.5, 10].map((factor) => factor * magnitude * GRID_INTERVALS).find((maximum) => maximum >= value);
}

// An unknown value leaves a gap in the line; it is never drawn as zero.
function buildPath(samples, getValue, getX, getY) {
  let isInGap = true;
  return samples.map(({ time, status }) => {
    const value = getValue(status) ?? null;
    const point = value === null ? "" : `${getX(time).toFixed(1)},${getY(value).toFixed(1)}`;
    const command = point && (isInGap ? `M${point}h0` : `L${point}`);
    isInGap = value === null;
    return command;
  }).join("");
}

// chart is { series: [{ label, className, getValue(status) }], format(value), minimumRange }.
export function renderChart(container, samples, chart) {
  const right = container.clientWidth - MARGIN.right;
  const bottom = HEIGHT - MARGIN.bottom;
  const latest = samples.at(-1);
  const startTime = Math.min(samples[0].time, latest.time - MIN_SPAN_MILLISECONDS);
  const values = chart.series.flatMap(({ getValue }) => samples.map(({ status }) => getValue(status) ?? 0));
  const maximum = findAxisMaximum(Math.max(chart.minimumRange, ...values));
  const getX = (time) => MARGIN.left + ((right - MARGIN.left) * (time - startTime)) / (latest.time - startTime);
  const getY = (value) => bottom - ((bottom - MARGIN.top) * value) / maximum;

  const svg = createSVGElement("svg", { class: "chart", "aria-hidden": true });
  for (let index = 0; index <= GRID_INTERVALS; index++) {
    const value = (maximum * index) / GRID_INTERVALS;
    const y = getY(value);
    svg.append(
      createSVGElement("line", { x1: MARGIN.left, x2: right, y1: y, y2: y }),
      createSVGElement("text", { x: MARGIN.left - 8, y: y + 4, "text-anchor": "end" }, chart.format(value)),
    );
  }
  for (const [time, anchor] of [[startTime, "start"], [latest.time, "end"]]) {
    svg.append(createSVGElement("text", { x: getX(time), y: HEIGHT - 5, "text-anchor": anchor }, formatTime(time)));
  }
  samples.forEach(({ time, status }, index) => {
    if (index === 0 || status.epoch === samples[index - 1].status.epoch) return;
    const x = getX(time);
    svg.append(
      createSVGElement("line", { class: "epoch-change", x1: x, x2: x, y1: MARGIN.top, y2: bottom }),
      createSVGElement("text", { x: x - 4, y: MARGIN.top + 13, "text-anchor": "end" }, `epoch ${status.epoch}`),
    );
  });

  const legend = createElement("div", { class: "legend" });
  for (const { label, className, getValue } of chart.series) {
    svg.append(createSVGElement("path", { class: className, d: buildPath(samples, getValue, getX, getY) }));
    legend.append(createElement("span", { class: className }, `${label} `, createElement("strong", {}, chart.format(getValue(latest.status)))));
  }
  updateChildren(container, [svg, legend]);
}
