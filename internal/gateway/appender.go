package gateway

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	minAppendedBodySize = 16 << 10
	appendablePackSize  = 32 << 20
	maxOpenPackAge      = time.Minute
)

// stripeInterval is the time for which a stripe collects bodies. Zero disables appendable packs, which
// are a prototype without repair, scrubbing or sealing by a new leader (journal/appendable-packs.md).
var stripeInterval, _ = time.ParseDuration(os.Getenv("EPOCHSTORE_STRIPE_INTERVAL"))

// appender appends the bodies of one shard to its open pack, with group commit.
type appender struct {
	mutex sync.Mutex
	open  *openPack
}

type openPack struct {
	layout    pack.Layout // With every stripe that has been cut.
	openedAt  time.Time
	manifest  shard.Manifest
	bodyCount int64
	filling   *stripe
	last      *stripe        // The latest that has been cut.
	writes    sync.WaitGroup // Those that may still refer to the pack.
}

type stripe struct {
	data    []byte
	durable chan struct{} // Closed once this stripe and all earlier ones are durable, or err is set.
	layout  pack.Layout
	err     error
}

// appendBody returns the location of a durable copy of body. Unless it fails, the caller calls release after its write.
func (g *Gateway) appendBody(ctx context.Context, target *packTarget, key shard.BodyKey, body []byte) (_ *shard.PackedBody, release func(), _ error) {
	extent := pack.Extent{Length: uint32(len(body)), CRC: object.ComputeCRC(body)}
	a := &target.appender
	a.mutex.Lock()
	if a.open == nil {
		number, err := target.Reserve(ctx)
		var layout pack.Layout
		if err == nil {
			layout, err = g.packs.CreateAppendable(ctx, shard.MakePackID(target.address.Shard, number))
		}
		if err != nil {
			a.mutex.Unlock()
			return nil, nil, err
		}
		a.open = &openPack{layout: layout, openedAt: time.Now()}
	}
	p := a.open
	if p.filling == nil {
		p.filling = &stripe{durable: make(chan struct{}), data: make([]byte, 0, 2*len(body))}
		time.AfterFunc(stripeInterval, func() { g.writeStripe(context.WithoutCancel(ctx), target, p) })
	}
	s, start := p.filling, len(p.filling.data)
	s.data = append(s.data, body...)
	extent.Pack, extent.Offset, extent.Key = p.layout.ID.Number, uint32(p.layout.Size)+uint32(start), pack.Encrypt(s.data[start:], s.data[start:])
	p.manifest.Add(key)
	p.bodyCount++
	p.writes.Add(1)
	a.mutex.Unlock()
	if <-s.durable; s.err != nil {
		p.writes.Done()
		return nil, nil, s.err
	}
	commit := shard.CommitPack{Layout: s.layout, Manifest: pack.Extent{Pack: extent.Pack, Offset: uint32(s.layout.Size)}}
	return &shard.PackedBody{Pack: commit, Extent: extent}, p.writes.Done, nil
}

// writeStripe cuts the filling stripe of p and writes it. It seals a pack that is complete.
func (g *Gateway) writeStripe(ctx context.Context, target *packTarget, p *openPack) {
	a := &target.appender
	a.mutex.Lock()
	s, previous := p.filling, p.last
	p.layout = packstore.ExtendLayout(p.layout, len(s.data))
	s.layout, p.filling, p.last = p.layout, nil, s
	isComplete := p.layout.Size >= appendablePackSize || time.Since(p.openedAt) > maxOpenPackAge
	if isComplete && a.open == p {
		a.open = nil
	}
	a.mutex.Unlock()

	s.err = g.packs.WriteStripe(ctx, &s.layout, s.data, false)
	if previous != nil {
		if <-previous.durable; s.err == nil {
			s.err = previous.err
		}
	}
	s.data = nil
	if close(s.durable); s.err != nil {
		a.mutex.Lock()
		defer a.mutex.Unlock()
		if a.open == p {
			a.open = nil
		}
	} else if isComplete {
		g.sealPack(ctx, target, p)
	}
}

// sealPack appends the manifest and closes p. After a failure, the leader closes it without a manifest.
func (g *Gateway) sealPack(ctx context.Context, target *packTarget, p *openPack) {
	manifest := pack.Extent{Pack: p.layout.ID.Number, Offset: uint32(p.layout.Size), Length: uint32(len(p.manifest)), CRC: object.ComputeCRC(p.manifest)}
	manifest.Key = pack.Encrypt(p.manifest, p.manifest)
	layout := packstore.ExtendLayout(p.layout, len(p.manifest))
	if g.packs.WriteStripe(ctx, &layout, p.manifest, true) != nil {
		return
	}
	p.writes.Wait()
	if _, err := g.router.ProposePackCommand(ctx, target.address, &shard.CommitPack{Layout: layout, Manifest: manifest, BodyCount: p.bodyCount}); err == nil {
		_, _ = g.router.ProposePackCommand(ctx, target.address, &shard.ReleasePacks{Numbers: []uint64{manifest.Pack}})
	}
}

// shouldAppendBody reports whether this node leads the shard, and the body is a photo under a new key. An overwrite is likely to die young.
func (g *Gateway) shouldAppendBody(bucket Bucket, target *packTarget, write *pendingWrite, body *storedBody) bool {
	return stripeInterval > 0 && body != nil && len(body.inline) >= minAppendedBodySize && write.Operation == shard.OperationPut && !bucket.IsVersioned() &&
		g.router.GetLeader(target.address) == g.node && !g.server.HasLocalRecord(target.address, write.Key)
}
