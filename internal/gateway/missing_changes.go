package gateway

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
)

// errChangesMissing is the reason for shard.StatusChangesMissing.
var errChangesMissing = fmt.Errorf("%w, and this removal would make a version current that those have replaced, deleted or edited", ErrKeyUnsettled)

// maxMissingVersionPulls bounds the versions that one removal pulls.
const maxMissingVersionPulls = 4

// commitAfterPullingMissing is commitAfterSettling. If a removal is refused because a version lacks its body, it reads that version, which pulls the body, and retries.
func (g *Gateway) commitAfterPullingMissing(ctx context.Context, bucket Bucket, write *pendingWrite, name string, id object.VersionID) (WriteResult, error) {
	for pullCount := 0; ; pullCount++ {
		result, err := g.commitAfterSettling(ctx, bucket, write, name, id)
		if !errors.Is(err, errChangesMissing) || result.Target == nil || pullCount == maxMissingVersionPulls {
			return result, err
		}
		reader := bucket
		reader.Pulls = nil // The read is no evidence about version id.
		if pulled, readError := g.HeadVersion(ctx, reader, name, result.Target.GetID()); readError != nil || result.Target.Version.After(pulled.Content.Version) {
			return result, err
		}
	}
}
