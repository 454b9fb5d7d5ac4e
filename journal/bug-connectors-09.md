# connectors-09: a webhook with a rate limit never receives a backlog

- Class: HANG
- State: open
- Found by: an independent test
- Test: `TestRateLimitedWebhookReceivesABacklog` (test/scenario)
- Cost: none
- Known issue: A webhook whose rate limit refuses one of six consecutive requests can receive the first records of a shard's backlog again and again, and never the rest. Allow a burst of at least six requests for each shard.

A webhook returned after 1,500 uploads, and accepted one request in 200 ms. In 150 s it accepted 3,000 to 5,500 records, which named only 300 to 500 of the uploads.

**Cause.** A batch of up to 512 events is sent as up to six requests without a pause. The position advances only if all succeed, so each attempt starts with the request that was already acknowledged.

No fix was attempted.
