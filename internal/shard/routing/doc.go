// Package routing delivers a request to the leader of a shard in either cluster. It does not interpret the request.
//
// A Router repeats a request after a lost connection or a change of leader, so every method must be idempotent or carry a request ID.
package routing
