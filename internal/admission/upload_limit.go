package admission

import (
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/topology"
)

// uploadBurstDuration is the time for which an unused limit accumulates.
const uploadBurstDuration = time.Second

// UploadLimits holds the rates to which shards restrict the uploads into their logs while their packing
// is behind. The zero value limits nothing, and it is safe for concurrent use.
type UploadLimits struct {
	limits sync.Map // From topology.ShardID to *uploadLimit.
}

type uploadLimit struct {
	mutex          sync.Mutex
	bytesPerSecond float64
	nextStart      time.Time
}

// SetLimit limits a shard's uploads to bytesPerSecond, which must be positive.
func (u *UploadLimits) SetLimit(id topology.ShardID, bytesPerSecond float64) {
	stored, _ := u.limits.LoadOrStore(id, &uploadLimit{bytesPerSecond: bytesPerSecond})
	limit := stored.(*uploadLimit)
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	limit.bytesPerSecond = bytesPerSecond
}

// RemoveLimit undoes SetLimit.
func (u *UploadLimits) RemoveLimit(id topology.ShardID) { u.limits.Delete(id) }

// AdmitUpload reports whether a shard accepts byteCount bytes now. They delay the
// next upload rather than this one, so that a large body is refused no more often than a small one.
func (u *UploadLimits) AdmitUpload(id topology.ShardID, byteCount int) bool {
	stored, isLimited := u.limits.Load(id)
	if !isLimited {
		return true
	}
	limit, now := stored.(*uploadLimit), time.Now()
	limit.mutex.Lock()
	defer limit.mutex.Unlock()
	if now.Before(limit.nextStart) {
		return false
	}
	unused := min(now.Sub(limit.nextStart), uploadBurstDuration)
	limit.nextStart = now.Add(time.Duration(float64(byteCount)/limit.bytesPerSecond*float64(time.Second)) - unused)
	return true
}
