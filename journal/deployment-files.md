# Generated deployment files

## Problem

The documented steps produced HTTPS nodes and an HAProxy file that checked them over HTTP, so every backend was down. The files
were examples that no test combined. `init` now generates them, and `deploy/` holds its output, which a test compares.

## Failover behind HAProxy

With no server up, HAProxy answers 503 at once, and boto3 can spend its four retries before an automatic failover ends.

| Option | Result |
|---|---|
| Pass TLS through in TCP mode | Reasoned only: open connections stay on the old primary and read stale data |
| A backup server on a closed port, with 30 retries | Reasoned only: the same count would repeat each `SlowDown` 30 times |
| `tcp-request inspect-delay` | Reasoned only: a request waits the whole delay, however soon a primary returns |
| A Lua action that polls until a server is up | Chosen. It runs only while none is up |

Eight threads of default boto3 wrote bodies of 0 to 2 MB through HAProxy 2.6. One run each, on a busy 32-core machine:

| Fault | Errors | Slowest write |
|---|---|---|
| Primary killed, without the action | 503 after four retries | |
| Primary killed | none | 9.5 s |
| Primary isolated | none | 7.4 s |
| Every node of the primary paused | none | 63 s: requests already sent wait for their timeout |

## A refused Expect

A node refuses `Expect: 100-continue` before the body and closes its connection. HAProxy kept the client's connection, and discarded
the next request as the missing body: 36 of 36 following requests failed. Both `Connection: close` on the refusal and `wait-for-body`
gave 0 of 12. We took the first, because the second makes refused clients upload their bodies.

The first test of this passed without the fix. boto3 had inherited the endpoint of `dev up` and never reached HAProxy.

## Reloading without signals

Certificates are read again during a handshake, at most once a second, and the access log is opened for each flush. So neither needs
a signal or a file watcher. Renewal signs the authority again with its own key, so that hosts can be updated in any order.

The access log costs 3.1 µs and three allocations a request (`BenchmarkLogAccess`), 1% of the budget of a write. That did not justify
replacing `log/slog` with a formatter of our own. It is off by default for its disk space: about 60 GB a day at 2,000 requests a second.

**Reloading with `-sf`.** A second HAProxy 2.6.12 that was started with `-sf` and without `-x` crashed the first in three of three runs, with `bug condition "l->rx.fd == -1"` in `pause_listener`.
A download through the first ended early. The likely cause is the abstract socket of the hold: the new process cannot bind it, and so makes the old one pause its listeners.
A reload in master-worker mode, which Debian's unit uses, passes the sockets on, and completed the download in two of two runs. The manual therefore prescribes that mode.
