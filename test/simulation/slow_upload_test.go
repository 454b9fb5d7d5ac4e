package simulation

import (
	"context"
	"fmt"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// slowConnection sends 64 KiB per interval.
type slowConnection struct {
	net.Conn
	interval time.Duration
}

func (c slowConnection) Write(data []byte) (total int, err error) {
	for segment := range slices.Chunk(data, 64<<10) {
		count, err := c.Conn.Write(segment)
		if total += count; err != nil {
			return total, err
		}
		time.Sleep(c.interval)
	}
	return total, nil
}

func (d *deployment) newSlowDriver(bodySize int, interval time.Duration) *workload.Driver {
	options := d.makeWorkloadOptions("videos", func(history.Value) int { return bodySize })
	options.Client.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := d.dialS3(ctx, address)
		return slowConnection{connection, interval}, err
	}
	options.Client.Timeout = time.Minute
	driver, err := workload.NewDriver(options)
	require.NoError(d.t, err)
	d.createBucket(driver)
	return driver
}

func TestCompactFreesInterruptedUploadButNotSlowOne(t *testing.T) {
	for _, isInterrupted := range []bool{false, true} {
		t.Run(fmt.Sprint("isInterrupted=", isInterrupted), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
				driver, nodes := d.newSlowDriver(3*object.ChunkSize/2, 2*time.Second), d.listMachines(topology.ClusterA)
				uploaded := make(chan history.Operation, 1)
				go func() { uploaded <- driver.Execute(workload.Request{Kind: history.Put, Cluster: topology.ClusterA}) }()
				time.Sleep(34 * time.Second)
				if len(nodes[0].listFragmentFiles()) == 0 {
					t.Fatal("the first chunk is not staged")
				}
				if isInterrupted {
					d.crashAndRestart(nodes)
				}
				_, err := d.operator.Compact(t.Context())
				require.NoError(t, err)
				if upload, paths := <-uploaded, nodes[0].listFragmentFiles(); upload.IsAcknowledgedWrite() == isInterrupted || (isInterrupted && len(paths) > 0) {
					t.Errorf("%v left the fragments %v", &upload, paths)
				}
			})
		})
	}
}

func TestSwitchoverDoesNotFailSlowUpload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		driver := d.newSlowDriver(2*object.ChunkSize, 250*time.Millisecond)

		uploaded := make(chan history.Operation, 1)
		go func() { uploaded <- driver.Execute(workload.Request{Kind: history.Put, Cluster: topology.ClusterA}) }()
		time.Sleep(time.Second)
		_, err := d.operator.Switchover(t.Context(), topology.ClusterB)
		require.NoError(t, err)
		returnedAt, upload := driver.GetHistory().GetTime(), <-uploaded
		read := driver.Execute(workload.Request{Kind: history.Get, Cluster: topology.ClusterB})
		if !upload.IsAcknowledgedWrite() || upload.Epoch != 2 || read.Values != upload.Values || returnedAt > upload.End+time.Second {
			t.Fatalf("the switchover returned at %v, with %v and then %v", returnedAt, &upload, &read)
		}
	})
}
