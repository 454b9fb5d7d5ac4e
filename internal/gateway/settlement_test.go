package gateway

import (
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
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
	undrained, skipped := makeConfiguration(""), makeConfiguration(control.ReasonSkipped)
	for name, test := range map[string]struct {
		configuration *control.Configuration
		bucket        control.Bucket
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
	} {
		epoch := computeSettledEpoch(test.configuration, &test.bucket, object.Key{Name: "photo"}, &test.reply)
		if isSettled := epoch >= currentEpoch; isSettled != test.isSettled {
			t.Errorf("%s: the settled epoch is %d in epoch %d, expected isSettled=%t", name, epoch, currentEpoch, test.isSettled)
		}
	}
}
