// Package pull merges the objects that users ask for ahead of the drain that would bring them.
//
// The peer ships its purges before it sends the filter of its dirty keys. A record whose body is too large
// for a pull is stored as pending until the body arrives. While a pull has outlasted MaxPullWait, the shard's
// further pulls leave bodies over 8 KiB to the content pipeline.
//
// Each node of the primary probes its shards' peers every 100 ms. If the peer's shard
//
//   - has a reachable leader, or a reachable majority that had one within 1.5 s, a request waits for its pull;
//   - has sent no byte for 400 ms, a request does not wait, and reports an incomplete pull;
//   - has had no leader since the failover, a request does not pull;
//   - answers probes, but served no pull while a request waited for MaxPullWait, it is stalled. A request
//     then starts its pull, but waits only if no other is in flight. The first timely pull ends the stall.
package pull
