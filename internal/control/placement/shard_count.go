package placement

import "fmt"

// DescribeShardShortage returns a sentence if nodeCount nodes of one cluster have outgrown shardCount, and otherwise an empty string.
// Each shard has one leader, so further nodes take no share of the leaders' work, and beyond ReplicaCount times as many none of the index.
func DescribeShardShortage(nodeCount, shardCount int) string {
	if nodeCount <= max(shardCount, ReplicaCount) {
		return ""
	}
	sentence := fmt.Sprintf("With %d nodes and %d shards, %d of the nodes lead no shard", nodeCount, shardCount, nodeCount-shardCount)
	if idleCount := nodeCount - ReplicaCount*shardCount; idleCount > 0 {
		sentence += fmt.Sprintf(", and %d store no replica", idleCount)
	}
	return sentence + "."
}
