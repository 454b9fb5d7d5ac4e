# tenants-03: through HAProxy, a refused upload ends in a connection reset

- Class: WRONG
- State: fixed
- Found by: an independent test of quotas
- Test: `TestLoadBalancerGetsARefusalOnlyAfterTheBody` (test/simulation)
- Cost: such a refusal waits for up to 64 MiB of its body, for at most 10 s; the node already discarded it for 2 s after the response

The JavaScript SDK got `ECONNRESET` instead of `QuotaExceeded` or `AccessDenied` for 13 or 14 of 20 uploads of 1.9 MB.

**Cause.** A node answers before an unread body of over 256 KiB has arrived, and then discards its input. That protects only its own connection. HAProxy closes the client's while the body is still arriving.

**Fix.** For a load balancer's request, the node discards the body before it sends a 4xx.

**Limits.** A body of over 64 MiB, or one that takes over 10 s, can still end in a reset. So can a 503, which is not delayed: reading those bodies would add to an overload, and clients repeat the request either way.
