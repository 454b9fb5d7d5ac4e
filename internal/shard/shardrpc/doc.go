// Package shardrpc defines the writes, reads and listings that a shard's leader serves. A Client sends them through package routing, and a Server answers them.
package shardrpc
