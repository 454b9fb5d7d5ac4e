# Leases and failover

## Problem

A new primary must accept writes 5 s after the command and 15 s after an unattended failure, and never while an old lease can still
acknowledge one. The control leader prefers the primary, so a failover usually starts with an election.

## Decisions

**A lease lasts 2.5 s.** A failover costs an election, one lease plus a 10% margin, and a renewal. With 3 s the wait alone is 3.3 s, and the
election and the renewal measured about 1 to 1.5 s together, which leaves no slack. A much shorter lease would lapse whenever the control
leader dies. The 3 s variant was only calculated, not built.

**Every voter times the pending epoch from the moment it sees it.** The entry was committed before anyone saw it, so each of these timers is long
enough, and a change of leader does not restart the wait.

**Renewals carry the evidence.** Each node's renewal lists the shards that it leads, with their shipped versions and voters. Failure detection,
drained epochs and the end of a replica move all come from these reports. They use the control lane, which the witness relays, so a cut
between the clusters hides nothing from the leader. Polling the shards from the leader, the first plan, would have failed in exactly that case.

**The detector counts rounds, not seconds.** A control leader that resumes from a pause sees every report as old. It needs 20 consecutive rounds
of a silent primary, and counts only those with a healthy standby.

**The leader is found by hedging.** A call goes to the last known leader and, after 250 ms or a failure, to all voters. Request IDs make that safe
for commands. The first version remembered only successful requests, so a delayed copy of a refused command could have applied later; refusals
are now remembered too. It also asked all voters for a newer configuration between two failed renewals, which a paused voter could stretch by a
second. That now runs beside the next renewal. Both were found by reading.

**Requests wait longer for a lease while a quorum of the voters answers.** The first rule was a flat 2 s from the start of the lapse. For a
running node that is 4.5 s from its last renewal, but a node that has just started holds no lease, so it had only the 2 s, and one control
election takes 1 to 2 s. A process test hit it: the control leader restarted, its successor was killed 19 ms after its election, and the
restarted node refused a write 2 s after its start. That sequence failed 5 of 20 runs in virtual time, and 0 of 200 afterwards. A longer flat
timeout would also hold every request on an isolated node, reads included. The node already asks all voters for their configuration after each
failed renewal, so their answers tell the two cases apart at no cost. The wait is capped at 8 s, because a quorum can answer and still elect nobody.

**Not taken:** activating at once when the leader has heard nothing from the primary for a lease. It would save 2.75 s of an automatic failover, but
adds a second safety argument for a target that is met without it.

## Measurements

`epochstore bench steady --event ...`, 2 x 20 nodes on one 32-core machine that was shared and overloaded (load average 77 to 115). One run each.

| Event | Writes/s | Round trip | Writable after |
|---|---|---|---|
| `failover` | 6,000 | 40 ms | 3.7 s |
| `failover` | 20,000 | 0 | 4.3 s |
| `automatic-failover` | 6,000 | 0 | 9.3 s |
| `automatic-failover` | 20,000 | 0 | not within the 8 s window of that run, which was too short |

## Do the tests notice?

The coordinator's tests check every 5 virtual ms that no node could acknowledge a write for a replaced primary. Of four planted defects they
first caught only a halved wait. Ignoring a missing seal went unnoticed because a cut made the seal call itself outlast the lease; the test now uses
a node that refuses connections. A seal that does not void the lease went unnoticed because all nodes learned of the activation in the same virtual
instant; one node now has a delay. The fourth, a starting node that does not first ask for a newer control group, is still not caught.
