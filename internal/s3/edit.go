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
	if r.mayNameOtherContent(configuration, record, conditions) ||
		r.mayNameOtherContent(configuration, record, parseReadConditions(r.Headers, copySourceHeader+"-if-")) {
		return nil, gateway.ErrPreconditionFailed
	}
	return record, conditions.checkRecord(record)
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
	if !edit.Registers.Has(object.HeadersRegister) { // A self-copy has described itself.
		condition.Restated = r.describeEdit(edit.Registers, conditions)
	}
	result, err := r.reportWrite(r.server.gateway.EditObject(r.server.ctx, r.bucket, r.key, edit, condition))
	if err == nil {
		r.addVersionsHeader(result.Versions)
	}
	return result, r.hideMissingKey(r.bucket, r.makeAccess(), err)
}
