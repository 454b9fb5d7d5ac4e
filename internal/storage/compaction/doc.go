// Package compaction removes the segments of a node's log that no row refers to. Packing normally
// empties them in order. For the bodies that stay in the log, a cycle measures the live bytes of
// each segment and relocates those of the emptiest ones.
//
// A segment is emptied if its live share is at most 25%, and that work yields to users. The share is 50% once the
// free space is below four times the log's size, and 90% within the reserve. The work then keeps up with users.
package compaction
