// Package emptyrange caches the key ranges in which listings found only deleted records.
// While the other cluster is down no tombstone is collected, so a range can hold millions.
package emptyrange
