package s3

import (
	"fmt"
	"net/http"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

// No rule has a transition, so this setting has no effect. Terraform's provider polls until it reads what it wrote.
const (
	transitionSizeHeader  = "x-amz-transition-default-minimum-object-size"
	uniformTransitionSize = "all_storage_classes_128K"
	varyingTransitionSize = "varies_by_storage_class"
)

func (r *request) addTransitionSizeHeader(isVarying bool) {
	if isVarying {
		r.addHeader(transitionSizeHeader, varyingTransitionSize)
	} else {
		r.addHeader(transitionSizeHeader, uniformTransitionSize)
	}
}

func getBucketLifecycle(r *request) error {
	if len(r.bucket.Lifecycle) == 0 {
		return s3error.New(s3error.NoSuchLifecycleConfiguration, "The bucket has no lifecycle configuration.")
	}
	r.addTransitionSizeHeader(r.bucket.HasVaryingTransitionSize)
	addLifecycleRules(r.startXML(lifecycleRoot), r.bucket.Lifecycle)
	return r.sendXML()
}

func putBucketLifecycle(r *request) error {
	document, err := r.readRequiredDocument(lifecycleRoot, lifecycleSchema, maxLifecycleDocumentSize)
	if err != nil {
		return err
	}
	rules, err := parseLifecycleRules(document)
	if err != nil {
		return err
	}
	hasVaryingTransitionSize := r.Headers.Get(transitionSizeHeader) == varyingTransitionSize
	if err := r.setLifecycleRules(rules, hasVaryingTransitionSize); err != nil {
		return err
	}
	r.addTransitionSizeHeader(hasVaryingTransitionSize)
	return nil
}

func deleteBucketLifecycle(r *request) error {
	if err := r.setLifecycleRules(nil, false); err != nil {
		return err
	}
	return r.sendNoContent()
}

// setLifecycleRules returns once no shard can apply the previous rules.
func (r *request) setLifecycleRules(rules lifecycle.Rules, hasVaryingTransitionSize bool) error {
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	if err := r.authorizeExpiry(rules); err != nil {
		return err
	}
	configuration, err := r.server.control.SetBucketLifecycle(r.makeChangeContext(), r.bucket.Bucket, rules, hasVaryingTransitionSize)
	if err != nil {
		return err
	}
	return r.server.gateway.FenceSettings(r.server.ctx, r.bucket, configuration)
}

// authorizeExpiry refuses rules that could delete or abort what a Deny protects from the user.
// The owner of the bucket is exempt, because it can remove the Deny, unless that is in a session policy.
func (r *request) authorizeExpiry(rules lifecycle.Rules) error {
	if r.identity.User == r.bucket.Owner && r.getSessionPolicy() == nil {
		return nil
	}
	for _, rule := range rules {
		for _, needed := range listRuleAccesses(&rule) {
			needed.key, needed.isPrefix, needed.isImplied = rule.Filter.Prefix, true, true
			if err := r.authorizeAccess(needed); err != nil {
				return err
			}
		}
	}
	return nil
}

// listRuleAccesses returns the deletes and aborts that rule performs.
func listRuleAccesses(rule *lifecycle.Rule) (accesses []access) {
	if !rule.IsEnabled {
		return nil
	}
	if rule.HasExpiration() || rule.NoncurrentDays != 0 {
		accesses = append(accesses, access{action: policy.DeleteObject}, access{action: policy.DeleteObject, versionID: object.NullVersionID})
	}
	if rule.RemovesLoneMarkers || rule.NoncurrentDays != 0 { // Also in an unversioned bucket, because versioning can begin later.
		accesses = append(accesses, access{action: policy.DeleteObjectVersion})
	}
	if rule.UploadDays != 0 {
		accesses = append(accesses, access{action: policy.AbortMultipartUpload})
	}
	return accesses
}

func addLifecycleRules(xml *s3xml.Writer, rules lifecycle.Rules) {
	for _, rule := range rules {
		xml.OpenElement("Rule")
		xml.AddString("ID", rule.ID)
		addLifecycleFilter(xml, &rule.Filter)
		if rule.IsEnabled {
			xml.AddString("Status", "Enabled")
		} else {
			xml.AddString("Status", "Disabled")
		}
		addLifecycleActions(xml, &rule)
		xml.CloseElement()
	}
}

func addLifecycleActions(xml *s3xml.Writer, rule *lifecycle.Rule) {
	// A rule whose only action is ExpiredObjectDeleteMarker false still needs an element.
	if rule.HasExpiration() || (rule.NoncurrentDays == 0 && rule.UploadDays == 0) {
		xml.OpenElement("Expiration")
		switch {
		case rule.Days != 0:
			xml.AddInteger("Days", int64(rule.Days))
		case rule.Date != 0:
			xml.AddTime("Date", rule.Date)
		default:
			xml.AddBoolean("ExpiredObjectDeleteMarker", rule.RemovesLoneMarkers)
		}
		xml.CloseElement()
	}
	if rule.NoncurrentDays != 0 {
		xml.OpenElement("NoncurrentVersionExpiration")
		xml.AddInteger("NoncurrentDays", int64(rule.NoncurrentDays))
		if rule.RetainedVersionCount != 0 {
			xml.AddInteger("NewerNoncurrentVersions", int64(rule.RetainedVersionCount))
		}
		xml.CloseElement()
	}
	if rule.UploadDays != 0 {
		xml.OpenElement("AbortIncompleteMultipartUpload")
		xml.AddInteger("DaysAfterInitiation", int64(rule.UploadDays))
		xml.CloseElement()
	}
}

func addLifecycleFilter(xml *s3xml.Writer, filter *lifecycle.Filter) {
	if filter.IsBarePrefix {
		xml.AddString("Prefix", filter.Prefix)
		return
	}
	xml.OpenElement("Filter")
	defer xml.CloseElement()
	if filter.CountPredicates() > 1 {
		xml.OpenElement("And")
		defer xml.CloseElement()
	}
	if filter.Prefix != "" || filter.CountPredicates() == 0 {
		xml.AddString("Prefix", filter.Prefix)
	}
	addTagElements(xml, filter.Tags)
	if filter.SizeGreaterThan != nil {
		xml.AddInteger("ObjectSizeGreaterThan", *filter.SizeGreaterThan)
	}
	if filter.SizeLessThan != nil {
		xml.AddInteger("ObjectSizeLessThan", *filter.SizeLessThan)
	}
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
