package gateway

import (
	"context"
	"fmt"
	"io"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

// errRestorationUnsettled refuses a restored object, which would supersede an unshipped upload of its key.
var errRestorationUnsettled = fmt.Errorf("%w, and the restored object would supersede them; repeat the command when both clusters are reachable, or after the drain", ErrKeyUnsettled)

// restorationTarget is the key that a Restoration writes, with the evidence of one read of it.
type restorationTarget struct {
	bucket Bucket // Its Pulls holds that read alone. A read of the restoration's own multipart upload would settle any key.
	name   string
}

// checkSettled returns an error unless no epoch before epoch can change the key. t may be nil.
func (t *restorationTarget) checkSettled(configuration *control.Configuration, epoch object.Epoch) error {
	if t == nil {
		return nil
	}
	lacksEvidence := configuration.ClusterVersion < release.VersionSettledKeys && configuration.HasUndrainedEpoch()
	hasPendingBody := t.bucket.Pulls.FindPending(t.bucket, t.name, object.CurrentVersionID) != nil
	if lacksEvidence || hasPendingBody || t.bucket.isKeyUnsettled(configuration, t.name, epoch) {
		return fmt.Errorf("key %q: %w", t.name, errRestorationUnsettled)
	}
	return nil
}

// prepareRestoration returns the condition under which request commits, or the refusal that the commit would get now. Its read pulls the key.
func (g *Gateway) prepareRestoration(ctx context.Context, bucket Bucket, request Restoration, source *object.Record) (condition Condition, err error) {
	if err := g.checkNotPublished(bucket, request); err != nil {
		return condition, err
	}
	bucket.Pulls = new(PullRecorder)
	if bucket.Cluster, err = g.findWritableCluster(ctx); err != nil {
		return condition, err
	}
	current, err := g.readRecord(ctx, bucket, bucket.makeVersionKey(request.NewKey, object.CurrentVersionID), 0)
	if err != nil {
		return condition, fmt.Errorf("read key %q: %w", request.NewKey, err)
	}
	condition = Condition{IfAbsent: !request.Overwrite, ifSettled: &restorationTarget{bucket: bucket, name: request.NewKey}}
	if request.NewBucket == "" && request.NewKey == request.Key {
		condition.ifNotPurgedAfter = new(source.Content.GetOrigin())
	}
	if condition.IfAbsent && current.Record != nil && current.Record.HasContent() {
		return condition, ErrPreconditionFailed
	}
	configuration := g.control.GetConfiguration()
	return condition, condition.ifSettled.checkSettled(configuration, configuration.Epoch)
}

// makeRestoredTags returns the tags of a restored object. A copy may lack their last edit, so they must grant nothing.
func (g *Gateway) makeRestoredTags(bucket Bucket, request Restoration, tags object.Tags) (object.Tags, error) {
	version := g.control.GetConfiguration().ClusterVersion
	switch {
	case version >= release.VersionRecoveryRules:
		tags.MarkUnconfirmed()
	case bucket.Policy.UsesObjectTags() && !request.AcceptsTags:
		return tags, fmt.Errorf("the policy of bucket %q tests tags, a copy may lack their last edit, and cluster version %d cannot keep them from granting access; "+
			"finish the upgrade, or deny the prefix, pass --accept-tags, and check the restored tags", bucket.Name, version)
	case version >= release.VersionSettledKeys:
		tags.AddAlternatives(object.Tags{}) // No tag then satisfies an Allow that requires one.
	}
	return tags, nil
}

// readLatestPurge returns the version of the latest purge that covers key. A purge that has returned
// may not have reached the other cluster yet, so it asks each cluster that can have unshipped changes.
func (g *Gateway) readLatestPurge(ctx context.Context, key object.Key) (object.Version, error) {
	configuration := g.control.GetConfiguration()
	primary := configuration.GetPrimary()
	purge, err := g.router.ReadPurgeVersion(ctx, g.findAddress(primary, key), key)
	if err != nil || len(configuration.ListDrainable(primary.GetPeer(), configuration.Epoch)) == 0 {
		return purge, err
	}
	undrained, err := g.router.ReadPurgeVersion(ctx, g.findAddress(primary.GetPeer(), key), key)
	if err != nil {
		return purge, fmt.Errorf("%w, and cluster %s must be reachable: %w", ErrKeyUnsettled, primary.GetPeer(), err)
	}
	return object.MaxVersion(purge, undrained), nil
}

// checkBody reads the whole body, and discards it.
func (o *Object) checkBody(ctx context.Context) error {
	return o.copyRange(ctx, 0, o.Record.Content.Size, object.Checksum{}, func(body Body) error {
		_, err := io.Copy(io.Discard, body.Reader)
		return err
	})
}

// checkNotPublished refuses a name under which the policy of bucket lets anonymous users read an object that it does not publish under request.Key.
// It compares the names for a client that meets no condition on its address or headers, and for one that meets each.
func (g *Gateway) checkNotPublished(bucket Bucket, request Restoration) error {
	if !bucket.Policy.IsPublic() || bucket.PublicAccessBlock.RestrictsBuckets {
		return nil
	}
	for _, isFromAnyClient := range []bool{false, true} {
		isPublished := func(name string) bool { // Without a Record, no tag grants anything.
			read := policy.Request{Action: policy.GetObject, Key: name, Time: g.now(), IsSecure: true, IsFromAnyClient: isFromAnyClient}
			return bucket.Policy.EvaluateRequest(&read) == policy.Allow
		}
		if isPublished(request.NewKey) && (request.NewBucket != "" || !isPublished(request.Key)) {
			return fmt.Errorf("the policy of bucket %q lets anonymous users read key %q, so the object would not be private; choose another key", bucket.Name, request.NewKey)
		}
	}
	return nil
}
