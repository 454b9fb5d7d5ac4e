package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestAnswerRetainsOnlyTheOfferedObject(t *testing.T) {
	const a, b = topology.ClusterA, topology.ClusterB
	for name, hasLaterUpload := range map[string]bool{"later upload": true, "earlier edit": false} {
		t.Run(name, func(t *testing.T) {
			pair := newTestPair(t)
			pair.logEpoch(a)
			pair.write(a, OperationPut, 0, 0)
			pair.send(a)
			pair.deliver(0)
			pair.acknowledge(0)
			pair.write(a, OperationPut, 0, 0)
			pair.epoch++
			pair.logEpoch(b)
			if !hasLaterUpload {
				pair.write(b, OperationEdit, object.TagsRegister, 0)
			}
			pair.write(b, OperationEdit, object.TagsRegister, EditBound)
			pair.send(a)
			pair.send(b)
			pair.deliver(1)
			pair.deliver(2)
			if hasLaterUpload {
				pair.write(b, OperationPut, 0, 0)
			}
			offer := pair.messages[2]
			offer.acknowledge.AddOffered(offer.acknowledge.From, new(offer.merge.Offers[0].Record.GetVersions()))
			pair.acknowledge(2)
			pair.sides[b].requireRetained(2, pair.writes[0].body)
		})
	}
}
