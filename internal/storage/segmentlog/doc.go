// Package segmentlog implements a node's append-only log: checksummed records in
// numbered segment files, made durable by group commit. Raft entries and the
// object bodies inside them are written here once and then read in place.
//
// # Damage
//
// An invalid record is a torn write if it is cut short or has a sector of zeros, and no later record declares it
// durable. The replay ends the segment there. After any other invalid record, it continues at the next valid one.
// An entry that would match its checksum if its bodies matched theirs has only damaged bodies, and is applied.
package segmentlog
