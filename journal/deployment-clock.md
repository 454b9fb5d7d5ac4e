# One clock dates the deployment

**Problem.** A date identifies a key's content only while all dates of one instant are less than 15 minutes apart. A node corrected its clock only if that was 15 minutes behind
the median of the voters. A clock that was ahead dated writes freely, and in an outage the survivor's voters outvoted the witness.

**Design.** Every 3 s a node reads the witness and three nodes of each cluster. Each site gets one reading, the median of its nodes. A date that is over 5 minutes from the
reference is replaced by it. The control leader does the same to the time of every command, which covers `ActivatedAt`. An offset of 30 s changes nothing.

Whatever is compared with the date of an epoch reads the same clock: the hold period of a merge, and the hold-down of automatic failovers. Both first used the node's own clock,
so a standby that was a day ahead held no copies after the drain, and a control leader that was ahead skipped the hold-down.

| Sites that answer | Reference |
|---|---|
| Three | Their median |
| Two that agree within 5 minutes | The later one |
| Otherwise | The node's last such reference, extrapolated on the monotonic clock. After a restart, that of any node that kept running |
| Otherwise, and no running node has one | The later of the sites that answer |

| Rejected | Why |
|---|---|
| Refuse a lease to a node with a wrong clock | It blocks users for a fault that orders nothing |
| After a restart, believe the witness | If the witness is the wrong site and is behind, new objects get old dates, and a lifecycle rule deletes them early. A node that kept running knows better, and without one, a late date loses no data |

**Remainder.** With two wrong sites, or one wrong site and no running node that has compared it with the others, a node's readings equal those of a deployment whose clocks are right.
Dates are right again at the first sample in which two correct sites answer. A node that reaches only its own site keeps its old reference until it restarts, even if every clock was wrong and has been corrected.

A node with a wrong clock still refuses signed requests with `RequestTimeTooSkewed`, so the tests send unsigned ones.
