package workload

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

// ClientOptions configures RunClients.
type ClientOptions struct {
	ClientCount int
	KeyCount    int
	Seed        uint64
	// Interval is the mean sleep of a client between two requests. It must be positive.
	Interval time.Duration
	// Kinds is sampled uniformly. It defaults to every kind, weighted so that most keys exist.
	Kinds []history.Kind
}

var defaultKinds = []history.Kind{
	history.Put, history.Put, history.PutWithMetadata, history.PutWithMetadata, history.MultipartPut, history.Copy,
	history.Delete, history.Delete, history.BatchDelete,
	history.PutTags, history.PutTags, history.DeleteTags, history.PutACL, history.PutACL, history.ReplaceHeaders,
	history.BoundPutTags, history.BoundPutACL, history.BoundReplaceHeaders,
	history.Get, history.Get, history.Get, history.Get, history.Get, history.Get, history.Head, history.GetTags, history.GetACL,
}

// DrawKind returns a random one of every kind, weighted so that most keys exist.
func DrawKind(random *rand.Rand) history.Kind { return defaultKinds[random.IntN(len(defaultKinds))] }

// RunClients runs closed-loop clients on a few shared keys until ctx ends, for
// fault tests. Each client follows the cluster that last acknowledged its write,
// but sends a third of its reads and a tenth of its writes to the other one.
func (d *Driver) RunClients(ctx context.Context, options ClientOptions) {
	if options.Kinds == nil {
		options.Kinds = defaultKinds
	}
	var clients sync.WaitGroup
	for index := range options.ClientCount {
		clients.Go(func() { d.runClient(ctx, options, rand.New(rand.NewPCG(options.Seed, uint64(index)))) })
	}
	clients.Wait()
}

func (d *Driver) runClient(ctx context.Context, options ClientOptions, random *rand.Rand) {
	primary := topology.ClusterA
	for ctx.Err() == nil {
		request := Request{
			Kind:    options.Kinds[random.IntN(len(options.Kinds))],
			Key:     uint32(random.IntN(options.KeyCount)),
			Cluster: primary,
			Node:    random.IntN(1 << 16),
		}
		if random.IntN(10) == 0 || (!request.Kind.IsWrite() && random.IntN(4) == 0) {
			request.Cluster = primary.GetPeer()
		}
		if operation := d.Execute(request); operation.IsAcknowledgedWrite() {
			primary = operation.Cluster
		} else if request.Kind.IsWrite() && request.Cluster == primary && !operation.Outcome.IsAnswer() {
			primary = primary.GetPeer()
		}
		time.Sleep(time.Duration(random.Int64N(2 * int64(options.Interval))))
	}
}
