# fix29-01: urgent bodies delay every revocation and delete

- Class: SECURITY
- State: fixed
- Found by: an independent test of the attempted fix for client5-04
- Test: `TestDeletesAndRevocationsOvertakeUrgentBodies` (internal/replication)
- Cost: on a full link, a body with a permission edit waited behind offers, until [fix31-02](bug-fix31-02.md)

Twenty unshipped objects of 10 MiB got a grant while the link carried 1 MB/s. Revocations and deletes of unrelated objects then needed 14 to 38 s to ship, instead of 0.3 s. Release 1.1.0 has the bug too.

**Cause.** A body with a permission edit is urgent, and so are offers. They shared one queue on the link.

**Fix.** On the link, all content ranks one class below its own, so offers precede it.
