package replication

import (
	"context"
	"errors"
	"time"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

// An upload of release 1.0.0 has no versions, and a standby cannot issue any. So the standby has the primary
// write the upload as records, and removes its own rows once those records have replicated back.

const localUploadInterval = time.Second

func (w *worker) shipLocalUploads(ctx context.Context) error {
	configuration := w.options.GetConfiguration()
	if configuration.ClusterVersion < release.VersionKeyUnits || configuration.GetPrimary() == w.cluster || !w.isReconciled() {
		return nil
	}
	uploads, err := w.Shard.ListLocalUploads(nil)
	for index := 0; index < len(uploads) && w.waitForPeer(ctx) == nil; index++ {
		err = errors.Join(err, w.shipLocalUpload(ctx, &uploads[index])) // An unreadable part blocks no other upload.
	}
	return err
}

func (w *worker) shipLocalUpload(ctx context.Context, upload *shard.Upload) error {
	command, err := w.Shard.PlanAdoption(upload)
	if err != nil || command == nil {
		return err
	}
	missing, err := w.findMissingChunks(ctx, command.ListBlobs())
	if err != nil {
		return err
	}
	if len(missing) > 0 {
		defer w.stagedBlobs.addAnchor(missing[0].Anchor)()
	}
	for _, chunk := range missing {
		transfer, err := w.link.BeginTransfer(ctx, scheduler.TrafficOtherBodies, chunk.size)
		if err != nil {
			return err
		}
		err = w.shipChunk(ctx, request{lane: transport.LaneBackground, transfer: transfer}, new(shipment), chunk)
		if transfer.Close(); err != nil {
			return err
		}
	}
	// A purge may have arrived during the transfer, and the peer may have collected its tombstone.
	if command, err = w.Shard.PlanAdoption(upload); err != nil || command == nil {
		return err
	}
	_, err = w.callPeer(ctx, request{method: methodAdoptUpload, payload: [][]byte{shard.EncodeCommand(command)}})
	return err
}

func (w *worker) adoptUpload(ctx context.Context, _ *header, payload []byte) ([]byte, error) {
	command, _, err := decodeCommand[*shard.AdoptUpload](payload)
	if err != nil {
		return nil, err
	}
	command.Time = w.options.Server.ReadClock().Time
	return nil, w.Commit(ctx, command)
}

func (w *worker) removeAdoptedUploads(ctx context.Context) error {
	uploads, err := w.Shard.ListLocalUploads(nil)
	for index := 0; index < len(uploads) && err == nil; index++ {
		var isAdopted bool
		if isAdopted, err = w.Shard.IsAdopted(&uploads[index]); isAdopted && err == nil {
			err = w.Commit(ctx, &shard.ConvertUpload{Key: uploads[index].Key, ID: uploads[index].ID, Time: w.options.Server.ReadClock().Time})
		}
	}
	return err
}
