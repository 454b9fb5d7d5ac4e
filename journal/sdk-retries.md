# Failovers that fit an SDK's retry quota

## Problem

The AWS SDKs of 2026 make three attempts, and each client has a quota of 500. In botocore 1.43 a retry costs 14, or 5 after a throttling error. With 64 threads on one client,
a frozen primary failed 29 uploads: 500 / 14 pays for 35 of the 64 that were in flight. A second failover within a minute failed 81, because the hold-down of 60 s outlasted HAProxy's hold.

## A frozen primary

Nothing can save the first attempt. The node's kernel accepts the request, and HAProxy neither has the body nor may repeat a write whose outcome is unknown. So the retry must be cheap.

| Option | Result |
|---|---|
| An `errorfile` for 502 with a throttling code | Not built. HAProxy closes a reused client connection without a response if the server's ends, and SDKs reuse theirs |
| No `shut_sess`, and a `timeout server` of 25 s with an `errorfile` for 504 | Not built. Requests would wait 25 s instead of 8, and slow valid requests would fail |
| Every request through the second frontend | Not built. It doubles HAProxy's work |
| A `tcp-response` rule that accepts once there is a status, and otherwise calls Lua, which replies | Chosen. It runs before HAProxy's own handling of the closed connection, and a normal response costs no Lua |

That alone passed once and then failed 15 to 28 uploads in five runs. A body that does not fit into the socket buffers is still being sent when its session ends,
and HAProxy then answers 502 from another place, which needed an `http-error` too. Without both, 29 failed.

The reply is `502` or `504` with the code `SlowDown`. The status says that the outcome is unknown, and the SDKs classify by the code. Unsigned requests are left alone: a browser repeats
a request after a closed connection, but not after a 504. The limits are 100 requests in flight for each client and a HEAD, whose error has no code.

A node's `100 Continue` also satisfies the rule, so a later failure closed the connection after all. That looked rare, but on a busy machine most uploads in flight are in that state, and 18 failed in one run.
HAProxy now answers the `Expect` of an upload of up to 1 MiB itself, at the price of receiving such a body before a refusal. Larger uploads keep the limit of 35.
The test also started its second fault before every thread had recovered from the first, so the two shared one quota. It now waits for that. Both changes were made together; eight runs that shared six cores then passed.

## A second failover

A longer hold would pass the 30 s after which the SDK for Java gives up, so the hold is now 25 s. The hold-down only has to stop flapping, which takes three failovers. The second is now immediate, and
a third waits a minute if the first two were within a minute.

`TestSDKSeesNoErrorIfThePrimaryFreezesAndItsSuccessorFails` runs both faults under 64 threads.

## Health checks without TLS

A second port would need a setting and a firewall rule on every host. Instead the HTTPS port answers one request line in plain text. The check no longer verifies the node's certificate.
A node with a bad one fails each request's handshake, which marks it down until the next check and sends the request to another node.

The tests of distant nodes delayed the TLS handshake, because loopback cannot delay TCP's. They now switch TLS back on for the checks, so that they still reach the checks in Lua.

## HAProxy 3.1

Under `tune.lua.bool-sample-conversion normal`, `stopping() == 0` is never true and `srv_is_up() == 1` neither, so every held request waited for the whole hold. `is_true` accepts both forms.
Only HAProxy 2.6 was available, so the test converts the samples itself.
