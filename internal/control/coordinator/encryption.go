package coordinator

import (
	"slices"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// isEncryptionUnrecorded reports whether control.RecordEncryption is due. A member that is down may have plaintext.
func (v *view) isEncryptionUnrecorded() bool {
	c := v.configuration
	mayHavePlaintext := func(node topology.Node) bool { return !v.isAlive(node.ID) || !v.reports[node.ID].HasNoPlaintext }
	return !c.IsEncrypted && c.ClusterVersion >= release.VersionSettledKeys && !slices.ContainsFunc(c.Nodes, mayHavePlaintext)
}
