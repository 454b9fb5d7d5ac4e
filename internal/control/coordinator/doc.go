// Package coordinator runs the control plane of a node. It keeps the node's
// Raft groups in step with the configuration and, on the control leader, makes
// the decisions that depend on time and on the health of nodes.
//
// The coordinator keeps no state that a new leader needs. Each decision is a
// function of the configuration and the nodes' latest reports, and becomes a
// command that the state machine checks again.
//
// # Slow nodes
//
// A node is slow after 2.5 s at 2.5 times its cluster's median of one latency, if it also exceeds that median by:
//
//   - for round trips, four times the median, but at least 5 ms and at most 12 ms;
//   - for log syncs, four times the median, but at least 20 ms and at most 100 ms;
//   - for the processor wait, 6 ms for a timer, or on Linux 1.5 ms for each millisecond that the node runs.
//
// In a cluster that is sending a drain, half of each excess suffices. A node is busy instead if its
// traffic is 1.2 times both the median and the most that it has served at a normal latency.
package coordinator
