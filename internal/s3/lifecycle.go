package s3

import (
	"fmt"
	"net/http"
	"time"

	"github.com/epochstore/epochstore/internal/lifecycle"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/policy"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/lifecyclexml"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

const (
	transitionMinimumHeader   = "x-amz-transition-default-minimum-object-size"
	fixedTransitionMinimum    = "all_storage_classes_128K"
	variableTransitionMinimum = "varies_by_storage_class"
)

func getBucketLifecycle(r *request) error {
	if len(r.bucket.Lifecycle) == 0 {
		return s3error.New(s3error.NoSuchLifecycleConfiguration, "The bucket has no lifecycle configuration.")
	}
	r.addTransitionMinimumHeader(r.bucket.Lifecycle)
	lifecyclexml.AddRules(r.startXML(lifecyclexml.Root), r.bucket.Lifecycle)
	return r.sendXML()
}

func putBucketLifecycle(r *request) error {
	document, err := r.readRequiredDocument(lifecyclexml.Root, lifecyclexml.Schema, lifecyclexml.MaxDocumentSize)
	if err != nil {
		return err
	}
	rules, err := lifecyclexml.ParseRules(document)
	if err != nil {
		return err
	}
	if err := r.authorizeExpiry(rules); err != nil {
		return err
	}
	storesSyntax := r.server.control.GetConfiguration().ClusterVersion >= release.VersionKeyUnits
	for index := range rules {
		rules[index].Syntax.VariesByStorageClass = r.Headers.Get(transitionMinimumHeader) == variableTransitionMinimum
		if !storesSyntax {
			rules[index].Syntax = lifecycle.Syntax{}
		}
	}
	if err := r.setLifecycleRules(rules); err != nil {
		return err
	}
	r.addTransitionMinimumHeader(rules)
	return nil
}

func (r *request) addTransitionMinimumHeader(rules lifecycle.Rules) {
	if rules[0].Syntax.VariesByStorageClass {
		r.addHeader(transitionMinimumHeader, variableTransitionMinimum)
	} else {
		r.addHeader(transitionMinimumHeader, fixedTransitionMinimum)
	}
}

// authorizeExpiry refuses rules that could delete what a Deny forbids the user to delete.
// The owner of the bucket is exempt, because it can remove the Deny.
func (r *request) authorizeExpiry(rules lifecycle.Rules) error {
	if r.identity.User == r.bucket.Owner {
		return nil
	}
	for _, prefix := range rules.ListPrefixes() {
		for _, id := range []object.VersionID{object.CurrentVersionID, object.NullVersionID} {
			if !r.isAllowed(r.bucket, access{action: policy.DeleteObject, key: prefix, versionID: id, isPrefix: true, isImplied: true}) {
				return errAccessDenied
			}
		}
	}
	return nil
}

func deleteBucketLifecycle(r *request) error {
	if err := r.setLifecycleRules(nil); err != nil {
		return err
	}
	return r.sendNoContent()
}

// setLifecycleRules returns once no shard can apply the previous rules.
func (r *request) setLifecycleRules(rules lifecycle.Rules) error {
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	configuration, err := r.server.control.SetBucketLifecycle(r.server.ctx, r.bucket.Bucket, rules)
	if err != nil {
		return err
	}
	return r.server.gateway.FenceSettings(r.server.ctx, r.bucket, configuration)
}

// addExpirationHeader reports when record, the current version of the request's object, expires.
func (r *request) addExpirationHeader(record *object.Record, modifiedAt int64) {
	if expiry := r.bucket.Lifecycle.FindCurrentExpiry(r.key, record, modifiedAt); expiry.Rule != nil {
		date, ruleID := formatExpiry(expiry)
		r.addHeader("x-amz-expiration", fmt.Sprintf("expiry-date=%q, rule-id=%q", date, ruleID))
	}
}

// addAbortHeaders reports when a rule aborts an upload of the request's object.
func (r *request) addAbortHeaders(createdAt int64) {
	if expiry := r.bucket.Lifecycle.FindUploadExpiry(r.key, createdAt); expiry.Rule != nil {
		date, ruleID := formatExpiry(expiry)
		r.addHeader("x-amz-abort-date", date)
		r.addHeader("x-amz-abort-rule-id", ruleID)
	}
}

func formatExpiry(expiry lifecycle.Expiry) (date, ruleID string) {
	return time.UnixMilli(expiry.Time).UTC().Format(http.TimeFormat), string(auth.AppendEscaped(nil, expiry.Rule.ID, false))
}
