package s3

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const bucketLockHeader = "x-amz-bucket-object-lock-enabled"

var lockConfigurationSchema = s3xml.Schema{
	"ObjectLockConfiguration": {"ObjectLockEnabled", "Rule"}, "Rule": {"DefaultRetention"}, "DefaultRetention": {"Mode", "Days", "Years"},
}

func getObjectLockConfiguration(r *request) error {
	if !r.bucket.AcceptsLocks() {
		return s3error.New(s3error.ObjectLockConfigurationNotFound, "The bucket has no object lock configuration.")
	}
	xml := r.startXML("ObjectLockConfiguration")
	xml.AddString("ObjectLockEnabled", "Enabled")
	if rule := r.bucket.DefaultRetention; rule.Mode != "" {
		xml.OpenElement("Rule")
		xml.OpenElement("DefaultRetention")
		xml.AddString("Mode", string(rule.Mode))
		if rule.Days > 0 {
			xml.AddInteger("Days", int64(rule.Days))
		} else {
			xml.AddInteger("Years", int64(rule.Years))
		}
	}
	return r.sendXML()
}

func putObjectLockConfiguration(r *request) error {
	document, err := r.readRequiredDocument("ObjectLockConfiguration", lockConfigurationSchema, maxSmallDocumentSize)
	if err != nil {
		return err
	}
	change := control.SetBucketObjectLock{State: control.ObjectLockEnabled}
	if change.DefaultRetention, err = parseLockConfiguration(document); err != nil {
		return err
	}
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	if change.Bucket = r.bucket.GetReference(); r.bucket.AcceptsLocks() {
		return r.submitLockChange(change)
	}
	enabling, err := r.beginEnablingLock()
	if err != nil {
		return err
	}
	if err := r.finishEnablingLock(enabling, change); err != nil {
		// The cause is formatted, not wrapped: it could promise that the request had no effect.
		return fmt.Errorf("%w: object lock may not be enabled yet, so repeat the request: %s", gateway.ErrOutcomeUnknown, err.Error())
	}
	return nil
}

// beginEnablingLock returns a configuration in which the bucket guards locks. That is irreversible, so it first checks that the next steps can succeed.
func (r *request) beginEnablingLock() (*control.Configuration, error) {
	configuration := r.server.control.GetConfiguration()
	if err := configuration.CheckObjectLockPreconditions(r.bucket.Bucket); err != nil {
		return nil, err
	}
	if err := r.awaitBothClusters(configuration); err != nil {
		return nil, err
	}
	return r.server.control.SetBucketObjectLock(r.makeChangeContext(), control.SetBucketObjectLock{Bucket: r.bucket.GetReference(), State: control.ObjectLockEnabling})
}

// finishEnablingLock submits change once no forced failover can miss enabling, and no earlier purge can arrive.
func (r *request) finishEnablingLock(enabling *control.Configuration, change control.SetBucketObjectLock) error {
	if err := r.server.gateway.FenceSettings(r.server.ctx, r.bucket, enabling); err != nil {
		return err
	}
	if err := r.awaitBothClusters(enabling); err != nil {
		return err
	}
	change.Epoch = enabling.Epoch
	return r.submitLockChange(change)
}

// awaitBothClusters returns once every node has stored configuration, and the standby has the bucket's writes.
func (r *request) awaitBothClusters(configuration *control.Configuration) error {
	if err := r.server.control.ConfirmAdoption(r.server.ctx, configuration); err != nil {
		return fmt.Errorf("%w: enabling object lock needs every node of both clusters: %w", gateway.ErrUnavailable, err)
	}
	return r.server.gateway.AwaitBucketReplication(r.server.ctx, r.bucket, configuration)
}

func (r *request) submitLockChange(change control.SetBucketObjectLock) error {
	configuration, err := r.server.control.SetBucketObjectLock(r.makeChangeContext(), change)
	if err != nil {
		return err
	}
	return r.server.gateway.FenceSettings(r.server.ctx, r.bucket, configuration)
}

func parseLockConfiguration(document *s3xml.Element) (rule control.RetentionRule, err error) {
	if err := checkRepetitions(document); err != nil {
		return rule, err
	}
	if status := strings.TrimSpace(document.GetText("ObjectLockEnabled")); status != "Enabled" {
		return rule, newMalformedXMLError("<ObjectLockEnabled> is %q; expected Enabled", status)
	}
	if document.FindChild("Rule") == nil {
		return rule, nil
	}
	element := document.FindChild("Rule").FindChild("DefaultRetention")
	if element == nil || (element.FindChild("Days") == nil) == (element.FindChild("Years") == nil) {
		return rule, newMalformedXMLError("<Rule> needs a <DefaultRetention> with either <Days> or <Years>")
	}
	if rule.Mode, err = parseModeElement(element); err != nil {
		return rule, err
	}
	if element.FindChild("Days") != nil {
		rule.Days, err = parseRetentionPeriod(element, "Days", control.MaxRetentionDays)
	} else {
		rule.Years, err = parseRetentionPeriod(element, "Years", control.MaxRetentionYears)
	}
	return rule, err
}

func parseModeElement(parent *s3xml.Element) (object.RetentionMode, error) {
	mode := object.RetentionMode(strings.TrimSpace(parent.GetText("Mode")))
	if !mode.IsValid() {
		return "", newMalformedXMLError("<Mode> is %q; expected GOVERNANCE or COMPLIANCE", mode)
	}
	return mode, nil
}

func parseRetentionPeriod(parent *s3xml.Element, name string, maximum int) (int, error) {
	text := strings.TrimSpace(parent.GetText(name))
	period, err := strconv.Atoi(text)
	if err != nil || period < 1 || period > maximum {
		return 0, s3error.New(s3error.InvalidRetentionPeriod, "<%s> is %q; expected an integer from 1 to %d.", name, text, maximum)
	}
	return period, nil
}
