// The report of one drain and the lookup of one object. Both read every shard, so they load only on request,
// and again while its epoch is undrained.

import { fetchJSON } from "./api.js";
import { createElement, createFigures, updateContent } from "./dom.js";
import { formatBytes, formatCount, formatDateTime, formatTime } from "./format.js";

const REQUEST_TIMEOUT_MILLISECONDS = 120_000;
const REFRESH_INTERVAL_MILLISECONDS = 2000;

const latestRequests = new Map();
let selectedEpoch;
let selectedPath;
let refreshTimer;

// Shows the result of the latest request for the element id, or its error.
async function loadContent(id, path, renderResult) {
  const request = fetchJSON(path, REQUEST_TIMEOUT_MILLISECONDS).then(renderResult, (error) => [createElement("p", { class: "error" }, error.message)]);
  latestRequests.set(id, request);
  const children = await request;
  if (latestRequests.get(id) === request) updateContent(id, children);
}

function renderReport(report) {
  const isPartial = report.state !== "drained" || report.lost_shards || report.covered_epochs;
  const formatTotal = (count) => `${isPartial ? "at least " : ""}${formatCount(count)}`;
  const partCounts = Object.entries(report.superseded).map(([part, count]) => [`Superseded ${part}`, formatTotal(count)]);
  return [
    createElement("h2", {}, `Drain of epoch ${report.epoch}`, createElement("span", { class: "muted" }, `${report.state} as of ${formatTime(Date.now())}`)),
    createFigures({
      "Shipped since the epoch began": formatTotal(report.settled_objects),
      "With a superseded part": formatTotal(report.superseded_objects),
      Unshipped: formatCount(report.backlog_objects),
    }),
    createFigures(Object.fromEntries(partCounts), "compact"),
    createElement("ul", { class: "keys" }, ...report.superseded_keys.map(({ bucket, key, registers }) =>
      createElement("li", {}, createElement("code", {}, `${bucket}/${key}`), createElement("span", { class: "muted" }, registers.join(", "))))),
    report.state === "abandoned" && createElement("p", { class: "action" }, "The epoch was abandoned, so this omits the changes that were lost with its disks."),
    report.lost_shards && createElement("p", { class: "action" },
      `This omits ${report.lost_shards.length} shards, which lost their results in a restore or rebuild.`),
    report.covered_epochs && createElement("p", { class: "action" },
      `This omits the changes of epochs ${report.covered_epochs.join(", ")}, which a forced failover skipped. Run "epochstore drain-report" for each.`),
    report.are_keys_incomplete && createElement("p", { class: "action" },
      `This is not every superseded key. "epochstore drain-report ${report.epoch} --list" prints all until their retention period ends.`),
  ];
}

function describeChange(change, epoch) {
  return [
    change.is_prefix && `A purge of the prefix "${change.key}".`,
    change.version_id && `Version ${change.version_id}.`,
    change.applied && `Applied: ${change.applied.join(", ")}.`,
    change.superseded && `Superseded by a later write: ${change.superseded.join(", ")}.`,
    change.is_retained && `A copy is retained for "epochstore restore --epoch ${epoch}".`,
  ].filter(Boolean).join(" ");
}

function describeAbsentChange({ backlog_objects: backlogCount, has_expired: hasExpired }, epoch) {
  if (hasExpired) return `The result is unknown: the list of epoch ${epoch} has expired.`;
  return backlogCount > 0 ? "The drain is still running, and has shipped no change of this object so far." : `It had no unshipped change when epoch ${epoch} ended.`;
}

function describeChanges(result, epoch) {
  if (result.is_result_lost) return [`The result is unknown: the shard lost its list of epoch ${epoch} in a restore or rebuild.${result.changes ? " It retains a copy of the object." : ""}`];
  return result.changes?.map((change) => describeChange(change, epoch)) ?? [describeAbsentChange(result, epoch)];
}

function renderObject(result, epoch) {
  const describeRecord = (record) => (record.state !== "present" ? record.state :
    `${formatBytes(record.size)}, version ${record.versions.content}, modified ${formatDateTime(record.last_modified)}, ETag ${record.etag}`);
  return [
    ...describeChanges(result, epoch).map((text) => createElement("p", {}, text)),
    createFigures(Object.fromEntries(Object.entries(result.clusters).map(([site, record]) => [`Now on cluster ${site}`, describeRecord(record)])), "compact"),
  ];
}

async function refreshReport(epoch) {
  let isFinal = false;
  await loadContent("drain-report", `drains/${epoch}`, (report) => {
    isFinal = report.state === "drained";
    return renderReport(report);
  });
  if (epoch !== selectedEpoch) return;
  if (selectedPath !== undefined) loadObject();
  clearTimeout(refreshTimer);
  if (!isFinal) refreshTimer = setTimeout(refreshReport, REFRESH_INTERVAL_MILLISECONDS, epoch);
}

export async function showDrainReport(epoch) {
  selectedEpoch = epoch;
  selectedPath = undefined;
  latestRequests.delete("lookup-result");
  updateContent("lookup-result", []);
  const panel = Object.assign(document.getElementById("drain"), { hidden: false });
  updateContent("drain-report", ["Loading"]);
  clearTimeout(refreshTimer);
  await refreshReport(epoch);
  panel.scrollIntoView({ block: "nearest" });
}

function loadObject() {
  const epoch = selectedEpoch;
  return loadContent("lookup-result", `drains/${epoch}/object?${new URLSearchParams({ path: selectedPath })}`, (result) => renderObject(result, epoch));
}

export function showObject(path) {
  selectedPath = path;
  updateContent("lookup-result", ["Loading"]);
  return loadObject();
}
