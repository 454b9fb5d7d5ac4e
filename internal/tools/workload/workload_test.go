package workload

import (
	"context"
	"math"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/tools/history"
)

func TestMixHasTheStatedSharesOverAllPartitions(t *testing.T) {
	const drawCount, hotKeyCount, partitionCount = 400_000, 75_000, 3
	counts, writtenKeys := map[history.Kind]float64{}, map[uint32]bool{}
	var writeCount, hottestDeleteCount float64
	for index := range partitionCount {
		partition := Partition{Index: index, Count: partitionCount}
		mix := NewMix(MixOptions{Partition: partition, HotKeyCount: hotKeyCount, FirstNewKey: uint32(partition.GetShare(hotKeyCount))})
		for range drawCount {
			request, isOwned := mix.Draw(WritesAndReads)
			if !isOwned {
				continue
			}
			counts[request.Kind]++
			if key := partition.GetGlobalKey(request.Key); request.Kind.IsWrite() {
				writeCount++
				writtenKeys[key] = true
				if key == 0 && request.Kind == history.Delete {
					hottestDeleteCount++
				}
			}
		}
	}
	expectedShares := map[history.Kind]float64{
		history.Put: 0.5, history.Delete: 0.15, history.PutTags: 0.1, history.ReplaceHeaders: 0.1, history.PutACL: 0.15, history.Get: 1.0 / 3,
	}
	for kind, expected := range expectedShares {
		if share := counts[kind] / writeCount; math.Abs(share-expected) > 0.01 {
			t.Errorf("%v: %.3f per write, expected %.3f", kind, share, expected)
		}
	}
	if rate := GetRequestRate(writeCount); math.Abs(rate/drawCount-1) > 0.01 {
		t.Errorf("%d draws yielded %.0f writes", drawCount, writeCount)
	}
	if float64(len(writtenKeys)) < writeCount/2 {
		t.Errorf("%.0f writes changed %d objects, expected at least half as many", writeCount, len(writtenKeys))
	}
	// The sum of 1/rank^0.99 over 75,000 ranks is 12.46, and 14% of writes delete a hot key.
	if share := hottestDeleteCount / writeCount; math.Abs(share/(0.14/12.46)-1) > 0.1 {
		t.Errorf("%.4f of writes deleted the hottest key", share)
	}
}

func TestIdentifyBodyDetectsAnyChange(t *testing.T) {
	const write, size = 7, 2*patternSize + 10
	pattern := NewBodyPattern()
	getBodySize := func(history.Value) int { return size }
	body := pattern.appendBody(nil, write, size)
	if value := pattern.identifyBody(body, getBodySize); value != write {
		t.Errorf("intact body: value %d, expected %d", value, write)
	}
	for _, changed := range [][]byte{nil, body[:size-1], append(body[:size:size], 0)} {
		if value := pattern.identifyBody(changed, getBodySize); value != history.CorruptValue {
			t.Errorf("body of %d bytes: value %d, expected CorruptValue", len(changed), value)
		}
	}
	for _, index := range []int{0, MinBodySize, patternSize, size - 1} {
		body[index]++
		if value := pattern.identifyBody(body, getBodySize); value != history.CorruptValue {
			t.Errorf("changed byte %d: value %d, expected CorruptValue", index, value)
		}
		body[index]--
	}
}

func TestOpenLoopKeepsItsScheduleWhileRequestsStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		driver := &Driver{history: history.New()}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second+time.Microsecond)
		defer cancel()
		var mutex sync.Mutex
		onTimeCount := 0
		driver.RunOpenLoop(ctx, 1000, func() (Request, bool) { return Request{}, true }, func(request Request) {
			mutex.Lock()
			if request.ScheduledTime == driver.history.GetTime() {
				onTimeCount++
			}
			mutex.Unlock()
			time.Sleep(time.Minute)
		})
		if onTimeCount != 1000 {
			t.Errorf("%d requests were sent on time, expected 1000", onTimeCount)
		}
	})
}

func TestMixDrawsOnlyTheSelectedRequests(t *testing.T) {
	mix := NewMix(MixOptions{Partition: Partition{Count: 1}, HotKeyCount: 100, FirstNewKey: 100})
	for _, selection := range []Selection{OnlyWrites, OnlyReads} {
		for range 1000 {
			if request, _ := mix.Draw(selection); request.Kind.IsWrite() != (selection == OnlyWrites) {
				t.Fatalf("selection %d yielded a request of kind %v", selection, request.Kind)
			}
		}
	}
}
