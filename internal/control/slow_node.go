package control

import (
	"slices"

	"github.com/epochstore/epochstore/internal/topology"
)

// Symptom names the latency in which a node is an outlier.
type Symptom string

// The symptoms.
const (
	SymptomRoundTrip Symptom = "round_trip" // The node's processors or its network.
	SymptomSync      Symptom = "sync"       // The disk of its log.
)

// SlowNode is a node that answers much later than the rest of its cluster. It keeps
// its replicas, but gets no work that another node can do.
type SlowNode struct {
	Node    topology.NodeID `json:"node"`
	Symptom Symptom         `json:"symptom"`
}

// GetSymptom returns why node is slow, or the empty Symptom if it is not.
func (h Health) GetSymptom(node topology.NodeID) Symptom { return FindSymptom(h.SlowNodes, node) }

// FindSymptom returns the symptom of node in slowNodes, or the empty Symptom.
func FindSymptom(slowNodes []SlowNode, node topology.NodeID) Symptom {
	if index := slices.IndexFunc(slowNodes, func(slow SlowNode) bool { return slow.Node == node }); index >= 0 {
		return slowNodes[index].Symptom
	}
	return ""
}

// ListSlowNodeIDs returns the IDs of SlowNodes.
func (h Health) ListSlowNodeIDs() (ids []topology.NodeID) {
	for _, slow := range h.SlowNodes {
		ids = append(ids, slow.Node)
	}
	return ids
}
