# strict7-01: a deposed shard leader reports a stale record as settled

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestDeposedLeaderReportsNoStaleRecordAsSettled` (internal/replication)

A leader confirms a read and then stalls, as in a pause of its process. Its successor merges the key, and the drain ends. When the old leader resumes, a request of the peer
can reach it before the new term does. It then returns its old record with the evidence that the key is settled, and a strict bucket misses an acknowledged write.
This was found by reading the code. The test injects the evidence, and no run on real processes hit the window.

**Cause.** The leadership was confirmed before the evidence was taken. Any replica that considers itself the leader accepts the peer's shipped version.

**Fix.** A read with evidence requires the read lease after it has taken that evidence, or else confirms the leadership again before it reads the record.
That covers every source of evidence, and costs one reading of the clock.
