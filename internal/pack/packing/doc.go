// Package packing decides which bodies are in which pack. The leader of each shard moves
// aged bodies out of the log, and rewrites the packs that are mostly dead or too small.
//
// Each replica normally gets a data fragment of a pack from the log. If the bodies average 16 KiB or more,
// the followers build theirs from their own logs, which saves traffic.
//
// Packing waits while its node sends or receives a drain, until that ends or stalls or maxPostponedAges
// have passed. It then catches up at 1.25 times the rate of uploads. A reclaimPolicy selects the packs to rewrite.
package packing
