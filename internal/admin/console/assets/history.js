// The charts. Their points come from the nodes, so they include the time before the page was opened.

import { fetchJSON } from "./api.js";
import { createLinearScale, createLogarithmicScale, renderChart } from "./chart.js";
import { formatCompact, formatSeconds } from "./format.js";
import { CLUSTERS, formatDirection } from "./panels.js";

const POLL_INTERVAL_MILLISECONDS = 2000;
const REQUEST_TIMEOUT_MILLISECONDS = 20_000;
const HISTORY_SECONDS = 3600;
const MIN_SPAN_SECONDS = 30;
const OVERLAP_SECONDS = 10;

// Oldest first. Each is { time, clusters }.
let points = [];

const listTraffic = (clusters) => Object.values(clusters).map(({ traffic }) => traffic);
const isComplete = (clusters) => CLUSTERS.every((site) => clusters[site]?.missing_nodes === 0);
// A sum that lacks some nodes is a lower bound, so zero stands for an unknown rate.
const sumTraffic = (getRate) => (clusters) => listTraffic(clusters).reduce((sum, traffic) => sum + getRate(traffic), 0) || (isComplete(clusters) ? 0 : null);
const hasMoreSamples = (clusters, other, site) => (clusters[site]?.missing_nodes ?? Infinity) < (other[site]?.missing_nodes ?? Infinity);
const findHighest = (getLatency) => (clusters) => listTraffic(clusters).map(getLatency).reduce((highest, latency) => (latency > highest ? latency : highest), null);

const CHARTS = {
  "backlog-chart": {
    format: formatCompact,
    createScale: createLinearScale(20),
    series: CLUSTERS.map((site) => ({ label: formatDirection(site), className: `site-${site}`, getValue: (clusters) => clusters[site]?.backlog_objects })),
  },
  "request-chart": {
    format: formatCompact,
    createScale: createLinearScale(20),
    series: [
      { label: "writes", className: "write", getValue: sumTraffic((traffic) => traffic.writes.per_second) },
      { label: "reads", className: "read", getValue: sumTraffic((traffic) => traffic.reads.per_second) },
    ],
  },
  "latency-chart": {
    format: formatSeconds,
    createScale: createLogarithmicScale(0.001),
    series: [
      { label: "write p99", className: "write", getValue: findHighest((traffic) => traffic.writes.p99_seconds) },
      { label: "read p99", className: "read", getValue: findHighest((traffic) => traffic.reads.p99_seconds) },
    ],
  },
  "error-chart": {
    format: formatCompact,
    createScale: createLinearScale(4),
    showsTotals: true,
    series: [
      { label: "possibly stale", className: "read", getValue: sumTraffic((traffic) => traffic.stale_reads_per_second) },
      { label: "of these, 404", className: "warning", getValue: sumTraffic((traffic) => traffic.stale_misses_per_second) },
      { label: "5xx", className: "bad", getValue: sumTraffic((traffic) => traffic.failures_per_second) },
    ],
  },
};

export function renderCharts({ epochs, taken_at: takenAt }) {
  const endTime = Date.parse(takenAt);
  const firstTime = points.find(({ clusters }) => Object.keys(clusters).length > 0)?.time ?? endTime;
  const startTime = Math.max(endTime - 1000 * Number(document.getElementById("span").value), Math.min(firstTime, endTime - 1000 * MIN_SPAN_SECONDS));
  const markers = epochs.flatMap(({ epoch, activated_at: activatedAt, drained_at: drainedAt }) =>
    [{ time: Date.parse(activatedAt), label: `epoch ${epoch}` }, { time: Date.parse(drainedAt), label: `${epoch} drained` }]);
  const isShown = ({ time }) => startTime <= time && time <= endTime;
  const view = { startTime, endTime, points: points.filter(isShown), markers: markers.filter(isShown) };
  view.isComplete = view.points.every(({ clusters }) => isComplete(clusters));
  for (const [id, chart] of Object.entries(CHARTS)) renderChart(document.getElementById(id), view, chart);
}

let fetchedAt = -Infinity;

// A node that answers again may have the samples of its absence. The result is the duration of that absence, or zero.
function measureEndedGap(previousLatest) {
  const latest = points.at(-1);
  const hasFewerSamples = ({ clusters }) => CLUSTERS.some((site) => hasMoreSamples(latest.clusters, clusters, site));
  if (!previousLatest || !hasFewerSamples(previousLatest)) return 0;
  return latest.time - (points.findLast((point) => point.time < previousLatest.time && !hasFewerSamples(point)) ?? points[0]).time;
}

export async function pollHistory() {
  const startedAt = Date.now();
  const seconds = Math.min(HISTORY_SECONDS, Math.ceil((startedAt - fetchedAt) / 1000) + OVERLAP_SECONDS);
  // If the node does not answer, the summary says so, and the next request covers the gap.
  const received = await fetchJSON(`history?seconds=${seconds}`, REQUEST_TIMEOUT_MILLISECONDS).catch(() => null);
  if (received) {
    const known = new Map(points.map(({ time, clusters }) => [time, clusters]));
    for (const { time, clusters } of received) {
      const merged = { ...known.get(Date.parse(time)) };
      for (const site of CLUSTERS.filter((candidate) => hasMoreSamples(clusters, merged, candidate))) merged[site] = clusters[site];
      known.set(Date.parse(time), merged);
    }
    const previousLatest = points.at(-1);
    const oldestTime = Date.parse(received.at(-1).time) - 1000 * HISTORY_SECONDS;
    points = [...known].map(([time, clusters]) => ({ time, clusters })).filter(({ time }) => time > oldestTime).sort((x, y) => x.time - y.time);
    fetchedAt = startedAt - measureEndedGap(previousLatest);
  }
  setTimeout(pollHistory, POLL_INTERVAL_MILLISECONDS);
}
