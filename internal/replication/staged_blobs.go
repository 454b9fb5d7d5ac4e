package replication

import (
	"context"
	"sync"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// stagedBlobRenewalInterval is well below the shortest timeout after which the peer drops a staged blob.
const stagedBlobRenewalInterval = shard.BlobRenewalInterval

// stagedBlobSet holds the anchors of the content whose chunks are shipping. The zero value is empty.
type stagedBlobSet struct {
	mutex   sync.Mutex
	anchors map[object.BlobID]struct{}
}

// addAnchor requires the lock of the blob anchor until the call of remove.
func (s *stagedBlobSet) addAnchor(anchor object.BlobID) (remove func()) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.anchors == nil {
		s.anchors = map[object.BlobID]struct{}{}
	}
	s.anchors[anchor] = struct{}{}
	return func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		delete(s.anchors, anchor)
	}
}

// makeQuery names each anchor, and asks for none of its chunks.
func (s *stagedBlobSet) makeQuery() (query chunkQuery) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for anchor := range s.anchors {
		query.Blobs = append(query.Blobs, chunkRun{Blob: anchor})
	}
	return query
}

// renewStagedBlobs keeps the peer from dropping the chunks of transfers that wait for a slow link.
func (w *worker) renewStagedBlobs(ctx context.Context) error {
	query := w.stagedBlobs.makeQuery()
	if len(query.Blobs) == 0 {
		return nil
	}
	_, err := w.callPeer(ctx, request{method: methodFindChunks, payload: [][]byte{codec.Encode(&query)}})
	return err
}
