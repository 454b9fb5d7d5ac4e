// The panels that show the latest status. Each function returns a panel's children.

import { createElement, formatBytes, formatCount, formatDateTime, formatSeconds } from "./format.js";

const LISTED_EPOCH_COUNT = 6;
const ROLE_CLASSES = { primary: "good", standby: "neutral", fenced: "warning", unreachable: "bad" };
const EPOCH_CLASSES = { active: "good", drained: "neutral", undrained: "warning", pending: "warning", abandoned: "bad" };

export const CLUSTERS = ["a", "b"];
export const formatDirection = (site) => `${site} → ${site === "a" ? "b" : "a"}`;

const getOwner = (epoch) => CLUSTERS[(epoch + 1) % 2];
const listNodes = (status, site) => status.nodes.filter((node) => node.id.replace(/\d+$/, "") === site);
const createBadge = (className, text) => createElement("span", { class: `badge ${className}` }, text);

// Returns the class and text of the most urgent fact about the deployment.
export function summarizeStatus(status) {
  const { epoch, primary, pending, clusters, undrained_epochs: undrained } = status;
  if (pending) return ["warning", `Epoch ${pending.epoch} is pending (${pending.reason})`];
  if (clusters[primary].role !== "primary") return ["bad", `No node accepts writes: cluster ${primary} holds no lease for epoch ${epoch}`];
  const prefix = `Cluster ${primary} is primary in epoch ${epoch}`;
  if (clusters[primary].unknown_shards.length > 0) return ["bad", `${prefix} · ${clusters[primary].unknown_shards.length} of its shards have no leader`];
  if (undrained.length > 0) return ["warning", `${prefix} · undrained: epoch ${undrained.join(", ")}`];
  if (CLUSTERS.some((site) => clusters[site].rebuilding)) return ["warning", `${prefix} · the standby is rebuilding`];
  const unhealthyCount = status.nodes.filter((node) => assessNode(node)[0] !== "good").length;
  if (unhealthyCount > 0) return ["warning", `${prefix} · unhealthy nodes: ${unhealthyCount}`];
  return ["good", `${prefix} · all nodes are healthy`];
}

function assessNode(node) {
  if (!node.is_reachable) return ["bad", `unreachable: ${node.error}`];
  if (node.is_disk_full) return ["warning", "disk full"];
  if (node.recovering_replicas > 0) return ["warning", `${node.recovering_replicas} replicas recovering`];
  if (node.role === "fenced") return ["warning", "without a lease"];
  return ["good", node.is_leaving ? "leaving" : "healthy"];
}

function createNodeGrid(nodes) {
  return createElement("div", { class: "nodes" }, ...nodes.map((node) => {
    const [className, condition] = assessNode(node);
    const details = [`${node.id}: ${condition}`, `Failure domain ${node.failure_domain}`];
    if (node.is_reachable) details.push(`Leads ${node.led_shards} of its ${node.replicas} shards`, `Peak memory ${formatBytes(node.peak_memory_bytes)}`);
    return createElement("span", { class: `node ${className} ${node.is_control_voter ? "voter" : ""}`, title: details.join("\n") }, node.id);
  }));
}

function createFigures(figures) {
  return createElement("dl", {}, ...Object.entries(figures).map(([label, value]) =>
    createElement("div", {}, createElement("dt", {}, label), createElement("dd", {}, value))));
}

export function renderCluster(status, site) {
  const cluster = status.clusters[site];
  const role = cluster.role || "unreachable";
  const badges = [createBadge(ROLE_CLASSES[role], role)];
  if (cluster.rebuilding) badges.push(createBadge("warning", "rebuilding"));
  if (cluster.role && cluster.degraded_shards > 0) badges.push(createBadge("warning", `${cluster.degraded_shards} shards degraded`));
  return [
    createElement("h2", {}, `Cluster ${site}`, ...badges),
    createFigures({
      "Nodes up": `${cluster.reachable_nodes} / ${cluster.node_count}`,
      "Shards up": `${status.shard_count - cluster.unknown_shards.length} / ${status.shard_count}`,
      "Writes/s": formatCount(cluster.traffic?.writes.per_second),
      "Reads/s": formatCount(cluster.traffic?.reads.per_second),
    }),
    createNodeGrid(listNodes(status, site)),
  ];
}

export function renderWitness(status) {
  const voters = status.nodes.filter((node) => node.is_control_voter);
  const leader = status.nodes.find((node) => node.is_control_leader);
  return [
    createElement("h2", {}, "Control group"),
    createFigures({ "Voters up": `${voters.filter((node) => node.is_reachable).length} / ${voters.length}` }),
    createNodeGrid(listNodes(status, "witness")),
    createElement("p", { class: "muted" }, `Leader ${leader?.id ?? "unknown"}; voters outlined`),
  ];
}

// peakBacklogs maps an epoch to the largest backlog that this page has seen for it.
export function renderBacklogs(status, peakBacklogs) {
  return CLUSTERS.flatMap((site) => {
    const cluster = status.clusters[site];
    const backlogs = cluster.backlog_by_epoch.length > 0 ? cluster.backlog_by_epoch : [{ ...cluster, epoch: null }];
    return backlogs.map((backlog) => createElement("tr", { class: `site-${site}` }, ...[
      formatDirection(site),
      backlog.epoch === 0 ? "copy" : formatCount(backlog.epoch),
      renderProgress(status, backlog, peakBacklogs),
      formatCount(backlog.backlog_objects),
      formatBytes(backlog.backlog_bytes),
      formatSeconds(backlog.backlog_age_seconds),
      formatCount(backlog.objects_per_second),
      formatBytes(backlog.bytes_per_second),
      formatSeconds(backlog.epoch === status.epoch ? null : backlog.seconds_left),
    ].map((content) => createElement("td", {}, content))));
  });
}

function renderProgress(status, backlog, peakBacklogs) {
  if (backlog.backlog_objects === null) return createBadge("bad", `unknown: ${backlog.unknown_shards.length} shards unreachable`);
  if (backlog.backlog_objects === 0) return createBadge("neutral", "nothing to ship");
  if (backlog.epoch === status.epoch) return backlog.objects_per_second === 0 ? createBadge("warning", "stalled") : createBadge("good", "replicating");
  const peak = peakBacklogs.get(backlog.epoch);
  return createElement("progress", { max: peak, value: peak - backlog.backlog_objects, "aria-label": `Drain of epoch ${backlog.epoch}` });
}

export function renderEpochs(status) {
  return [...status.epochs, ...(status.pending ? [status.pending] : [])].slice(-LISTED_EPOCH_COUNT).map((record) => {
    const details = [record.reason];
    if (record.activated_at) details.push(`began ${formatDateTime(record.activated_at)}`);
    if (record.drained_at) details.push(`drained ${formatDateTime(record.drained_at)}`);
    return createElement("li", { class: `site-${getOwner(record.epoch)}` },
      createElement("strong", {}, `Epoch ${record.epoch} · cluster ${getOwner(record.epoch)}`),
      createBadge(EPOCH_CLASSES[record.state], record.state),
      createElement("p", { class: "muted" }, details.join(" · ")));
  });
}
