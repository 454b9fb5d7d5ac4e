package gateway

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
)

var errStateReplaced = fmt.Errorf("%w: a change from the other cluster has replaced, within the last %v, the version, headers or grants that the request states. "+
	"Read the object again, and name its ETag in If-Match", ErrPreconditionFailed, shard.ReplacedStateWindow)

// RestatedState describes a write that may repeat what its client has read of the same key.
// The write fails with ErrPreconditionFailed, or loses its grants, if the drain has just replaced that.
type RestatedState = shard.RestatedState

// NamesCurrentVersion reports whether c holds only for one content of the key, or for none.
func (c Condition) NamesCurrentVersion() bool {
	return c.IfAbsent || (c.IfMatch != "" && c.IfMatch != "*")
}

// pulledChange is the effect of a request's own pull on the record of key. It is
// all that is known of replaced state before release.VersionSettledKeys.
type pulledChange struct {
	key           object.Key
	before, after *object.Record
}

// recordPulledChange notes a read of key for checkPulledChange. The request must read only one object.
func (b Bucket) recordPulledChange(configuration *control.Configuration, key object.Key, reply *shardrpc.ObjectReply) {
	if b.Pulls == nil || reply.Record == nil {
		return
	}
	change := b.Pulls.change.Load()
	if change == nil {
		if configuration.ClusterVersion < release.VersionSettledKeys && reply.Unpulled != nil && reply.Unpulled.HasContent() {
			b.Pulls.change.Store(&pulledChange{key: key, before: reply.Unpulled, after: reply.Record})
		}
		return
	}
	replacesBefore := reply.Record.GetVersionID() == change.before.GetVersionID() && reply.Record.Content.Version != change.before.Content.Version
	if key == change.key || replacesBefore { // The first pull may have been incomplete.
		b.Pulls.change.Store(&pulledChange{key: change.key, before: change.before, after: reply.Record})
	}
}

// checkPulledChange checks write.Restated against what recordPulledChange has noted, if anything.
func (b Bucket) checkPulledChange(write *shard.Write) error {
	if b.Pulls == nil || write.Restated == nil {
		return nil
	}
	if change := b.Pulls.change.Load(); change != nil {
		return convertStatus(write.CheckAgainstPull(change.before, change.after))
	}
	return nil
}
