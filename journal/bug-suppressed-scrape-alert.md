# suppressed-scrape-alert: a node that was down suppressed the scrape alerts of all others

- Class: PROMISE
- State: fixed
- Found by: a review of monitoring
- Test: `TestNoProblemSuppressesTheScrapeAlert` (internal/admin/problem)
- Cost: a node that is down raises `ScrapeFailing` as well as `NodeDown`

`ScrapeFailing` was suppressed by any `NodeDown` or `ClusterDown`, whichever node it named. Prometheus's `up` series has no label that identifies the node in a problem, so the suppression is removed.

The test checks the text of the rule, which was not run in Prometheus.
