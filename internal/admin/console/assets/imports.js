// The progress of each open import.

import { createBadge, createElement, createFigures } from "./dom.js";
import { formatCount, formatSeconds } from "./format.js";

// The result is empty if there is none.
export function renderImports({ imports = [] }) {
  return imports.map((status) =>
    createElement("section", { class: "card", "data-key": status.bucket },
      createElement("h2", {}, `Import: ${status.source} → ${status.bucket}`, createBadge(status.last_error || status.failed_count > 0 ? "warning" : "good", status.phase)),
      createFigures({
        "Keys": `${formatCount(status.key_count)} of ${status.is_counted ? "" : "at least "}${formatCount(status.total_key_count)}`,
        "Changed by users": formatCount(status.changed_count),
        "Failed": formatCount(status.failed_count),
        "Time left": status.seconds_left === undefined ? "unknown" : formatSeconds(status.seconds_left),
      }, "compact"),
      status.last_error && createElement("p", { class: "muted" }, status.last_error)));
}
