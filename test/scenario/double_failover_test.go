package scenario

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// The capped link needs 24 s for the videos of one cluster, so a drain can be interrupted in the middle.
const (
	videoCount   = 12
	videoSize    = 2 << 20
	slowLinkRate = 1 << 20
)

// uploadVideos adds large objects to the backlog of site, and their states to expected.
func (f *fixture) uploadVideos(site topology.Site, expected map[string]objectState) {
	f.t.Helper()
	for index := range videoCount {
		key := fmt.Sprintf("video/%s%06d", site, index)
		expected[key] = objectState{body: strings.Repeat(key, videoSize/len(key))}
		f.applyChanges(site, key, uploadObject(expected[key].body))
	}
}

// Here a, b and a again are primary while their clocks are 30 s apart and both backlogs are partly drained.
func TestTwoFailoversWithSkewedClocks(t *testing.T) {
	t.Parallel()
	for _, offset := range []time.Duration{-30 * time.Second, 30 * time.Second} {
		t.Run(fmt.Sprint("clock of b at ", offset), func(t *testing.T) {
			runInBothOrders(t, func(t *testing.T, isDrainFirst bool) { testTwoFailovers(t, offset, isDrainFirst) })
		})
	}
}

func testTwoFailovers(t *testing.T, clockOffset time.Duration, isDrainFirst bool) {
	f := startFixture(t)
	checkMirror := f.StartMirror(bucket)
	f.SetClockOffset(clusterB, clockOffset)
	first, second, third := uploadObject("epoch 1"), uploadObject("epoch 2"), uploadObject("epoch 3")
	video := strings.Repeat("v", videoSize)
	cases := []struct {
		changesByEpoch [3][]change
		expected       objectState
	}{
		{[3][]change{{first}, {second}, {third}}, objectState{body: "epoch 3"}},
		{[3][]change{{first}, {second}, nil}, objectState{body: "epoch 2"}},
		{[3][]change{{first}, {deleteObject}, nil}, objectState{}},
		{[3][]change{{uploadObject(video)}, {deleteObject}, nil}, objectState{}},
		{[3][]change{{deleteObject}, {second}, {deleteObject}}, objectState{}},
		{[3][]change{nil, {uploadObject(video)}, {deleteObject}}, objectState{}},
		{[3][]change{{first}, {deleteObject}, {third}}, objectState{body: "epoch 3"}},
		{[3][]change{{first}, {uploadObject(video)}, {setTag("3")}}, objectState{body: video, tag: "3"}},
		{[3][]change{{first}, {second, setTag("2"), setACL("public-read")}, {setACL("private")}}, objectState{body: "epoch 2", tag: "2"}},
	}
	expected := map[string]objectState{}
	writeEpoch := func(epoch object.Epoch) {
		for index, test := range cases {
			key := fmt.Sprint("case", index)
			f.applyChanges(topology.GetOwner(epoch), key, test.changesByEpoch[epoch-1]...)
			expected[key] = test.expected
		}
	}

	f.CutLink()
	writeEpoch(1)
	f.uploadVideos(clusterA, expected)
	f.StopCluster(clusterA)
	f.FailOver(clusterB)
	writeEpoch(2)
	f.uploadVideos(clusterB, expected)
	f.BootCluster(clusterA)

	var before struct{ a, b int }
	f.WaitUntil("both backlogs are known", func() bool {
		status := f.GetStatus()
		before.a, before.b = status.GetBacklog(clusterA), status.GetBacklog(clusterB)
		return before.a > 0 && before.b > 0
	})
	f.SetLinkRate(slowLinkRate)
	f.HealLink()
	f.WaitUntil("both backlogs have shrunk", func() bool {
		status := f.GetStatus()
		a, b := status.GetBacklog(clusterA), status.GetBacklog(clusterB)
		return a >= 0 && a < before.a && b >= 0 && b < before.b
	})
	f.CutLink()
	f.SetLinkRate(0)
	f.FailOver(clusterA)
	if status := f.GetStatus(); status.Epoch != 3 || !slices.Equal(status.UndrainedEpochs, []object.Epoch{1, 2}) {
		t.Fatalf("status is %+v, expected epoch 3 with epochs 1 and 2 undrained", status)
	}

	if isDrainFirst {
		f.HealLink()
		f.WaitUntilDrained()
	}
	writeEpoch(3)
	f.HealLink()
	f.requireRefusal(clusterB, "refused")
	f.requireConvergence(expected)
	checkMirror()
}
