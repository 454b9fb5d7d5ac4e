// Polls the status and renders it.

import { fetchJSON } from "./api.js";
import { updateContent } from "./dom.js";
import { showDrainReport, showObject } from "./drain.js";
import { SEVERITY_CLASSES, formatTime } from "./format.js";
import { pollHistory, renderCharts } from "./history.js";
import { renderImports } from "./imports.js";
import { renderNotifications } from "./notifications.js";
import { CLUSTERS, renderBacklogs, renderCluster, renderEpochs, renderProblems, renderWitness } from "./panels.js";

const POLL_INTERVAL_MILLISECONDS = 1000;
const REQUEST_TIMEOUT_MILLISECONDS = 5000;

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
  updateContent("imports", renderImports(status));
  updateContent("notifications", renderNotifications(status));
  updateContent("epochs", renderEpochs(status));
  updateContent("updated", [describeViewAge(status)]);
  renderCharts(status);
}

async function pollStatus() {
  try {
    latestStatus = await fetchJSON("status", REQUEST_TIMEOUT_MILLISECONDS);
    const { problems, headline } = latestStatus;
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

document.getElementById("span").addEventListener("change", () => renderStatus(latestStatus));

pollStatus();
pollHistory();
