// Polls the status and renders it. The charts cover the time since the page was opened.

import { fetchJSON } from "./api.js";
import { renderChart } from "./chart.js";
import { updateContent } from "./dom.js";
import { showDrainReport, showObject } from "./drain.js";
import { SEVERITY_CLASSES, formatCompact, formatSeconds, formatTime } from "./format.js";
import { CLUSTERS, formatDirection, renderBacklogs, renderCluster, renderEpochs, renderProblems, renderWitness } from "./panels.js";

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
let latestStatus;
let selectedNodeID;

function showSummary(className, text, isStale) {
  document.getElementById("summary").className = className;
  updateContent("summary", [text]);
  document.querySelector("main").classList.toggle("stale", isStale);
}

function describeViewAge({ is_view_outdated: isOutdated, view_age_seconds: age, taken_at: takenAt }) {
  if (!isOutdated) return `Updated ${formatTime(takenAt)}`;
  return age === null ? "Not confirmed since this node started" : `Last confirmed ${formatTime(Date.parse(takenAt) - 1000 * age)}`;
}

function renderStatus(status) {
  updateContent("problems", renderProblems(status));
  for (const site of CLUSTERS) updateContent(`cluster-${site}`, renderCluster(status, site, selectedNodeID));
  updateContent("witness", renderWitness(status, selectedNodeID));
  updateContent("backlogs", renderBacklogs(status));
  updateContent("epochs", renderEpochs(status));
  updateContent("updated", [describeViewAge(status)]);
  for (const [id, chart] of Object.entries(CHARTS)) renderChart(document.getElementById(id), samples, chart);
}

async function pollStatus() {
  try {
    latestStatus = await fetchJSON("status", REQUEST_TIMEOUT_MILLISECONDS);
    const { epoch, primary, clusters, problems, headline } = latestStatus;
    samples.push({ time: Date.now(), status: { epoch, primary, clusters } });
    if (samples.length > MAX_SAMPLE_COUNT) samples.shift();
    renderStatus(latestStatus);
    const worst = problems.find(({ severity }) => severity !== "info");
    showSummary(SEVERITY_CLASSES[worst?.severity] ?? "good", headline, false);
  } catch (error) {
    const addresses = latestStatus?.nodes.filter((node) => node.is_control_voter && node.admin_address !== location.host).map((node) => node.admin_address);
    showSummary("bad", `This node does not answer (${error.message}). Open the console of another node${addresses ? `: ${addresses.join(", ")}` : ""}.`, true);
  }
  setTimeout(pollStatus, POLL_INTERVAL_MILLISECONDS);
}

document.addEventListener("click", ({ target: { dataset: { node, epoch } } }) => {
  if (epoch) showDrainReport(epoch);
  if (!node) return;
  selectedNodeID = node === selectedNodeID ? undefined : node;
  renderStatus(latestStatus);
});

document.getElementById("lookup").addEventListener("submit", (event) => {
  event.preventDefault();
  showObject(event.target.elements.path.value);
});

pollStatus();
