package s3

import (
	"strings"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
)

// authorizeEdit checks the permission and the conditional headers of a metadata edit,
// and returns the condition under which that decision holds. A user who may
// edit any object usually needs no read. Anyone else edits only the record that permitted it.
func (r *request) authorizeEdit(needed access) (gateway.Condition, error) {
	conditions := parseReadConditions(r.Headers, "if-")
	if conditions == (readConditions{ifMatch: conditions.ifMatch}) && !strings.Contains(conditions.ifMatch, ",") && r.authorizeAccess(needed) == nil {
		return r.readWriteCondition(r.Headers)
	}
	record, err := r.readForEdit(needed)
	return gateway.Condition{Observed: record}, err
}

// readForEdit returns the record of the request's object if it permits
// the needed access and the conditional headers hold.
func (r *request) readForEdit(needed access) (*object.Record, error) {
	conditions := parseReadConditions(r.Headers, "if-")
	if conditions.ifMatch == "" && r.Headers.Has("if-match") {
		return nil, errEmptyIfMatch
	}
	if err := r.beginDependentRead(); err != nil {
		return nil, err
	}
	configuration := r.server.control.GetConfiguration()
	record, err := r.readRecord(needed)
	if err != nil {
		return nil, err
	}
	if conditions.namesContent() { // Their result reveals the ETag or the date.
		if err := r.authorizeRecord(access{action: policy.GetObject, key: r.key, versionID: r.versionID}, record); err != nil {
			return nil, err
		}
	}
	if r.versionID == object.NullVersionID && !conditions.namesContent() && r.hasPulledOtherContent(record) ||
		r.mayNameOtherContent(configuration, record, conditions) ||
		r.mayNameOtherContent(configuration, record, parseReadConditions(r.Headers, copySourceHeader+"-if-")) {
		return nil, gateway.ErrPreconditionFailed
	}
	return record, conditions.checkRecord(record)
}

// hasPulledOtherContent reports whether the request's own pull has brought the content of record, which its user thus cannot have seen.
func (r *request) hasPulledOtherContent(record *object.Record) bool {
	unpulled := r.pulls.GetUnpulled()
	return unpulled != nil && unpulled.Content.Version != record.Content.Version
}

// hasPulledOtherSource is hasPulledOtherContent for a self-copy that identifies record by its version ID alone.
func (r *request) hasPulledOtherSource(source *copySource, record *object.Record) bool {
	unpulled, destination := r.pulls.GetUnpulled(), readConditions{ifMatch: r.Headers.Get("if-match")}
	switch {
	case unpulled == nil || !source.hasVersionID || source.conditions.namesContent(), destination.namesContent() && destination.checkRecord(record) == nil:
		return false
	case unpulled.GetVersionID() == record.GetVersionID():
		return r.hasPulledOtherContent(record)
	}
	// unpulled was the current version, so an older epoch's null version above it came with the pull.
	content := record.Content.Version
	return record.GetVersionID() == object.NullVersionID && content.Epoch < r.readRole.Epoch && content.After(unpulled.Content.Version)
}

// selectSelfCopyGrants returns the grants of record if requested only restates those that the request's own pull has replaced.
func (r *request) selectSelfCopyGrants(requested object.Grants, source *copySource, record *object.Record) object.Grants {
	if unpulled := r.findUnpulledSource(source); unpulled != nil && requested.Restates(unpulled.ACL.Grants, r.bucket.GetEffectiveOwner(unpulled.Content.Owner)) {
		return record.ACL.Grants
	}
	return requested
}

// findUnpulledSource returns the record from before a self-copy's own pull, or nil if there is none, or if the copy names other content.
func (r *request) findUnpulledSource(source *copySource) *object.Record {
	unpulled := r.pulls.GetUnpulled()
	if unpulled == nil || source.hasVersionID && source.versionID != r.bucket.FormatVersionID(r.key, unpulled.GetVersionID()) {
		return nil
	}
	for _, conditions := range [...]readConditions{source.conditions, {ifMatch: r.Headers.Get("if-match")}} {
		if conditions.checkRecord(unpulled) != nil {
			return nil
		}
	}
	return unpulled
}

// mayNameOtherContent is mayNameUndrainedContent for an edit, which also refuses a date that several contents share.
func (r *request) mayNameOtherContent(configuration *control.Configuration, record *object.Record, conditions readConditions) bool {
	seconds, isDate := parseSeconds(conditions.ifUnmodifiedSince)
	isShared := isDate && conditions.ifMatch == "" && record.GetDate().IsShared && seconds == record.GetLastModified()/1000
	return isShared || r.mayNameUndrainedContent(configuration, record, conditions)
}

// mayNameUndrainedContent reports whether conditions accept record by a later date, which
// may be that of an upload that has yet to drain. configuration is from before record was read.
func (r *request) mayNameUndrainedContent(configuration *control.Configuration, record *object.Record, conditions readConditions) bool {
	seconds, isDate := parseSeconds(conditions.ifUnmodifiedSince)
	return isDate && conditions.ifMatch == "" && seconds > record.GetLastModified()/1000 &&
		r.newDateValidator(configuration, r.bucket, r.key, r.versionID).MayBelongToUndrainedEpoch(seconds)
}

// editObject applies a metadata edit to the request's object. A precondition on
// the content binds the edit to the content that satisfied it.
func (r *request) editObject(edit gateway.Edit, condition gateway.Condition) (gateway.WriteResult, error) {
	conditions := parseReadConditions(r.Headers, "if-")
	edit.IsBound = edit.IsBound || conditions.namesContent() || r.versionID == object.NullVersionID // No other version changes its content.
	edit.HasDateCondition = edit.HasDateCondition || conditions.dependsOnDate()
	edit.VersionID = r.versionID
	result, err := r.reportWrite(r.server.gateway.EditObject(r.server.ctx, r.bucket, r.key, edit, condition))
	if err == nil {
		r.addVersionsHeader(result.Versions)
	}
	return result, r.hideMissingKey(r.bucket, r.makeAccess(), err)
}
