package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// A shard's log is congested for logBypassPeriod after it has refused a large body, or taken congestedLogLatency for one.
const (
	congestedLogLatency = 200 * time.Millisecond
	logBypassPeriod     = 2 * time.Second
)

// hotShardDivisor says that at most a quarter of the shards can count as hot.
const hotShardDivisor = 4

// packTarget writes packs for one shard of the gateway's own cluster.
type packTarget struct {
	*packwriter.Writer
	address     shardrpc.Address
	congestedAt atomic.Pointer[time.Time]
}

func (g *Gateway) newPackTargets() []packTarget {
	targets := make([]packTarget, g.shardCount)
	for index := range targets {
		address := shardrpc.Address{Cluster: g.site, Shard: topology.ShardID(index)}
		targets[index].address = address
		targets[index].Writer = packwriter.New(packwriter.Options{
			Shard: address.Shard,
			Store: retryingStore{g},
			Reserve: func(ctx context.Context, count uint8) (shard.PackResult, error) {
				incarnation := g.control.GetConfiguration().Clusters[g.site].GetShardIncarnation(address.Shard)
				return g.router.ReservePacks(ctx, address, &shard.ReservePacks{Incarnation: incarnation, Count: count})
			},
			Commit: func(ctx context.Context, command shard.Command) (shard.PackResult, error) {
				return g.router.ProposePackCommand(ctx, address, command)
			},
		})
	}
	return targets
}

func (t *packTarget) markLogCongested() { t.congestedAt.Store(new(time.Now())) }

func (t *packTarget) isLogCongested(now time.Time) bool {
	congestedAt := t.congestedAt.Load()
	return congestedAt != nil && now.Sub(*congestedAt) < logBypassPeriod
}

// shouldBypassLog reports whether a pack is the faster way for an inline body. If many
// shards or the pack disks are congested too, the whole cluster is, and the cheaper way is better.
// On the shard's leader, a pack would only add to the traffic that delays the log.
func (g *Gateway) shouldBypassLog(target *packTarget) bool {
	now, congestedCount := time.Now(), 0
	if !target.isLogCongested(now) || g.router.GetLeader(target.address) == g.node || g.admission.packWrites.IsFull() || g.shouldDelayPack(false) || g.control.GetConfiguration().GetPrimary() != g.site {
		return false
	}
	for index := range g.packTargets {
		if g.packTargets[index].isLogCongested(now) {
			congestedCount++
		}
	}
	return congestedCount <= max(1, g.shardCount/hotShardDivisor)
}

// writePack makes a user's pack durable once it is admitted.
func (g *Gateway) writePack(ctx context.Context, filled *packwriter.Pack) (*shard.CommitPack, error) {
	release, err := g.admission.packWrites.Acquire(ctx, int64(filled.GetSize()))
	if err != nil {
		return nil, err
	}
	defer release()
	return filled.Write(ctx, pack.QuorumStrength)
}

// packInlineBody writes body as a pack of its own, for one Write to commit.
func (g *Gateway) packInlineBody(ctx context.Context, target *packTarget, key shard.BodyKey, body []byte) (*shard.PackedBody, error) {
	ciphertext := g.admission.borrowBuffer(int64(len(body))) // The other cluster may yet need the plaintext.
	defer g.admission.recycleBuffer(ciphertext)
	opened, err := target.Open(ctx, ciphertext.data)
	if err != nil {
		return nil, err
	}
	extent := opened.Add(key, body)
	commit, err := g.writePack(ctx, opened)
	if err != nil {
		return nil, err
	}
	return &shard.PackedBody{Pack: *commit, Extent: extent}, nil
}
