# haproxy: idle clients stall HAProxy, and a foreign Host marks a node down

- Class: HANG
- State: fixed
- Found by: an independent test
- Test: `TestIdleClientsDoNotBlockOthers`, `TestHostHeaderDoesNotSelectCertificateName` (internal/deploy)
- Cost: that of clients-01

The configuration had a fixed connection limit, and the Host header could select the name that a node's certificate was checked against. Both are gone. No rerun of the original case is recorded.
