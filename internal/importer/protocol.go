package importer

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// The methods. A node of the primary serves them.
const (
	methodReconcileKeys transport.Method = 612 + iota
	MethodOpen                           // OpenRequest -> nothing
	MethodReport                         // ReportRequest -> ReportPage
)

const standbyReadTimeout = 5 * time.Second

// batchRequest is the input of methodReconcileKeys, whose output is a control.ImportCounts.
type batchRequest struct {
	Bucket object.BucketID
	Keys   []sourceKey
}

// OpenRequest is the input of MethodOpen.
type OpenRequest struct {
	Bucket string
	Source control.ImportSource
	// GranteeNames maps the canonical user IDs of the source to the names of users here.
	GranteeNames map[string]string
}

var openAction = transport.Action[OpenRequest]{Name: "open_import", Role: pki.RoleManage, FormatArguments: func(request OpenRequest) string {
	endpoint := request.Source.Endpoint
	if request.Source.Validate() != nil { // It may hold a password.
		endpoint = ""
	}
	return fmt.Sprintf("bucket=%q endpoint=%q source_bucket=%q grantees=%v", request.Bucket, endpoint, request.Source.Bucket, request.GranteeNames)
}}

// handleOpen serves MethodOpen. Once it has succeeded, every delete in the bucket leaves a tombstone that the import sees.
func (s *Service) handleOpen(ctx context.Context, _ topology.NodeID, request OpenRequest) (none struct{}, err error) {
	configuration, err := s.options.Gateway.RefreshCatalog(ctx)
	if err != nil {
		return none, err
	}
	bucket, err := s.options.Gateway.ResolveBucket(ctx, request.Bucket)
	if err != nil {
		return none, err
	}
	request.Source.Grantees = map[string]object.UserID{}
	for sourceID, name := range request.GranteeNames {
		user := configuration.FindUser(name)
		if user == nil {
			return none, fmt.Errorf("user %q does not exist", name)
		}
		request.Source.Grantees[sourceID] = user.ID
	}
	if err := configuration.CheckImportPreconditions(bucket.Bucket, &request.Source); err != nil {
		return none, err
	}
	if err := s.checkSource(ctx, bucket, request.Source); err != nil {
		return none, err
	}
	if configuration.Imports[bucket.ID] == nil {
		if err := s.checkUnused(ctx, configuration, bucket); err != nil {
			return none, err
		}
	}
	if configuration, err = s.options.Control.Submit(ctx, control.OpenImport{Bucket: bucket.GetReference(), Source: request.Source}); err != nil {
		return none, err
	}
	return none, s.options.Gateway.FenceSettings(ctx, bucket, configuration)
}

// checkUnused refuses a bucket in which users may already have deleted keys, because those deletes have left no trace.
// It also refuses one with tombstones, because the import would skip their keys although nobody has deleted the source's objects.
func (s *Service) checkUnused(ctx context.Context, configuration *control.Configuration, bucket gateway.Bucket) error {
	if configuration.IsBucketUndrained(bucket.GetReference()) {
		return gateway.ErrUndrained
	}
	page, err := s.options.Gateway.ListVersions(ctx, bucket, gateway.ListQuery{Limit: 1})
	if err != nil {
		return err
	} else if len(page.Objects) > 0 {
		return fmt.Errorf("bucket %q is not empty; an import must be opened before users write to the bucket", bucket.Name)
	}
	// Each cluster collects by itself, so the standby can still have a tombstone that the primary has collected.
	primary := configuration.GetPrimary()
	if err := s.checkNoRecords(ctx, primary, bucket); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, standbyReadTimeout)
	defer cancel()
	return s.checkNoRecords(ctx, primary.GetPeer(), bucket)
}

func (s *Service) checkNoRecords(ctx context.Context, cluster topology.Site, bucket gateway.Bucket) error {
	switch hasRecords, err := s.options.Gateway.HasRecords(ctx, cluster, bucket); {
	case hasRecords:
		return fmt.Errorf("bucket %q has tombstones on cluster %v, whose keys an import would skip; use a new bucket", bucket.Name, cluster)
	case err != nil:
		return fmt.Errorf("every shard of cluster %v must answer, to show that bucket %q has no tombstones: %w", cluster, bucket.Name, err)
	}
	return nil
}

func (s *Service) checkSource(ctx context.Context, bucket gateway.Bucket, description control.ImportSource) error {
	candidate, err := newSource(description, s.options.SecretsKey)
	if err != nil {
		return err
	}
	defer candidate.client.CloseIdleConnections()
	err = retryWithBackoff(ctx, func() error {
		if err := candidate.checkSettings(ctx, bucket); err != nil {
			return err
		}
		return candidate.checkListings(ctx)
	})
	if err != nil {
		return fmt.Errorf("source bucket %q: %w", description.Bucket, err)
	}
	return nil
}

// ReportRequest is the input of MethodReport.
type ReportRequest struct {
	Bucket, StartAfter string
}

// ReportPage is the output of MethodReport. It is empty after the source's last key.
type ReportPage struct {
	Keys []KeyReport
}

// handleReport serves MethodReport. Like a user's read, it imports the keys that have not arrived.
func (s *Service) handleReport(ctx context.Context, _ topology.NodeID, request ReportRequest) (page ReportPage, err error) {
	open, err := s.options.Control.GetConfiguration().FindImport(request.Bucket)
	if err != nil {
		return page, err
	}
	j, err := s.openJob(ctx, open.Bucket.ID)
	if err != nil {
		return page, err
	}
	var keys []sourceKey
	list := j.source.openCheckedListing(request.StartAfter)
	for isListed := false; !isListed && !list.isComplete() && err == nil; {
		err = retryWithBackoff(ctx, func() error {
			read, err := list.readKeys(ctx)
			keys, isListed = append(keys, read...), len(read) > 0 && !read[0].IsUnlisted
			return err
		})
	}
	keys = slices.DeleteFunc(keys, func(key sourceKey) bool { return key.Name <= request.StartAfter })
	slices.SortFunc(keys, func(x, y sourceKey) int { return strings.Compare(x.Name, y.Name) })
	if err == nil {
		page.Keys, err = j.reconcileKeys(ctx, keys)
	}
	for index := 0; index < len(page.Keys) && err == nil; index++ {
		if page.Keys[index].Versions == nil {
			page.Keys[index], err = j.reconcileKey(ctx, &keys[index])
		}
	}
	page.Keys = slices.DeleteFunc(page.Keys, func(report KeyReport) bool { return report.Outcome == outcomeAbsent })
	return page, err
}
