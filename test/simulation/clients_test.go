package simulation

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	clientTimeout     = 30 * time.Second
	clientsPerCluster = 8
	// maxReplyDelay bounds the time from a lease check to the reply. Computation
	// takes no virtual time, and clients have no network delay.
	maxReplyDelay = 10 * time.Millisecond

	// Hot keys make operations race. The other keys come into use one by one and
	// are then left alone, so that no later write hides a lost one.
	hotKeyCount    = 4
	newKeyInterval = 100 * time.Millisecond
	recentKeyCount = 80
)

func (d *deployment) makeWorkloadOptions(bucket string, getBodySize func(history.Value) int) workload.Options {
	options := workload.Options{
		RevalidatesDates: true,

		Endpoints: map[topology.Site][]string{},
		Client: s3client.Options{
			Credentials: s3client.Credentials{AccessKeyID: d.config.Root.AccessKey, SecretAccessKey: d.config.Root.SecretKey},
			Timeout:     clientTimeout,
			Dial:        d.dialS3,
		},
		Bucket:      bucket,
		GetBodySize: getBodySize,
	}
	for _, site := range topology.Clusters {
		options.Endpoints[site] = d.config.GetEndpoints(site)
	}
	return options
}

// newDriver returns a driver whose bucket exists.
func (d *deployment) newDriver(getBodySize func(history.Value) int) *workload.Driver {
	driver, err := workload.NewDriver(d.makeWorkloadOptions("simulation", getBodySize))
	require.NoError(d.t, err)
	d.createBucket(driver)
	return driver
}

func (d *deployment) createBucket(driver *workload.Driver) {
	d.t.Cleanup(driver.CloseIdleConnections)
	require.NoError(d.t, d.waitForStatus(func(status *admin.Status) error { return driver.CreateBucket(status.Primary) }))
}

func (d *deployment) dialS3(ctx context.Context, address string) (net.Conn, error) {
	name, _, _ := strings.Cut(address, ":")
	id, err := topology.ParseNodeID(name)
	if err != nil {
		return nil, err
	}
	return d.network.GetHost(transport.Operator).DialAddress(ctx, id, address)
}

// drawBodySize mixes small bodies with some that are too large to be attached to an
// offer and a few that span chunks.
func drawBodySize(write history.Value) int {
	random := rand.New(rand.NewPCG(uint64(write), 0))
	switch draw := random.IntN(1000); {
	case draw < 1:
		return 2*object.ChunkSize + random.IntN(2*object.ChunkSize)
	case draw < 3:
		return object.ChunkSize + random.IntN(2)
	case draw < 20:
		return 64<<10 + random.IntN(16<<10)
	}
	return workload.MinBodySize + random.IntN(2<<10)
}

// startClients sends requests to every node, whatever its role, until the
// returned function is called.
func startClients(driver *workload.Driver, seeds *rand.Rand) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for _, site := range topology.Clusters {
		for node := range clientsPerCluster {
			random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
			clients.Go(func() {
				for ctx.Err() == nil {
					key := random.IntN(hotKeyCount)
					if random.IntN(3) > 0 {
						age := random.IntN(recentKeyCount) >> random.IntN(5)
						key = hotKeyCount + recentKeyCount + int(driver.GetHistory().GetTime()/newKeyInterval) - age
					}
					maxDelay := 500 * time.Millisecond
					if driver.Execute(workload.Request{Kind: workload.DrawKind(random), Key: uint32(key), Cluster: site, Node: node}).IsPrimary {
						maxDelay = 150 * time.Millisecond
					}
					time.Sleep(drawDuration(random, 0, maxDelay))
				}
			})
		}
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// waitUntilServing returns when every replica votes and each node of the
// primary acknowledges a write.
func (d *deployment) waitUntilServing(driver *workload.Driver) error {
	return d.waitForStatus(func(status *admin.Status) error {
		if err := chaos.CheckReplicated(status); err != nil {
			return err
		}
		for _, m := range d.listMachines(status.Primary) {
			if operation := driver.Execute(workload.Request{Kind: history.Put, Cluster: status.Primary, Node: m.id.GetIndex()}); !operation.IsAcknowledgedWrite() {
				return fmt.Errorf("the primary failed a write: %v", &operation)
			}
		}
		return nil
	})
}

// readFinalState waits for both backlogs to drain, reads every key on both
// clusters and compares the clusters record by record.
func (d *deployment) readFinalState(driver *workload.Driver) error {
	if err := d.waitUntilServing(driver); err != nil {
		return err
	}
	if err := d.waitForStatus(chaos.CheckDrained); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
	defer cancel()
	if err := driver.ReadFinalState(ctx, clientsPerCluster); err != nil {
		return fmt.Errorf("read the final state: %w", err)
	}
	result, err := d.admin.Verify(ctx, admin.VerifyOptions{Bodies: true})
	if err == nil && !result.Agree {
		return fmt.Errorf("the clusters differ: %+v; bodies: %+v", result.Differences, result.Bodies)
	}
	return err
}

// checkHistory checks convergence and the driver's history. Writes must have ended.
func (d *deployment) checkHistory(driver *workload.Driver) history.Report {
	d.logEvent("check the history at %v on its clock", driver.GetHistory().GetTime())
	err := d.readFinalState(driver)
	if err != nil {
		d.t.Error(err)
	}
	report := history.Check(driver.GetHistory(), history.Options{SearchLinearizations: true, CheckDates: true, SkipFinalState: err != nil, MaxReplyDelay: maxReplyDelay})
	if err := report.GetError(); err != nil {
		d.t.Error(err)
	}
	if d.t.Failed() {
		var text strings.Builder
		require.NoError(d.t, driver.GetHistory().WriteText(&text))
		d.saveArtifact("history.txt", []byte(text.String()))
	}
	return report
}
