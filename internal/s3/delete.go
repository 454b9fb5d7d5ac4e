package s3

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const maxDeletionCount = 1000

var deleteSchema = s3xml.Schema{"Delete": {"Object", "Quiet"}, "Object": {"Key", "VersionId", "ETag", "Size", "LastModifiedTime"}}

func deleteObject(r *request) error {
	condition, err := r.readWriteCondition(r.Headers)
	if err != nil {
		return err
	}
	if condition.IfAbsent {
		return newNotImplementedError("DELETE with If-None-Match")
	}
	if err := r.authorizeDeleteDuringImport(r.key, r.versionID); err != nil {
		return err
	}
	deletion := gateway.Deletion{Name: r.key, VersionID: r.versionID, Owner: r.identity.User, Condition: condition, BypassesGovernance: r.authorizeBypass(r.key, r.versionID)}
	if _, err := r.reportWrite(r.server.gateway.DeleteVersion(r.server.ctx, r.bucket, deletion)); err != nil {
		return err
	}
	return r.sendNoContent()
}

// deleteObjects reports the version of each tombstone in an EpochstoreVersion
// element, which other clients ignore.
func deleteObjects(r *request) error {
	if !r.mayDeleteAnyKey() {
		return errAccessDenied
	}
	document, err := r.readRequiredDocument("Delete", deleteSchema, maxLargeDocumentSize)
	if err != nil {
		return err
	}
	elements := slices.DeleteFunc(slices.Clone(document.Children), func(element s3xml.Element) bool { return element.Name != "Object" })
	deletions, err := r.parseDeletions(elements)
	if err != nil {
		return err
	}
	// Clients retry a 5xx of the whole request, but not the errors inside a 200.
	if err := r.server.gateway.CheckWritable(r.server.ctx); err != nil {
		return err
	}
	results := r.runPermittedDeletions(deletions)
	r.recordDeletions(elements, results)
	if err := r.findServerError(results); err != nil {
		return err
	}
	isQuiet := strings.EqualFold(strings.TrimSpace(document.GetText("Quiet")), "true")
	xml := r.startXML("DeleteResult")
	for index, result := range results {
		r.reportStepLease(result.Lease)
		if result.Err == nil {
			r.deletedNames = append(r.deletedNames, deletions[index].Name)
		}
		if result.Err != nil {
			protocolError := r.convertError(result.Err)
			xml.OpenElement("Error")
			xml.AddString("Key", deletions[index].Name)
			xml.AddOptional("VersionId", elements[index].GetText("VersionId"))
			xml.AddString("Code", string(protocolError.Code))
			xml.AddString("Message", protocolError.Message)
			xml.CloseElement()
		} else if !isQuiet {
			xml.OpenElement("Deleted")
			xml.AddString("Key", deletions[index].Name)
			xml.AddOptional("VersionId", elements[index].GetText("VersionId"))
			if target := result.Target; target != nil && target.Flags.IsDeleteMarker() {
				xml.AddBoolean("DeleteMarker", true)
				xml.AddString("DeleteMarkerVersionId", r.bucket.FormatVersionID(deletions[index].Name, target.GetID()))
			}
			xml.AddString("EpochstoreVersion", result.Version.String())
			xml.CloseElement()
		}
	}
	return r.sendXML()
}

// mayDeleteAnyKey is false if every key would be denied, so that the body need not be read.
func (r *request) mayDeleteAnyKey() bool {
	return r.hasGrant(r.bucket, access{action: policy.DeleteObject}) || r.bucket.Policy.MayAllow(r.identity.User, policy.DeleteObject|policy.DeleteObjectVersion)
}

// runPermittedDeletions authorizes each deletion by itself, and returns one result for each.
func (r *request) runPermittedDeletions(deletions []gateway.Deletion) []gateway.DeletionResult {
	results := make([]gateway.DeletionResult, len(deletions))
	var permitted []gateway.Deletion
	var indexes []int
	for index, deletion := range deletions {
		results[index].Err = r.authorizeAccess(access{action: policy.DeleteObject, key: deletion.Name, versionID: deletion.VersionID})
		if results[index].Err == nil {
			results[index].Err = r.authorizeIfMatch(deletion.Name, deletion.VersionID, deletion.Condition.IfMatch)
		}
		if results[index].Err == nil {
			results[index].Err = r.authorizeDeleteDuringImport(deletion.Name, deletion.VersionID)
		}
		if results[index].Err == nil {
			deletion.BypassesGovernance = r.authorizeBypass(deletion.Name, deletion.VersionID)
			permitted, indexes = append(permitted, deletion), append(indexes, index)
		}
	}
	for position, result := range r.server.gateway.DeleteObjects(r.server.ctx, r.bucket, permitted) {
		results[indexes[position]] = result
	}
	return results
}

// findServerError returns the error of the whole request if any deletion failed with a 5xx.
// It is ErrOutcomeUnknown unless no deletion can have taken effect. An unsettled key fails only
// its own deletion: that may last for a whole outage, and the client must learn that the others succeeded.
func (r *request) findServerError(results []gateway.DeletionResult) error {
	var cause error
	var description string
	var mayHaveEffect bool
	for _, result := range results {
		if errors.Is(result.Err, gateway.ErrKeyUnsettled) {
			continue
		}
		if result.Err == nil {
			mayHaveEffect = true
		} else if protocolError := r.convertError(result.Err); protocolError.Code.GetStatus() >= http.StatusInternalServerError {
			cause, description = result.Err, protocolError.Message
			mayHaveEffect = mayHaveEffect || protocolError.Code == s3error.InternalError
		}
	}
	if cause != nil && mayHaveEffect {
		// The cause is formatted, not wrapped: it could promise that the request had no effect.
		return fmt.Errorf("%w: only some keys may be deleted, so repeat the request: %s", gateway.ErrOutcomeUnknown, strings.TrimSuffix(description, "."))
	}
	return cause
}

func (r *request) parseDeletions(elements []s3xml.Element) ([]gateway.Deletion, error) {
	var deletions []gateway.Deletion
	for _, element := range elements {
		deletion, err := r.parseDeletion(&element)
		if err != nil {
			return nil, err
		}
		deletions = append(deletions, deletion)
	}
	if len(deletions) == 0 || len(deletions) > maxDeletionCount {
		return nil, newMalformedXMLError("<Delete> has %d objects; expected 1 to %d", len(deletions), maxDeletionCount)
	}
	return deletions, nil
}

// parseDeletion refuses an empty or repeated condition, which would otherwise be lost.
func (r *request) parseDeletion(element *s3xml.Element) (gateway.Deletion, error) {
	deletion := gateway.Deletion{Name: element.GetText("Key"), Condition: gateway.Condition{IfMatch: unquoteETag(element.GetText("ETag"))}}
	deletion.Owner = r.identity.User
	if err := checkRepetitions(element); err != nil {
		return deletion, err
	}
	for index := range element.Children {
		switch child := &element.Children[index]; {
		case child.Name == "ETag" && deletion.Condition.IfMatch == "":
			return deletion, s3error.New(s3error.InvalidArgument, "The ETag of key %q is empty.", deletion.Name)
		case child.Name == "Size", child.Name == "LastModifiedTime":
			return deletion, newNotImplementedError("A condition on <" + child.Name + ">")
		case child.Name == "VersionId":
			var err error
			if deletion.VersionID, err = parseVersionID(r.bucket, deletion.Name, child.Text, true); err != nil {
				return deletion, err
			}
		}
	}
	return deletion, ValidateKey(deletion.Name)
}
