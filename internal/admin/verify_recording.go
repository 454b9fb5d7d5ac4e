package admin

import (
	"context"
	"crypto/rand"
	"errors"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	methodStartRecording transport.Method = 355 + iota
	methodListRecordedKeys
	methodFinishRecording
)

const (
	// recordingTimeout ends a recording whose command has gone.
	recordingTimeout = time.Minute
	// recordingShippingTimeout bounds the wait of one methodListRecordedKeys.
	recordingShippingTimeout = 5 * time.Second
	recordingPollInterval    = 20 * time.Millisecond
)

// recordedKeys is the reply to methodListRecordedKeys.
type recordedKeys struct {
	// IsValid is false if the recording is lost, or if the changes from before it are not yet shipped and swept.
	IsValid bool
	Keys    []object.Key
}

// recordingRequest names a recording. Keys are distinct, and are set only in methodFinishRecording.
type recordingRequest struct {
	ID             string
	AwaitsShipping bool
	Keys           []object.Key
}

// recordingResult is the reply to methodFinishRecording.
type recordingResult struct {
	IsValid         bool
	Total, Selected shard.Digest    // At the start of the recording: of all records, and of those with the requested keys.
	Summaries       []recordSummary // Of the requested keys, now.
}

// recordings holds the shard.ChangeRecorder of each running comparison of digests.
type recordings struct {
	recorders sync.Map // By ID.
}

func (s *Server) handleRecordings() {
	r := new(recordings)
	handleShard(s, methodStartRecording, r.startRecording)
	handleShard(s, methodListRecordedKeys, r.listRecordedKeys)
	handleShard(s, methodFinishRecording, r.finishRecording)
}

// startRecording returns the ID of a new recording, or "" if the shard has no digest yet.
func (r *recordings) startRecording(_ context.Context, led ledShard, _ struct{}) (string, error) {
	recorder, id := led.StartRecorder(), rand.Text()
	if recorder == nil {
		return "", nil
	}
	r.recorders.Store(id, recorder)
	time.AfterFunc(recordingTimeout, func() { r.stopRecording(id) })
	return id, nil
}

func (r *recordings) stopRecording(id string) {
	if recorder, found := r.recorders.LoadAndDelete(id); found {
		recorder.(*shard.ChangeRecorder).Stop()
	}
}

// listRecordedKeys first waits, if the request says so, until the shard has shipped its changes so far and swept its prefix tombstones.
func (r *recordings) listRecordedKeys(ctx context.Context, led ledShard, request recordingRequest) (recordedKeys, error) {
	recorder, found := r.recorders.Load(request.ID)
	if !found {
		return recordedKeys{}, nil
	}
	issued, err := led.ReadVersion()
	for start := time.Now(); request.AwaitsShipping && err == nil; err = wait.Sleep(ctx, recordingPollInterval) {
		status, err := led.GetStatus()
		if err != nil || time.Since(start) >= recordingShippingTimeout {
			return recordedKeys{}, err
		}
		if !issued.After(status.Shipped) && !led.HasUnsweptPrefixes() {
			return recordedKeys{IsValid: true}, nil
		}
	}
	if err != nil {
		return recordedKeys{}, err
	}
	keys, err := recorder.(*shard.ChangeRecorder).ListChangedKeys()
	return recordedKeys{IsValid: err == nil, Keys: keys}, nil
}

func (r *recordings) finishRecording(_ context.Context, led ledShard, request recordingRequest) (result recordingResult, err error) {
	recorder, found := r.recorders.Load(request.ID)
	if !found {
		return result, nil
	}
	defer r.stopRecording(request.ID)
	if result.Total, result.Selected, err = recorder.(*shard.ChangeRecorder).ComputeStartDigests(request.Keys); errors.Is(err, shard.ErrRecordingLost) {
		return recordingResult{}, nil
	}
	var hasher recordHasher
	result.IsValid, result.Summaries = true, make([]recordSummary, len(request.Keys))
	for index := 0; index < len(request.Keys) && err == nil; index++ {
		var record *object.Record
		if record, err = led.GetRecord(request.Keys[index]); record != nil {
			result.Summaries[index] = hasher.summarizeRecord(request.Keys[index], record)
		}
	}
	return result, err
}
