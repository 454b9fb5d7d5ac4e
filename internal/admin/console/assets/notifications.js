// The lag and the failures of each notification target.

import { createBadge, createElement, createFigures } from "./dom.js";
import { formatCount, formatSeconds } from "./format.js";

const LISTED_SUBSCRIPTION_COUNT = 20;

let shownSubscriptions = [];

// The subscriptions that lag most come first. The result is empty if there is none.
export function renderNotifications({ notifications = [], is_notification_lag_partial: isPartial }) {
  // While no shard of the primary reports, the cards stay, with unknown figures.
  shownSubscriptions = isPartial && notifications.length === 0 ? shownSubscriptions.map(({ bucket, target }) => ({ bucket, target })) : notifications;
  const formatLag = (format, value) => (isPartial ? (value ? `at least ${format(value)}` : format(null)) : format(value));
  const createStateBadge = (failureCount) => {
    if (failureCount > 0) return createBadge("warning", "failing");
    return isPartial ? createBadge("neutral", "lag unknown") : createBadge("good", "delivering");
  };
  const listed = shownSubscriptions.toSorted((x, y) => Math.floor(y.lag_seconds) - Math.floor(x.lag_seconds)).slice(0, LISTED_SUBSCRIPTION_COUNT);
  return listed.map(({ bucket, target, lag_events: lagEvents, lag_seconds: lagSeconds, failure_count: failureCount, last_error: lastError }) =>
    createElement("section", { class: "card", "data-key": `${bucket} ${target}` },
      createElement("h2", {}, `Notifications: ${bucket} → ${target}`, createStateBadge(failureCount)),
      createFigures({ "Events behind": formatLag(formatCount, lagEvents), "Time behind": formatLag(formatSeconds, lagSeconds), "Failed attempts": formatCount(failureCount) }, "compact"),
      lastError && createElement("p", { class: "muted" }, lastError)));
}
