// The lag and the failures of each notification target.

import { createBadge, createElement, createFigures } from "./dom.js";
import { formatCount, formatSeconds } from "./format.js";

const LISTED_SUBSCRIPTION_COUNT = 20;

// The subscriptions that lag most come first. The result is empty if there is none.
export function renderNotifications({ notifications = [] }) {
  const listed = notifications.toSorted((x, y) => Math.floor(y.lag_seconds) - Math.floor(x.lag_seconds)).slice(0, LISTED_SUBSCRIPTION_COUNT);
  return listed.map(({ bucket, target, lag_events: lagEvents, lag_seconds: lagSeconds, failure_count: failureCount, last_error: lastError }) =>
    createElement("section", { class: "card", "data-key": `${bucket} ${target}` },
      createElement("h2", {}, `Notifications: ${bucket} → ${target}`, failureCount > 0 ? createBadge("warning", "failing") : createBadge("good", "delivering")),
      createFigures({ "Events behind": formatCount(lagEvents), "Time behind": formatSeconds(lagSeconds), "Failed attempts": formatCount(failureCount) }, "compact"),
      lastError && createElement("p", { class: "muted" }, lastError)));
}
