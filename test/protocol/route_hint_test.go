package protocol

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/routehint"
	"github.com/epochstore/epochstore/internal/topology"
)

func checkRouteHints(c client) {
	const key = "ünï/a b+c"
	acceptHint := []string{routehint.RequestHeader, routehint.FormatVersion}
	c.putObject(key, "content")
	nodes, hintCount := c.cluster.ListNodes(topology.ClusterA), 0
	for index, node := range nodes {
		c := c.withNode(topology.ClusterA, index)
		c.send("GET", escapeKey(key), "").expectStatus(200).expectHeader(routehint.ResponseHeader, "")
		c.send("GET", escapeKey(key), "", routehint.RequestHeader, "2").expectStatus(200).expectHeader(routehint.ResponseHeader, "")
		for _, target := range []string{escapeKey(key), "missing"} {
			c.withUser(user{}).send("GET", target, "", acceptHint...).expectStatus(403).expectHeader(routehint.ResponseHeader, "")
		}
		header := c.send("GET", escapeKey(key), "", acceptHint...).expectStatus(200).header.Get(routehint.ResponseHeader)
		if header == "" {
			continue
		}
		hintCount++
		if hint, err := routehint.Parse(header); err != nil || hint.Leader == node || hint.Shard != topology.FindShard(object.Key{Bucket: hint.Bucket, Name: key}, hint.ShardCount) {
			c.t.Errorf("node %s sent the hint %q, expected the key's shard and another node", node, header)
		}
	}
	if hintCount == 0 {
		c.t.Error("no node sent a hint")
	}
}
