package restore

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/storage/pack"
)

const (
	// bodyQueryBytes is the size of the bodies at which a query ends. Each query gives one pack.
	bodyQueryBytes = 4 << 20
	// bodyQueryTimeout allows for a slow link.
	bodyQueryTimeout = 2 * time.Minute
	bodyReadTimeout  = 10 * time.Second
)

func readBodies(request shardrpc.Request) error {
	var query shard.BodyQuery
	if _, err := query.UnmarshalMsg(request.Payload); err != nil {
		return fmt.Errorf("decode the query for bodies: %w", err)
	}
	ctx, cancel := context.WithTimeout(scheduler.WithClass(context.Background(), scheduler.ClassRepair), bodyReadTimeout)
	defer cancel()
	reply, err := request.Shard.ReadQueriedBodies(ctx, &query)
	if err == nil {
		request.Reply(shardrpc.EncodeMessage(&reply))
	}
	return err
}

// replaceLostBodies checks the packs of the next rows. The lost entries of the log may have
// rewritten or moved any pack, and the lost disks may have held too many of its fragments.
func (r *reconciler) replaceLostBodies(ctx context.Context) (isDone bool, err error) {
	bodies, next, err := r.Shard.ListPackedBodies(r.nextRow, queryLength)
	if err != nil {
		return false, err
	}
	var lost []shard.StoredBody
	var lostBytes uint32
	for _, body := range bodies {
		if lostBytes >= bodyQueryBytes {
			next = body.Key
			break
		}
		if !r.isPackReadable(ctx, body.Body.Packed.Pack) {
			lost, lostBytes = append(lost, body), lostBytes+body.Body.Packed.Length
		}
	}
	if len(lost) > 0 {
		if err := r.copyFromPeer(ctx, lost); err != nil {
			return false, err
		}
	}
	r.nextRow = next
	return next == nil, nil
}

// isPackReadable reports whether each data fragment of a pack exists or can be decoded.
func (r *reconciler) isPackReadable(ctx context.Context, number uint64) bool {
	isReadable, isKnown := r.readablePacks[number]
	if !isKnown {
		layout, err := r.Shard.GetPackLayout(number)
		isReadable = err == nil && layout != nil
		for offset := int64(0); isReadable && offset < layout.Size; offset += layout.CellSize {
			isReadable = r.options.Packs.Read(ctx, layout, offset, make([]byte, 1)) == nil
		}
		r.readablePacks[number] = isReadable
	}
	return isReadable
}

// copyFromPeer writes the peer's copies of lost to a new pack, and points their rows at it.
func (r *reconciler) copyFromPeer(ctx context.Context, lost []shard.StoredBody) (err error) {
	var query shard.BodyQuery
	for index := range lost {
		query.Bodies = append(query.Bodies, lost[index].GetReference())
	}
	var reply shard.BodyReply
	ctx, cancel := context.WithTimeout(ctx, bodyQueryTimeout)
	defer cancel()
	if err := r.callPeer(ctx, methodReadBodies, &query, &reply); err != nil {
		return err
	}
	if len(reply.Bodies) != len(lost) {
		return fmt.Errorf("the peer answered for %d of %d bodies", len(reply.Bodies), len(lost))
	}
	target, err := r.writer.Open(ctx, nil)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, target.Close(ctx)) }()
	var relocations []shard.Relocation
	var missing []shard.BodyKey
	for index, content := range reply.Bodies {
		if body := &lost[index]; len(content) > 0 && object.ComputeCRC(content) == body.Body.CRC {
			relocations = append(relocations, body.MakeRelocation(target.Add(body.Key, content)))
		} else {
			missing = append(missing, body.Key)
		}
	}
	if err := r.dropUnreferencedBlobs(ctx, missing); err != nil || len(relocations) == 0 {
		return err
	}
	if err := target.Commit(ctx, pack.FullStrength); err != nil {
		return err
	}
	return r.CommitRelocations(ctx, relocations)
}

// dropUnreferencedBlobs keeps replaced content among missing from holding on to a lost pack. Any other
// body stays in its pack, whose disks may yet return, and which the status reports as unreadable.
func (r *reconciler) dropUnreferencedBlobs(ctx context.Context, missing []shard.BodyKey) error {
	var command shard.DropBlobs
	for _, key := range missing {
		if blob, isChunk := key.GetBlob(); isChunk {
			command.Blobs = append(command.Blobs, blob)
		}
	}
	if len(command.Blobs) == 0 {
		return nil
	}
	return r.Commit(ctx, &command)
}
