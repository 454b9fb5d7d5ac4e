package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// fillDiskWhileFragmentsExist leaves m no room for a body until its present fragments are deleted.
func (m *machine) fillDiskWhileFragmentsExist() {
	ctx, paths := m.deployment.t.Context(), m.listFragmentFiles()
	m.setAvailableBytes(reserveBytes / 4)
	go func() {
		for wait.Sleep(ctx, time.Second) == nil {
			if !slices.ContainsFunc(m.listFragmentFiles(), func(path string) bool { return slices.Contains(paths, path) }) {
				m.setAvailableBytes(diskBytes / 2)
				return
			}
		}
	}()
}

func checkPrimaryHasShipped(status *admin.Status) error {
	if count := status.Clusters[status.Primary].BacklogObjects; count == nil || *count > 0 {
		return fmt.Errorf("the backlog of cluster %s is not empty", status.Primary)
	}
	return nil
}

func TestRetainedCopiesLeaveRoomForLiveObjects(t *testing.T) {
	runErasureTest(t, func(f *erasureFixture) {
		heal := f.cutRoutes(isBetweenClusters)
		f.putObject("video", object.ChunkSize+1)
		for _, m := range f.listMachines(topology.ClusterA) {
			m.fillDiskWhileFragmentsExist()
		}
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		f.sendRequest(topology.ClusterB, s3client.Request{Method: http.MethodDelete, Key: "video"})
		f.putObject("replacement", object.ChunkSize+1)
		heal()
		violation := f.waitForStatus(checkPrimaryHasShipped)

		require.Value(f.operator.Submit(f.t.Context(), control.ChangeSettings{Retention: new(time.Second)}))
		require.NoError(f.t, f.waitForStatus(checkPrimaryHasShipped))
		knownbug.ExpectFailure(f.t, "storage-K15", violation)
	})
}
