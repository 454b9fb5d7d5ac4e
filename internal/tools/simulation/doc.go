// Package simulation tests a whole deployment in one process: the real nodes on
// virtual time, an in-memory network and disks that lose unsynced writes. It has
// only tests; docs/testing.md describes them.
//
// A seed passes if the checker finds no violation, every revocation by bucket policy holds, no node stops except on
// a failed fsync, the deployment recovers and drains within a minute each, the clusters agree, and the reported
// redundancy is real.
//
// A seed of TestSeededProcedures runs two procedures. It then destroys what was removed or retired, searches
// every file for what was compacted, and checks the redundancy.
package simulation
