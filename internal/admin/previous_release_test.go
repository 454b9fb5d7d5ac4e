package admin

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestPurgeSelectsANodeThatChecksThePolicy(t *testing.T) {
	reports := newHealthyReportSet()
	responses := map[topology.NodeID]nodeResponse{}
	for _, node := range reports.Nodes {
		responses[node.ID] = nodeResponse{report: reports.reports[node.ID.String()]}
	}
	taken := newSnapshot(reports.deployment, responses)

	reports.reports["b0"].ChecksPurgePolicy = true
	if node, err := taken.selectPurgeNode(false); err == nil || !strings.Contains(err.Error(), "--override-policy") {
		t.Errorf("with a primary of the previous release, selected %v with error %v, expected a refusal", node, err)
	}
	if node, err := taken.selectPurgeNode(true); err != nil || node.GetSite() != topology.ClusterA {
		t.Errorf("with the policy overridden, selected %v with error %v, expected a node of a", node, err)
	}
	reports.reports["a2"].ChecksPurgePolicy = true
	if node, err := taken.selectPurgeNode(false); err != nil || node.String() != "a2" {
		t.Errorf("selected %v with error %v, expected the upgraded node a2", node, err)
	}
}

func TestRestoreChecksItsBucketsBeforeItCallsANode(t *testing.T) {
	_, err := NewClient(nil, nil).RestoreObject(t.Context(), gateway.Restoration{Bucket: "photos", NewBucket: "recovered"})
	if err == nil || !strings.Contains(err.Error(), "--to-bucket") {
		t.Errorf("RestoreObject returned %v, expected a refusal of --to-bucket", err)
	}
}
