package gateway

import (
	"sync/atomic"

	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

// PullRecorder records whether the operations of one request waited for objects to be pulled
// from the other cluster. It is safe for concurrent use.
type PullRecorder struct{ results atomic.Uint32 }

// HasPulled reports whether any operation waited for a pull.
func (r *PullRecorder) HasPulled() bool { return r.results.Load() != 0 }

// IsIncomplete reports whether any operation proceeded without the object that it waited for.
func (r *PullRecorder) IsIncomplete() bool {
	return shardrpc.PullResult(r.results.Load())&shardrpc.PullIncomplete != 0
}

func (b Bucket) recordPull(result shardrpc.PullResult) {
	if result != shardrpc.PullNone && b.Pulls != nil {
		b.Pulls.results.Or(uint32(result))
	}
}
