# 23.1: a client chose its own aws:SourceIp through the shipped HAProxy

- Class: SECURITY
- State: fixed
- Found by: a review of access control
- Test: `TestProtocol/HealthCheckMethods` (test/protocol)
- Cost: none

The health checks answered `CONNECT` with 200. HAProxy then opened a tunnel, in which the client's own `X-Forwarded-For` was trusted.

They now answer only GET, HEAD and OPTIONS. In its case on real processes, `CONNECT` gets 405 and the following request 403.
