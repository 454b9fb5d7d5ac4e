package s3

import (
	"time"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/feed/feedrpc"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// listChanges serves GET /bucket?changes, an extension of S3.
func listChanges(r *request) error {
	// A policy may have allowed the request because of one of these, which would not restrict the events.
	for _, name := range [...]string{"delimiter", "max-keys"} {
		if r.Query.Get(name) != "" {
			return s3error.New(s3error.InvalidArgument, "The change feed does not support the parameter %s.", name)
		}
	}
	if r.bucket.IsVersioned() {
		if err := r.authorizeAccess(access{action: policy.ListBucketVersions}); err != nil {
			return err
		}
	}
	query, err := feedrpc.ParseRequest(r.Query.Get("cursor"), r.Query.Get("start"), r.Query.Get("partition"), r.Query.Get("prefix"))
	if err != nil {
		return err
	}
	if query.MaxCount, err = parseCount(r.Query, "max-events", maxPageSize, feedrpc.MaxEventCount); err != nil {
		return err
	}
	waitSeconds, err := parseCount(r.Query, "wait", 0, int(gateway.MaxChangesWait/time.Second))
	if err != nil {
		return err
	}
	result, err := r.server.gateway.ReadChanges(r.server.ctx, r.bucket, query, time.Duration(waitSeconds)*time.Second, r.server.isShuttingDown.Load)
	if err != nil {
		return err
	}
	for index := range result.Events {
		r.removeDeniedFields(&result.Events[index])
	}
	document, err := result.MakeResponse().EncodeJSON()
	if err != nil {
		return err
	}
	r.addHeader("Cache-Control", "no-store")
	return r.sendDocument("application/json", document)
}

// removeDeniedFields removes the tags and the grants, which a listing does not reveal, unless the user may read them whatever the object's own ACL says.
func (r *request) removeDeniedFields(event *feed.Event) {
	needed := access{action: policy.GetObjectTagging, key: event.Key}
	if event.VersionID != "" {
		needed.versionID, _ = r.bucket.ParseVersionID(event.Key, event.VersionID) // The gateway has formatted it.
	}
	if event.Tags != nil && !r.isAllowed(r.bucket, needed) {
		event.Tags = nil
	}
	if needed.action = policy.GetObjectACL; event.Grants != nil && !r.isAllowed(r.bucket, needed) {
		event.Grants = nil
	}
}
