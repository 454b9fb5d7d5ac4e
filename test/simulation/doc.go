// Package simulation tests a whole deployment in one process: the real nodes on
// virtual time, an in-memory network and disks that lose unsynced writes. It has
// only tests; docs/testing.md describes them.
package simulation
