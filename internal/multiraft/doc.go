// Package multiraft hosts many Raft groups on one node, for any state machine.
//
// The groups share one segment log, one row store and one frame per peer and
// round. A single goroutine, the Raft loop, owns all protocol state and never
// waits for the disk, the network or a state machine. Each group applies its
// committed commands on a goroutine of its own.
//
// # Confirmation
//
// A disk may come back old or empty, so every start begins with a confirmation. The replica takes no part
// in Raft, and asks the other voters for their terms and last entries. It needs replies that intersect
// every quorum, in a joint configuration of the old and the new voters alike. Whatever it helped to
// commit is then on a voter that replied. From there on it
//
//   - adopts the highest reported term and grants no further vote in it;
//   - grants no vote to a log that ends before the latest reported entry, and does not campaign with one,
//     for as long as any voter still has that entry.
//
// A replica that is empty (no entry and no term), or behind its watermark or its acknowledgements, counts
// only the replies of confirmed voters. docs/replicas.md lists the outcomes and the limit of this protocol.
//
// A group may hold elections before its watermarks arrive, and each election adds an entry. So a replica
// compares its watermark with its baseline: the group's last entry before those elections. If that is
// too low, the replica is stale, and copies its peers once their current disks return.
//
// Restoring a group starts a new incarnation: the most complete replica applies its log and becomes the
// only voter. Replicas of different incarnations ignore each other.
//
// # Damage
//
// Until a damaged replica has fetched what it lost, it votes only for a log that reaches the latest entry
// that it or a peer holds.
//
// A leader commits its whole log. So a replica with a damaged body in an entry that is not known to be
// committed asks the other voters:
//
//   - If one has the entry, the write may have been acknowledged, and commits. The replica leaves
//     elections to the others for 3 s. If no copy is intact, the body is reported as lost.
//   - If both lack it, they elect a leader, which discards the entry.
//   - If one lacks it and the other is absent, empty or damaged, the replica does not lead.
package multiraft
