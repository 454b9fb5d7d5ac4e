// Package replication ships each shard's changes to the same shard of the other
// cluster, and merges what that shard ships. Both directions always run,
// whatever the roles, so a drain after a failover is ordinary replication.
//
// The leader of a shard runs one worker each of the packages sender, receiver and pull. They share a peer.Session.
//
// # Units
//
// Whichever of a key's records is due, the sender offers its unit: every version, delete marker and key edit
// above the shipped version, and any unshipped purge of the key.
//
// An offer holds up to 32 versions, and a pull 1,024 versions or 256 KiB. Either holds up to 256 KiB of key edits.
// The rest ships separately. If it could change the current version, the peer asks for it first, and a pull is
// incomplete. On the primary, an upload made after its backlog began to ship does not wait for its successors,
// or a hot key would never ship.
//
// The target of a key edit is the version that a single store would have had as current. Each merge can
// change it, so each cluster derives it again until the edit is at or below the stable version.
package replication
