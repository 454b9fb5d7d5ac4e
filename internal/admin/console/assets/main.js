// Polls the status and renders it. The charts cover the time since the page was opened.

import { renderChart } from "./chart.js";
import { formatCompact, formatSeconds, formatTime } from "./format.js";
import { CLUSTERS, formatDirection, renderBacklogs, renderCluster, renderEpochs, renderWitness, summarizeStatus } from "./panels.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const REQUEST_TIMEOUT_MILLISECONDS = 5000;
const MAX_SAMPLE_COUNT = 600;

const getPrimaryTraffic = (status) => status.clusters[status.primary].traffic;

function sumTraffic(status, getRate) {
  const known = CLUSTERS.map((site) => status.clusters[site].traffic).filter(Boolean);
  return known.length === 0 ? null : known.reduce((sum, traffic) => sum + getRate(traffic), 0);
}

const CHARTS = {
  "backlog-chart": {
    format: formatCompact,
    minimumRange: 20,
    series: CLUSTERS.map((site) => ({
      label: formatDirection(site), className: `site-${site}`, getValue: (status) => status.clusters[site].backlog_objects,
    })),
  },
  "latency-chart": {
    format: formatSeconds,
    minimumRange: 0.004,
    series: [
      { label: "write p99", className: "write", getValue: (status) => getPrimaryTraffic(status)?.writes.p99_seconds },
      { label: "read p99", className: "read", getValue: (status) => getPrimaryTraffic(status)?.reads.p99_seconds },
    ],
  },
  "request-chart": {
    format: formatCompact,
    minimumRange: 20,
    series: [
      { label: "writes", className: "write", getValue: (status) => sumTraffic(status, (traffic) => traffic.writes.per_second) },
      { label: "reads", className: "read", getValue: (status) => sumTraffic(status, (traffic) => traffic.reads.per_second) },
      { label: "5xx", className: "bad", getValue: (status) => sumTraffic(status, (traffic) => traffic.failures_per_second) },
    ],
  },
};

const samples = [];
const peakBacklogs = new Map();
const replaceContent = (id, children) => document.getElementById(id).replaceChildren(...children);

function showSummary(className, text, isStale) {
  Object.assign(document.getElementById("summary"), { className: `badge ${className}`, textContent: text });
  document.querySelector("main").classList.toggle("stale", isStale);
}

function renderStatus(status) {
  samples.push({ time: Date.now(), status: { ...status, nodes: [], epochs: [] } });
  if (samples.length > MAX_SAMPLE_COUNT) samples.shift();
  for (const site of CLUSTERS) {
    for (const { epoch, backlog_objects: objectCount } of status.clusters[site].backlog_by_epoch) {
      peakBacklogs.set(epoch, Math.max(peakBacklogs.get(epoch) ?? 0, objectCount));
    }
    replaceContent(`cluster-${site}`, renderCluster(status, site));
  }
  replaceContent("witness", renderWitness(status));
  replaceContent("backlogs", renderBacklogs(status, peakBacklogs));
  replaceContent("epochs", renderEpochs(status));
  replaceContent("updated", [`Updated ${formatTime(Date.now())}`]);
  for (const [id, chart] of Object.entries(CHARTS)) renderChart(document.getElementById(id), samples, chart);
  showSummary(...summarizeStatus(status), false);
}

async function pollStatus() {
  try {
    // fetch refuses a URL with credentials, which a relative one would inherit from the address bar.
    const url = new URL("api/status", location.origin + location.pathname);
    const response = await fetch(url, { signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLISECONDS) });
    if (!response.ok) throw new Error(await response.text());
    renderStatus(await response.json());
  } catch (error) {
    showSummary("bad", `This node does not answer (${error.message}). Open the console of another node.`, true);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MILLISECONDS);
}

pollStatus();
