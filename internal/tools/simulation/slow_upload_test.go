package simulation

import (
	"context"
	"net"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// slowConnection sends 64 KiB every 250 ms.
type slowConnection struct{ net.Conn }

func (c slowConnection) Write(data []byte) (total int, err error) {
	for segment := range slices.Chunk(data, 64<<10) {
		count, err := c.Conn.Write(segment)
		if total += count; err != nil {
			return total, err
		}
		time.Sleep(250 * time.Millisecond)
	}
	return total, nil
}

func TestSwitchoverDoesNotFailSlowUpload(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeployment(t, layout{nodeCount: 3, shardCount: 1, repairDelay: control.DefaultRepairDelay})
		options := d.makeWorkloadOptions("videos", func(history.Value) int { return 2 * object.ChunkSize })
		options.Client.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := d.dialS3(ctx, address)
			return slowConnection{connection}, err
		}
		driver, err := workload.NewDriver(options)
		requireNoError(t, err)
		d.createBucket(driver)

		uploaded := make(chan history.Operation, 1)
		go func() { uploaded <- driver.Execute(workload.Request{Kind: history.Put, Cluster: topology.ClusterA}) }()
		time.Sleep(time.Second)
		_, err = d.operator.Switchover(t.Context(), topology.ClusterB)
		requireNoError(t, err)
		returnedAt, upload := driver.GetHistory().GetTime(), <-uploaded
		read := driver.Execute(workload.Request{Kind: history.Get, Cluster: topology.ClusterB})
		if !upload.IsAcknowledgedWrite() || upload.Epoch != 2 || read.Values != upload.Values || returnedAt > upload.End+time.Second {
			t.Fatalf("the switchover returned at %v, with %v and then %v", returnedAt, &upload, &read)
		}
	})
}
