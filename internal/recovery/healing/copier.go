package healing

import (
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/packwriter"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	scanStepLength = 1024
	// queryBytes is the size of the bodies at which a query ends. Each query gives one pack.
	queryBytes = 4 << 20
	// queryTimeout allows for a slow link.
	queryTimeout = 2 * time.Minute
)

// Copier replaces the packed bodies of a shard by the other cluster's copies.
type Copier struct {
	*maintenance.Leader
	Cluster topology.Site
	Router  *shardrpc.Router
	Writer  *packwriter.Writer
	// PrefersOwnCopies asks the other cluster only for the bodies that this one cannot read.
	PrefersOwnCopies bool
}

// FindLostBodies returns, from the next rows, as many bodies in unreadable packs as
// ReplaceBodies should get at once. It starts at from, and returns a nil next at the end.
func (c *Copier) FindLostBodies(from shard.BodyKey, isPackReadable func(number uint64) bool) (lost []shard.StoredBody, next shard.BodyKey, err error) {
	bodies, next, err := c.Shard.ListPackedBodies(from, scanStepLength)
	var lostBytes uint32
	for _, body := range bodies {
		if lostBytes >= queryBytes {
			return lost, body.Key, err
		}
		if !isPackReadable(body.Body.Packed.Pack) {
			lost, lostBytes = append(lost, body), lostBytes+body.Body.Packed.Length
		}
	}
	return lost, next, err
}

// ReplaceBodies writes the peer's copies of lost to a new pack, and points their rows at it. It returns the keys of those without a copy.
func (c *Copier) ReplaceBodies(ctx context.Context, lost []shard.StoredBody) (missing []shard.BodyKey, err error) {
	if lost, err = c.dropManifests(ctx, lost); err != nil || len(lost) == 0 {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	copies, err := c.readCopies(ctx, lost)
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
	if err := target.Commit(ctx, pack.FullStrength); err != nil {
		return nil, err
	}
	c.Logger.Warn("replacing unreadable packed bodies by the other cluster's copies", "count", len(relocations))
	return missing, c.CommitRelocations(ctx, relocations)
}

// readCopies returns the verified bytes of lost, or nil for a body without a copy.
func (c *Copier) readCopies(ctx context.Context, lost []shard.StoredBody) ([][]byte, error) {
	copies := make([][]byte, len(lost))
	if c.PrefersOwnCopies {
		copies = c.Shard.ReadIntactBodies(ctx, lost)
	}
	var references []shard.BodyReference
	var indexes []int
	for index := range lost {
		if copies[index] == nil {
			references, indexes = append(references, lost[index].GetReference()), append(indexes, index)
		}
	}
	if len(references) == 0 {
		return copies, nil
	}
	peerCopies, err := c.Router.ReadPeerCopies(ctx, shardrpc.Address{Cluster: c.Cluster, Shard: c.ID}, references...)
	for position, content := range peerCopies {
		copies[indexes[position]] = content
	}
	return copies, err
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
func (c *Copier) dropUnreferencedBlobs(ctx context.Context, missing []shard.BodyKey) error {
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
