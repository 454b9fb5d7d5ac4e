package s3

import (
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const (
	lockModeHeader    = "x-amz-object-lock-mode"
	retainUntilHeader = "x-amz-object-lock-retain-until-date"
	legalHoldHeader   = "x-amz-object-lock-legal-hold"
	bypassHeader      = "x-amz-bypass-governance-retention"

	retainUntilLayout = "2006-01-02T15:04:05.000Z"
)

var (
	retentionSchema = s3xml.Schema{"Retention": {"Mode", "RetainUntilDate"}}
	legalHoldSchema = s3xml.Schema{"LegalHold": {"Status"}}
)

// editsLock reports whether the operation replaces a retention or a legal hold.
func (o *operation) editsLock() bool {
	return o.action == policy.PutObjectRetention || o.action == policy.PutObjectLegalHold
}

func getObjectRetention(r *request) error {
	lock, err := r.readLock()
	if err != nil {
		return err
	}
	if lock.Retention.Mode == "" {
		return s3error.New(s3error.NoSuchObjectLockConfiguration, "The version has no retention.")
	}
	xml := r.startXML("Retention")
	xml.AddString("Mode", string(lock.Retention.Mode))
	xml.AddTime("RetainUntilDate", lock.Retention.Until)
	return r.sendXML()
}

func getObjectLegalHold(r *request) error {
	lock, err := r.readLock()
	if err != nil {
		return err
	}
	if lock.LegalHold == "" {
		return s3error.New(s3error.NoSuchObjectLockConfiguration, "The version has never had a legal hold.")
	}
	r.startXML("LegalHold").AddString("Status", string(lock.LegalHold))
	return r.sendXML()
}

func (r *request) readLock() (object.Lock, error) {
	record, err := r.readRecord(r.makeAccess())
	if err == nil {
		err = r.requireObjectLock()
	}
	if err != nil {
		return object.Lock{}, err
	}
	r.addRecordVersionHeaders(record)
	return record.Content.GetLock(), nil
}

func putObjectRetention(r *request) error {
	document, err := r.readLockDocument("Retention", retentionSchema)
	if err != nil {
		return err
	}
	var retention object.Retention
	if len(document.Children) > 0 { // An empty document removes the retention.
		if retention.Mode, err = parseModeElement(document); err != nil {
			return err
		}
		if retention.Until, err = r.parseRetainUntilDate(strings.TrimSpace(document.GetText("RetainUntilDate"))); err != nil {
			return err
		}
	}
	return r.editLock(&object.Lock{Retention: retention}, gateway.LockEdit{Retention: &retention, BypassesGovernance: r.authorizeBypass(r.key, r.versionID)})
}

func putObjectLegalHold(r *request) error {
	document, err := r.readLockDocument("LegalHold", legalHoldSchema)
	if err != nil {
		return err
	}
	status := object.LegalHold(strings.TrimSpace(document.GetText("Status")))
	if !status.IsValid() {
		return newMalformedXMLError("<Status> is %q; expected ON or OFF", status)
	}
	return r.editLock(&object.Lock{LegalHold: status}, gateway.LockEdit{LegalHold: status})
}

func (r *request) readLockDocument(root string, schema s3xml.Schema) (*s3xml.Element, error) {
	document, err := r.readRequiredDocument(root, schema, maxSmallDocumentSize)
	if err != nil {
		return nil, err
	}
	return document, checkRepetitions(document)
}

// editLock applies edit to the request's version. stated describes it to the bucket's policy.
func (r *request) editLock(stated *object.Lock, edit gateway.LockEdit) error {
	needed := r.makeAccess()
	needed.lock, edit.VersionID = stated, r.versionID
	condition, err := r.authorizeEdit(needed)
	if err == nil {
		err = r.requireObjectLock()
	}
	if err != nil {
		return err
	}
	_, err = r.reportWrite(r.server.gateway.EditLock(r.server.ctx, r.bucket, r.key, edit, condition))
	return r.hideMissingKey(r.bucket, needed, err)
}

// authorizeBypass reports whether the request asks to bypass a governance retention of the version, and may do so.
func (r *request) authorizeBypass(key string, id object.VersionID) bool {
	return r.bucket.GuardsLocks() && strings.EqualFold(r.Headers.Get(bypassHeader), "true") &&
		r.authorizeAccess(access{action: policy.BypassGovernanceRetention, key: key, versionID: id}) == nil
}

// requireObjectLock returns an error unless r.bucket accepts locks. That is gateway.ErrBucketChanged if it has just begun to.
func (r *request) requireObjectLock() error {
	if r.bucket.AcceptsLocks() {
		return nil
	}
	configuration, err := r.server.control.Refresh(r.server.ctx)
	if err != nil {
		return err
	}
	if current := configuration.GetBucket(r.bucketName); current != nil && current.AcceptsLocks() {
		return gateway.ErrBucketChanged
	}
	return s3error.New(s3error.InvalidRequest, "Bucket is missing Object Lock Configuration.") // Clients match Amazon's text.
}

// parseLockHeaders returns the lock that headers give to a new version, or nil.
func (r *request) parseLockHeaders(headers auth.Fields) (_ *object.Lock, err error) {
	mode, hasMode := headers.Lookup(lockModeHeader)
	date, hasDate := headers.Lookup(retainUntilHeader)
	status, hasStatus := headers.Lookup(legalHoldHeader)
	if !hasMode && !hasDate && (!hasStatus || (object.LegalHold(status) == object.LegalHoldOff && !r.bucket.AcceptsLocks())) {
		return nil, nil
	}
	lock := &object.Lock{Retention: object.Retention{Mode: object.RetentionMode(mode)}, LegalHold: object.LegalHold(status)}
	switch {
	case hasMode != hasDate:
		err = s3error.New(s3error.InvalidArgument, "The request has only one of %s and %s; expected both or neither.", lockModeHeader, retainUntilHeader)
	case hasMode && !lock.Retention.Mode.IsValid():
		err = s3error.New(s3error.InvalidArgument, "%s is %q; expected GOVERNANCE or COMPLIANCE.", lockModeHeader, mode)
	case hasStatus && !lock.LegalHold.IsValid():
		err = s3error.New(s3error.InvalidArgument, "%s is %q; expected ON or OFF.", legalHoldHeader, status)
	case hasDate:
		lock.Retention.Until, err = r.parseRetainUntilDate(date)
	}
	if err != nil {
		return nil, err
	}
	return lock, r.requireObjectLock()
}

// parseRetainUntilDate returns Unix milliseconds.
func (r *request) parseRetainUntilDate(text string) (int64, error) {
	const maxYear = 9999 // A later one has no form in RFC 3339.
	date, err := time.Parse(time.RFC3339, text)
	if err != nil || date.UTC().Year() > maxYear {
		return 0, s3error.New(s3error.InvalidArgument, "The retain until date %q is not an ISO 8601 date with a time and a zone.", text)
	}
	if !date.After(r.server.options.Now()) {
		return 0, s3error.New(s3error.InvalidRequest, "The retain until date %s is not in the future.", text)
	}
	return date.UnixMilli(), nil
}

// authorizeNewLock requires the permissions for needed.lock, which a new version gets. No ACL gives them.
func (r *request) authorizeNewLock(needed access) error {
	if needed.ignoresGrants = true; needed.lock == nil {
		return nil
	}
	if needed.action = policy.PutObjectRetention; needed.lock.Retention.Mode != "" {
		if err := r.authorizeAccess(needed); err != nil {
			return err
		}
	}
	if needed.action = policy.PutObjectLegalHold; needed.lock.LegalHold == object.LegalHoldOn {
		return r.authorizeAccess(needed)
	}
	return nil
}

// addLockHeaders reports the parts of the lock of record that the user may read.
func (r *request) addLockHeaders(record *object.Record) {
	mayRead := func(action policy.Action) bool {
		return r.isAllowed(r.bucket, access{action: action, key: r.key, versionID: r.versionID, record: record})
	}
	lock := record.Content.GetLock()
	if lock.Retention.Mode != "" && mayRead(policy.GetObjectRetention) {
		r.addHeader(lockModeHeader, string(lock.Retention.Mode))
		r.addHeader(retainUntilHeader, time.UnixMilli(lock.Retention.Until).UTC().Format(retainUntilLayout))
	}
	if lock.LegalHold != "" && mayRead(policy.GetObjectLegalHold) {
		r.addHeader(legalHoldHeader, string(lock.LegalHold))
	}
}
