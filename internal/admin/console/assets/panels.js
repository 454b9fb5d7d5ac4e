// The panels that show the latest status. Each function returns a panel's children.
// The diagnosis comes from the server; this file only chooses colors.

import { createBadge, createElement, createFigures } from "./dom.js";
import { SEVERITY_CLASSES, formatBytes, formatCount, formatDateTime, formatPercent, formatSeconds } from "./format.js";
import { createNodeDetails, createNodeGrid } from "./nodes.js";

const LISTED_EPOCH_COUNT = 6;
const CLUSTER_CLASSES = { primary: "good", standby: "neutral", fenced: "warning", down: "bad", unknown: "neutral" };
const SHIPPING_CLASSES = { shipping: "good", idle: "neutral", unknown: "neutral", blocked: "warning", stalled: "warning" };
const EPOCH_CLASSES = { active: "good", drained: "neutral", unknown: "neutral", undrained: "warning", pending: "warning", abandoned: "bad" };

export const CLUSTERS = ["a", "b"];
export const formatDirection = (site) => `${site} → ${site === "a" ? "b" : "a"}`;

const getOwner = (epoch) => CLUSTERS[(epoch + 1) % 2];

export function renderProblems(status) {
  return status.problems.map(({ kind, site, severity, title, detail, action }) =>
    createElement("li", { class: `card ${SEVERITY_CLASSES[severity]}`, "data-key": `${kind} ${site}` },
      createElement("h2", {}, title, createBadge("", severity)),
      createElement("p", {}, detail),
      createElement("p", { class: "action" }, action)));
}

export function renderCluster(status, site, selectedID) {
  const cluster = status.clusters[site];
  const formatShare = (count, total) => (cluster.reachable_nodes === 0 || count === undefined ? "–" : `${formatCount(count)} / ${formatCount(total)}`);
  return [
    createElement("h2", {}, `Cluster ${site}`, createBadge(CLUSTER_CLASSES[cluster.state], cluster.state), cluster.rebuilding && createBadge("warning", "rebuilding")),
    createFigures({
      "Nodes reachable": `${cluster.reachable_nodes} / ${cluster.node_count}`,
      "Shards up": formatShare(status.shard_count - cluster.unknown_shards.length, status.shard_count),
      "Writes/s": formatCount(cluster.traffic?.writes.per_second),
      "Reads/s": formatCount(cluster.traffic?.reads.per_second),
    }),
    createFigures({
      "Degraded shards": formatShare(cluster.degraded_shards, status.shard_count),
      "Degraded packs": formatShare(cluster.packs?.degraded_packs, cluster.packs?.pack_count),
      "Pack disks up": formatShare(cluster.disks.working_disks, cluster.disks.disk_count),
      Scrub: formatPercent(cluster.disks.scrub_progress),
    }, "compact"),
    createNodeGrid(status, site, selectedID),
    createNodeDetails(status, site, selectedID),
  ];
}

export function renderWitness(status, selectedID) {
  const voters = status.nodes.filter((node) => node.is_control_voter);
  const countVotes = (nodes) => nodes.reduce((sum, node) => sum + node.control_votes, 0);
  const leader = status.nodes.find((node) => node.is_control_leader);
  return [
    createElement("h2", {}, "Control group"),
    createFigures({ "Votes reachable (outlined)": `${countVotes(voters.filter((node) => node.is_reachable && !node.is_voter_lagging))} / ${countVotes(voters)}` }),
    createFigures({ Leader: leader?.id ?? "unknown", "Cluster version": formatCount(status.cluster_version) }, "compact"),
    createNodeGrid(status, "witness", selectedID),
    createNodeDetails(status, "witness", selectedID),
  ];
}

function getBacklogFigures(cluster) {
  const reported = cluster.last_reported_backlog;
  return {
    Objects: formatCount(cluster.backlog_objects ?? reported?.objects),
    "Bytes left": formatBytes(cluster.remaining_bytes ?? reported?.bytes),
    Oldest: formatSeconds(cluster.backlog_age_seconds ?? reported?.age_seconds),
    "Objects/s": formatCount(cluster.objects_per_second),
    "Bytes/s": formatBytes(cluster.bytes_per_second),
    "Time left": formatSeconds(cluster.progress === null ? null : cluster.seconds_left),
  };
}

function describeBacklogSource({ last_reported_backlog: reported, backlog_by_epoch: entries }) {
  if (reported) return `as last reported${reported.reported_at ? ` at ${formatDateTime(reported.reported_at)}` : ""}${reported.may_lack_writes ? "; later writes are unknown" : ""}`;
  return entries.map(({ epoch }) => (epoch === 0 ? "full copy" : `epoch ${epoch}`)).join(", ");
}

export function renderBacklogs(status) {
  return CLUSTERS.map((site) => {
    const cluster = status.clusters[site];
    return createElement("section", { class: `card site-${site}` },
      createElement("h2", {}, `Replication ${formatDirection(site)}`, createBadge(SHIPPING_CLASSES[cluster.shipping], cluster.shipping),
        createElement("span", { class: "muted" }, describeBacklogSource(cluster))),
      createFigures(getBacklogFigures(cluster)),
      cluster.progress !== null && createElement("label", { class: "progress" },
        createElement("progress", { value: cluster.progress }), `${formatPercent(cluster.progress)} shipped`));
  });
}

export function renderEpochs(status) {
  return [...status.epochs, ...(status.pending ? [status.pending] : [])].slice(-LISTED_EPOCH_COUNT).map((record) => {
    const owner = getOwner(record.epoch);
    const state = status.is_view_outdated && record.state === "active" ? "unknown" : record.state;
    const supersededCount = status.clusters[owner].superseded_by_epoch[record.epoch];
    const details = [record.reason];
    if (record.activated_at) details.push(`began ${formatDateTime(record.activated_at)}`);
    if (record.written_off_shards) details.push(`written off on shards ${record.written_off_shards.join(", ")}`);
    if (record.drained_at) details.push(`drained ${formatDateTime(record.drained_at)}`);
    return createElement("li", { class: `site-${owner}`, "data-key": record.epoch },
      createElement("strong", {}, `Epoch ${record.epoch} · cluster ${owner} `),
      createBadge(EPOCH_CLASSES[state], state),
      createElement("p", { class: "muted" }, details.join(" · ")),
      record.epoch < status.epoch && supersededCount !== undefined &&
        createElement("button", { "data-epoch": record.epoch }, `Drain report: ${formatCount(supersededCount)} superseded${state === "drained" ? "" : " so far"}`));
  });
}
