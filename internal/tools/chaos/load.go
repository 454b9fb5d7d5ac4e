package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	bucketName         = "chaos"
	purgesBucketName   = "chaos-purges"
	versionsBucketName = "chaos-versions"
	// clientTimeout outlasts every pause, so that a late reply is recorded.
	clientTimeout     = 20 * time.Second
	clientsPerCluster = 15
	meanClientDelay   = 8 * time.Millisecond
	// meanStandbyDelay keeps the CPU for the primary, where requests do more.
	meanStandbyDelay     = 50 * time.Millisecond
	finalReadConcurrency = 16

	// Hot keys make operations race. The other keys come into use one by one,
	// stay in use across a failover, and are then left alone, so that no later
	// write hides a lost one.
	hotKeyCount    = 8
	newKeyInterval = 10 * time.Millisecond
	freshKeyCount  = 20
	recentKeyCount = 900
)

// load is the set of clients of one run. Each client stays with one node,
// whatever its role, so a stalled node holds up only its own clients and a
// fenced one is probed all the time.
type load struct {
	seed         uint64
	driver       *workload.Driver
	clients      map[topology.Site][]*s3client.Client
	purges       *workload.PurgeLoad
	versions     *workload.VersionLoad
	options      workload.Options
	mirrors      []*workload.Mirror
	conditional  *conditionalLoad
	racedBuckets []string // Those that acknowledged an upload; owned by raceBucketDeletions.
}

func newLoad(cluster *devcluster.Cluster, seed uint64) (*load, error) {
	root := cluster.GetConfig().Root
	options := workload.Options{
		Endpoints:   map[topology.Site][]string{},
		Client:      s3client.Options{Credentials: s3client.Credentials{AccessKeyID: root.AccessKey, SecretAccessKey: root.SecretKey}, Timeout: clientTimeout},
		Bucket:      bucketName,
		GetBodySize: getBodySize,

		RevalidatesDates: true,
	}
	l := &load{seed: seed, options: options, clients: map[topology.Site][]*s3client.Client{}}
	for _, site := range topology.Clusters {
		options.Endpoints[site] = cluster.GetEndpoints(site)
		for _, endpoint := range options.Endpoints[site] {
			client, err := s3client.New(endpoint, options.Client)
			if err != nil {
				return nil, err
			}
			l.clients[site] = append(l.clients[site], client)
		}
	}
	var err error
	if l.driver, err = workload.NewDriver(options); err != nil {
		return nil, err
	}
	l.conditional = &conditionalLoad{clock: l.driver.GetHistory()}
	options.Bucket = purgesBucketName
	if l.purges, err = workload.NewPurgeLoad(options); err != nil {
		return nil, err
	}
	options.Bucket = versionsBucketName
	if l.versions, err = workload.NewVersionLoad(options); err != nil {
		return nil, err
	}
	return l, errors.Join(l.driver.CreateBucket(topology.ClusterA), l.purges.CreateBucket(topology.ClusterA), l.versions.CreateBucket(topology.ClusterA))
}

func (l *load) close() {
	l.driver.CloseIdleConnections()
	l.purges.CloseIdleConnections()
	l.versions.CloseIdleConnections()
	for _, clients := range l.clients {
		for _, client := range clients {
			client.CloseIdleConnections()
		}
	}
}

// getBodySize mixes small bodies with some that are too large to be attached to an
// offer and a few that span chunks.
func getBodySize(write history.Value) int {
	random := rand.New(rand.NewPCG(uint64(write), 0))
	switch draw := random.IntN(1000); {
	case draw < 1:
		return 4*object.ChunkSize + random.IntN(16*object.ChunkSize)
	case draw < 5:
		return object.ChunkSize - 1 + random.IntN(3)*random.IntN(object.ChunkSize)
	case draw < 20:
		return 64<<10 + random.IntN(128<<10)
	}
	return workload.MinBodySize + random.IntN(2<<10)
}

// run sends requests until ctx ends, and waits for their replies.
func (l *load) run(ctx context.Context) {
	var clients sync.WaitGroup
	seeds := rand.New(rand.NewPCG(l.seed, 1))
	startClient := func(sendRequest func(*rand.Rand) (isPrimary bool)) {
		random := rand.New(rand.NewPCG(seeds.Uint64(), 0))
		clients.Go(func() {
			for ctx.Err() == nil {
				delay := meanStandbyDelay
				if sendRequest(random) {
					delay = meanClientDelay
				}
				time.Sleep(time.Duration(random.Int64N(2 * int64(delay))))
			}
		})
	}
	for _, site := range topology.Clusters {
		for node := range clientsPerCluster {
			startClient(func(random *rand.Rand) bool {
				return l.driver.Execute(workload.Request{Kind: workload.DrawKind(random), Key: l.drawKey(random), Cluster: site, Node: node}).IsPrimary
			})
		}
		for _, client := range l.clients[site] {
			startClient(func(random *rand.Rand) bool { return l.conditional.updateKey(client, random) })
		}
	}
	clients.Go(func() { l.purges.Run(ctx, l.seed) })
	clients.Go(func() { l.versions.Run(ctx, l.seed) })
	for index, mirror := range l.mirrors {
		clients.Go(func() { mirror.Run(ctx, l.seed+uint64(index)) })
	}
	l.raceBucketDeletions(ctx, seeds)
	clients.Wait()
}

func (l *load) drawKey(random *rand.Rand) uint32 {
	newest := int(l.driver.GetHistory().GetTime() / newKeyInterval)
	window := recentKeyCount
	switch random.IntN(4) {
	case 0:
		return uint32(random.IntN(hotKeyCount))
	case 1:
		window = freshKeyCount
	}
	return uint32(hotKeyCount + newest - random.IntN(min(window, newest+1)))
}

// writeThroughEveryNode returns nil if each given node of cluster acknowledges a write.
func (l *load) writeThroughEveryNode(nodes []topology.NodeID) error {
	for _, node := range nodes {
		if node.GetIndex() >= len(l.clients[node.GetSite()]) {
			continue // It was added during the run.
		}
		operation := l.driver.Execute(workload.Request{Kind: history.Put, Cluster: node.GetSite(), Node: node.GetIndex()})
		if !operation.IsAcknowledgedWrite() {
			return fmt.Errorf("node %s does not acknowledge a write: %s", node, operation.String())
		}
	}
	return nil
}

// retryOnEveryNode tries the nodes of site in turn until attempt succeeds. Some may have been replaced.
func (l *load) retryOnEveryNode(ctx context.Context, site topology.Site, attempt func(*s3client.Client) error) error {
	return retryUntilSuccess(ctx, func() (err error) {
		for _, client := range l.clients[site] {
			if err = attempt(client); err == nil {
				break
			}
		}
		return err
	})
}
