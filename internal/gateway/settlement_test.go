package gateway

import (
	"cmp"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestSettledEpochNeedsEvidence(t *testing.T) {
	const currentEpoch = 2
	makeConfiguration := func(reason control.Reason) *control.Configuration {
		return &control.Configuration{Epoch: currentEpoch, Epochs: []control.EpochRecord{
			{Epoch: 1, Reason: reason, State: control.EpochUndrained}, {Epoch: currentEpoch, State: control.EpochActive},
		}}
	}
	makeRecord := func(epoch object.Epoch) *object.Record {
		return &object.Record{Content: object.Content{Version: object.Version{Epoch: epoch, Sequence: 1}}}
	}
	makeTombstone := func(flags object.ContentFlags) shardrpc.ObjectReply {
		tombstone := object.NewTombstone(object.Version{Epoch: currentEpoch, Sequence: 1})
		tombstone.Content.Flags = flags
		return shardrpc.ObjectReply{Record: &tombstone}
	}
	photo := object.Key{Name: "photo"}
	undrained, skipped := makeConfiguration(""), makeConfiguration(control.ReasonSkipped)
	for name, test := range map[string]struct {
		configuration *control.Configuration
		bucket        control.Bucket
		cluster       topology.Site // Zero selects the primary.
		key           object.Key    // Zero selects the null version.
		reply         shardrpc.ObjectReply
		isSettled     bool
	}{
		"no undrained epoch":              {configuration: &control.Configuration{Epoch: currentEpoch, DrainedThrough: 1}, isSettled: true},
		"absent key":                      {configuration: undrained},
		"content of the undrained epoch":  {configuration: undrained, reply: shardrpc.ObjectReply{Record: makeRecord(1)}},
		"content of the current epoch":    {configuration: undrained, reply: shardrpc.ObjectReply{Record: makeRecord(currentEpoch)}, isSettled: true},
		"bucket of the current epoch":     {configuration: undrained, bucket: control.Bucket{CreationEpoch: currentEpoch}, isSettled: true},
		"evidence of the shard":           {configuration: undrained, reply: shardrpc.ObjectReply{SettledEpoch: currentEpoch}, isSettled: true},
		"evidence of an earlier epoch":    {configuration: undrained, reply: shardrpc.ObjectReply{SettledEpoch: 1}},
		"evidence under a skipped epoch":  {configuration: skipped, reply: shardrpc.ObjectReply{SettledEpoch: currentEpoch}},
		"content above the skipped epoch": {configuration: skipped, reply: shardrpc.ObjectReply{Record: makeRecord(currentEpoch)}, isSettled: true},
		"undrained epoch of the cluster":  {configuration: undrained, cluster: topology.ClusterA, isSettled: true},
		"skipped epoch of the cluster":    {configuration: skipped, cluster: topology.ClusterA},
		"bucket above the skipped epoch":  {configuration: skipped, bucket: control.Bucket{CreationEpoch: currentEpoch}, isSettled: true},
		"delete of an unversioned key":    {configuration: undrained, reply: makeTombstone(0), isSettled: true},
		"removal of a null version":       {configuration: undrained, key: photo.MakeVersionKey(object.CurrentVersionID), reply: makeTombstone(0)},
		"removal above the skipped epoch": {configuration: skipped, reply: makeTombstone(0)},
		"delete above the skipped epoch":  {configuration: skipped, reply: makeTombstone(object.ContentIsImplicitMarker), isSettled: true},
	} {
		scope := readScope{configuration: test.configuration, bucket: &test.bucket, cluster: cmp.Or(test.cluster, topology.ClusterB)}
		epoch := scope.findRecordEpoch(cmp.Or(test.key, photo), &test.reply)
		if isSettled := epoch >= currentEpoch; isSettled != test.isSettled {
			t.Errorf("%s: the settled epoch is %d in epoch %d, expected isSettled=%t", name, epoch, currentEpoch, test.isSettled)
		}
	}
}
