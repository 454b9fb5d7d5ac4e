package healing

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/routing"
	"github.com/epochstore/epochstore/internal/shard/rowkey"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	scanStepLength = 1024
	// maxScanCount is the number of groups in which lost packs are replaced. The remaining fragments of a pack
	// are deleted only with its last body, so the disks need room for the bodies of one group.
	maxScanCount = 8
	// queryBytes is the size of the bodies at which a query ends. Each query gives one pack.
	queryBytes = 4 << 20
	// queryTimeout allows for a slow link.
	queryTimeout = 2 * time.Minute
)

// Copier replaces the packed bodies of a shard by the other cluster's copies.
type Copier struct {
	*maintenance.Leader
	Cluster     topology.Site
	ShardClient *shardrpc.Client
	Writer      *packwriter.Writer
	Scheduler   *admission.Scheduler
	// PrefersOwnCopies keeps the bodies that can still be read and match their checksums.
	PrefersOwnCopies bool
}

// ReplacePacks replaces the bodies in the packs of the sorted numbers, while isNeeded
// reports true. It scans the rows, because the manifests are unreadable too.
func (c *Copier) ReplacePacks(ctx context.Context, numbers []uint64, isNeeded func() bool) error {
	for group := range slices.Chunk(numbers, max(1, (len(numbers)+maxScanCount-1)/maxScanCount)) {
		for next := (rowkey.Body{}); next != nil && isNeeded(); {
			lost, following, err := c.findBodies(ctx, next, group)
			if err != nil {
				return err
			}
			missing, err := c.replaceBodies(ctx, lost)
			if err != nil {
				return err
			}
			if next = following; len(missing) > 0 {
				c.Logger.Error("packed bodies are unreadable, and the other cluster has no copy", "count", len(missing))
			}
		}
	}
	return nil
}

// findBodies returns about queryBytes of the bodies in the packs of the sorted numbers. It starts at from, and returns a nil next at the end.
func (c *Copier) findBodies(ctx context.Context, from rowkey.Body, numbers []uint64) (found []shard.StoredBody, next rowkey.Body, err error) {
	var byteCount uint32
	for next = from; next != nil && err == nil; {
		var bodies []shard.StoredBody
		err = c.Scheduler.RunSlice(ctx, func() (err error) {
			bodies, next, err = c.Shard.ListPackedBodies(next, scanStepLength)
			return err
		})
		for _, body := range bodies {
			if byteCount >= queryBytes || len(found) == scanStepLength {
				return found, body.Key, err
			}
			if _, isLost := slices.BinarySearch(numbers, body.Body.Packed.Pack); isLost {
				found, byteCount = append(found, body), byteCount+body.Body.Packed.Length
			}
		}
	}
	return found, next, err
}

// ListUnreadablePacks returns the numbers of the packs that isReadable rejects. isReadable may block.
func (c *Copier) ListUnreadablePacks(ctx context.Context, isReadable func(*pack.Layout) bool) (numbers []uint64, err error) {
	for from := uint64(0); ; {
		var layouts []*pack.Layout
		err := c.Scheduler.RunSlice(ctx, func() error {
			return c.Shard.GetPackTable().ScanLayouts(from, func(layout *pack.Layout) bool {
				layouts, from = append(layouts, layout), layout.ID.Number+1
				return len(layouts) < scanStepLength
			})
		})
		if err != nil || len(layouts) == 0 {
			return numbers, cmp.Or(err, ctx.Err())
		}
		for _, layout := range slices.DeleteFunc(layouts, isReadable) {
			numbers = append(numbers, layout.ID.Number)
		}
	}
}

// replaceBodies writes the peer's copies of lost to a new pack, and points their rows at it. It returns the keys of those without a copy.
func (c *Copier) replaceBodies(ctx context.Context, lost []shard.StoredBody) (missing []rowkey.Body, err error) {
	if lost, err = c.dropManifests(ctx, lost); err != nil || len(lost) == 0 {
		return nil, err
	}
	references := make([]shard.BodyReference, len(lost))
	for index := range lost {
		references[index] = lost[index].GetReference()
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	copies := make([][]byte, len(lost))
	if c.PrefersOwnCopies {
		copies, _ = c.Shard.ReadStoredBodies(ctx, lost) // The error is that of a body which is then fetched.
	}
	err = shard.CompleteBodies(references, copies, func(query *shard.BodyQuery) (shard.BodyReply, error) {
		return c.ShardClient.QueryBodies(ctx, routing.Address{Cluster: c.Cluster.GetPeer(), Shard: c.ID}, query)
	})
	if err != nil {
		return nil, err
	}
	target, err := c.Writer.Open(ctx, nil)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, target.Close(ctx)) }()
	var relocations []shard.Relocation
	for index, content := range copies {
		if body := &lost[index]; content != nil {
			relocations = append(relocations, body.MakeRelocation(target.Add(body.Key, content)))
		} else {
			missing = append(missing, body.Key)
		}
	}
	if err := c.dropUnreferencedBlobs(ctx, missing); err != nil || len(relocations) == 0 {
		return missing, err
	}
	if err := target.Commit(ctx, pack.FullRedundancy); err != nil {
		return nil, err
	}
	c.Logger.Warn("replacing unreadable packed bodies by the other cluster's copies", "count", len(relocations))
	return missing, c.CommitRelocations(ctx, relocations)
}

// dropManifests releases the trimmed manifests among lost, of which the other cluster has no copy, and returns the other bodies.
func (c *Copier) dropManifests(ctx context.Context, lost []shard.StoredBody) (others []shard.StoredBody, err error) {
	var command shard.UpdateManifests
	for _, body := range lost {
		if number, isManifest := body.Key.GetManifestPack(); isManifest {
			command.Updates = append(command.Updates, shard.ManifestUpdate{Pack: number, IsLost: true})
		} else {
			others = append(others, body)
		}
	}
	if len(command.Updates) > 0 {
		err = c.Commit(ctx, &command)
	}
	return others, err
}

// dropUnreferencedBlobs keeps replaced content among missing from holding on to a lost pack. Any other
// body stays in its pack, whose disks may yet return, and which the status reports as unreadable.
func (c *Copier) dropUnreferencedBlobs(ctx context.Context, missing []rowkey.Body) error {
	var command shard.DropBlobs
	for _, key := range missing {
		if blob, isChunk := key.GetBlob(); isChunk {
			command.Blobs = append(command.Blobs, blob)
		}
	}
	if len(command.Blobs) == 0 {
		return nil
	}
	return c.Commit(ctx, &command)
}
