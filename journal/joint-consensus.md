# Moving a vote

## Problem

The control group has two voters in each cluster and one at the witness, so that any site may be lost. Membership changed one node at a
time, and a vote that moved within `b` passed through a state that broke this.

## Options

| Order | Voters in between | Quorum | Fatal loss |
|---|---|---|---|
| Promote, then remove (the first design) | 2 + 3 + 1 | 4 | `b` |
| Remove, then promote (a2ba6aa, for a lost voter only) | 2 + 1 + 1 | 3 | `a` |
| Joint consensus | 2 + 2 + 1, twice | 3 and 3 | none |

Learners do not help: the successor already was one, and the gap is between the two changes of voters. Removing first was harmless only for
a voter that was lost anyway. Its test for "lost" was "not caught up", which a running voter also fails after 300 ms of silence.

## Decision

Joint consensus, for shards too, so that there is one mechanism and every fault test exercises it. It is limited to one incoming and one
outgoing voter, which lets a membership stay a list of voters plus two IDs.

- The outgoing voter comes from a site that has too many. Pairing any two would move three votes into one site when both clusters change at
  once.
- The leader leaves the joint configuration with an entry of its own. The library can do so automatically, but proposals are matched to
  their indexes by counting entries, and that one would go uncounted.
- A starting replica needs replies for both voter sets. Treating the six voters as one set is wrong: three replies intersect every four of
  six, but a joint quorum can be three.

No speed was measured: a move takes as many entries as before.

## A canceled move

In about 1 of 60 runs of a simulation, a repair was canceled during its joint configuration, a third voter died, and the shard never elected a leader again.
The first guess was the outgoing voter, which had become the leader and committed its own removal. It now neither takes the leadership nor proposes that change,
but the failure recurred. The cause was in the coordinator: a report from before the move listed the restored placement's voters, so it finished the cancellation
and destroyed the incoming replica, on which the joint quorum depended. A report now says which placement its leader converges on.
