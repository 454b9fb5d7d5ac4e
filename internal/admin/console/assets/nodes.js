// The buttons of a site's nodes, and the details of the selected one.

import { createBadge, createElement, createFigures } from "./dom.js";
import { SEVERITY_CLASSES, formatBytes, formatCount, formatDateTime, formatPercent } from "./format.js";

const DISK_CLASSES = { healthy: "good", failed: "bad", missing: "bad", unreachable: "neutral" };

const getSite = (node) => node.id.replace(/\d+$/, "");

function getNodeClass(status, node) {
  if (status.clusters[getSite(node)]?.state === "down") return "bad";
  const problem = status.problems.find(({ nodes }) => nodes?.includes(node.id));
  if (problem) return SEVERITY_CLASSES[problem.severity];
  if (!node.is_reachable || status.is_view_outdated) return "neutral";
  return node.complete_replicas < node.assigned_replicas ? "warning" : "good";
}

export function createNodeGrid(status, site, selectedID) {
  return createElement("div", { class: "nodes" }, ...status.nodes.filter((node) => getSite(node) === site).map((node) =>
    createElement("button", {
      class: `node ${getNodeClass(status, node)} ${node.is_control_voter ? "voter" : ""} ${node.is_reachable ? "" : "unreachable"}`,
      "data-node": node.id,
      "aria-pressed": node.id === selectedID,
    }, node.id)));
}

function createDiskDetails(disk) {
  return createElement("div", {},
    createElement("h3", {}, `Pack disk ${disk.directory} `, createBadge(DISK_CLASSES[disk.state] ?? "warning", disk.state)),
    disk.error && createElement("p", {}, disk.error),
    disk.state !== "unreachable" && createFigures({
      ID: disk.id,
      Free: `${formatBytes(disk.available_bytes)} of ${formatBytes(disk.total_bytes)}`,
      Scrub: formatPercent(disk.scrub.progress),
      "Last scrub": formatDateTime(disk.scrub.completed_at),
      "Damaged fragments": formatCount(disk.damaged_fragments),
    }, "compact"));
}

// Returns null unless the selected node is at site.
export function createNodeDetails(status, site, selectedID) {
  const node = status.nodes.find(({ id }) => id === selectedID);
  if (!node || getSite(node) !== site) return null;
  const reported = node.is_reachable && {
    Release: node.release,
    Replicas: `${node.complete_replicas} of ${node.assigned_replicas} complete`,
    Leads: `${node.led_shards} shards`,
    "Free on the log disk": formatBytes(node.log_available_bytes),
    "Log scrub": formatPercent(node.log_scrub.progress),
    "Last log scrub": formatDateTime(node.log_scrub.completed_at),
    "Deletes erased through": formatDateTime(node.erasure.erased_through),
    "Peak memory": formatBytes(node.peak_memory_bytes),
    "Certificate expires": formatDateTime(node.certificate_expiries.node),
  };
  return createElement("div", { class: "node-details", "data-key": node.id },
    createElement("h3", {}, `Node ${node.id}`),
    node.error && createElement("p", {}, `Unreachable: ${node.error}`),
    createFigures({ "Failure domain": node.failure_domain, Console: node.admin_address, ...reported }, "compact"),
    ...(node.disks ?? []).map(createDiskDetails));
}
