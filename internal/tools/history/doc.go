// Package history records what clients sent and received, and checks the record
// against the guarantees P1 to P4 of docs/guarantees.md. It sees only requests
// and replies, and shares no merge logic with the server.
//
// # Rules
//
//   - P1, P2: After the last drain, both clusters hold the result of all writes in version order, register
//     by register. Version order agrees with real time.
//   - P2: A bound edit shows only with its content, a self-copy never writes the grants that it found, and no
//     older upload arrives after an edit was refused as absent.
//   - P1, P2: A purge counts as a delete of each key under its prefix. A drained primary lists every
//     acknowledged part of an open upload, and no upload whose end was acknowledged.
//   - P1, P2, P4: A versioned key shows every acknowledged version, in order, until its removal, and never
//     afterwards. After the last drain, each version has the tags and ACL that a single store would give it.
//     No cluster serves an anonymous reader a version that it has made private.
//   - P3: Once any client has been served in an epoch, no request is served in a lower one. This includes a
//     request that began earlier and is answered over a second later, unless its node was paused.
//   - P4: The primary's operations on each key have a linearization, which porcupine searches for without
//     looking at versions. No cluster's reads go back in any register. A read returns only values that were
//     written, and whole objects. A read that says it pulled shows the old primary's writes.
package history
