# haproxy: HAProxy stalled at 4,000 idle clients, and a foreign Host could mark a node down

- Class: HANG
- State: fixed
- Found by: a review of the deployment files
- Test: `TestIdleClientsDoNotBlockOthers` (internal/deploy)
- Cost: none

The file had `maxconn 4000`. HAProxy now derives the limit from its file descriptors.

From 3.3, HAProxy takes the SNI from the client's `Host`. Each server now has a fixed `sni`. `TestHostHeaderDoesNotSelectCertificateName` imitates that default on 2.6; 3.3 was not run.

The file also refuses `CONNECT` (`TestProxyOpensNoTunnel`), which is its part of 23.1. That case now gets 405.
