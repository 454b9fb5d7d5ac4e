# apps-02: HAProxy holds a request twice

- Class: HANG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestRequestIsHeldOnlyOnce` (internal/deploy)
- Cost: none

After its 30 s in the frontend, a request went on to the backup server of [clients-07](bug-clients-07.md) and waited another 30 s. The frontend now refuses it: 503 after 30.5 s on real processes.
