package history

import (
	"fmt"
	"slices"
)

// RuleUpload covers multipart uploads that are open across faults.
const RuleUpload Rule = "an acknowledged part, completion or abort is never lost (P1)"

// Part is one element of the reply to ListParts.
type Part struct {
	Number int `xml:"PartNumber"`
	ETag   string
}

// Upload is what one client knows about a multipart upload from its requests, which do not
// overlap. Nothing else writes Key, and the client stops writing once IsOpen is false.
type Upload struct {
	Key, ID string

	acknowledged map[int]acknowledgedPart // The latest of each number.
	unknown      []Part                   // Each can take effect at any time.
	end          Outcome                  // Of the latest completion, abort or purge.
	objectValue  Value                    // The content that this request gives Key.
}

type acknowledgedPart struct {
	etag  string
	value Value
}

// NewUpload returns the record of an upload whose creation was acknowledged.
func NewUpload(key, id string) *Upload {
	return &Upload{Key: key, ID: id, acknowledged: map[int]acknowledgedPart{}, end: Refused}
}

// IsOpen reports whether no request can have ended the upload.
func (u *Upload) IsOpen() bool { return u.end != Succeeded && u.end != Unknown }

// RecordPart records an UploadPart with the content value.
func (u *Upload) RecordPart(outcome Outcome, part Part, value Value) {
	switch outcome { //nolint:exhaustive // The other outcomes had no effect.
	case Succeeded:
		u.acknowledged[part.Number] = acknowledgedPart{part.ETag, value}
	case Unknown:
		u.unknown = append(u.unknown, part)
	}
}

// GetAcknowledgedPart returns the latest acknowledged part with the given number, or zero values.
func (u *Upload) GetAcknowledgedPart(number int) (etag string, value Value) {
	return u.acknowledged[number].etag, u.acknowledged[number].value
}

// RecordEnd records a completion with the content objectValue, or an abort or purge with zero.
func (u *Upload) RecordEnd(outcome Outcome, objectValue Value) {
	u.end, u.objectValue = outcome, objectValue
}

// CheckListing checks a reply to ListParts that must reflect every acknowledged request.
func (u *Upload) CheckListing(exists bool, parts []Part) error {
	switch {
	case !exists && u.IsOpen():
		return fmt.Errorf("the open upload of %s is missing", u.Key)
	case !exists:
		return nil
	case u.end == Succeeded:
		return fmt.Errorf("the upload of %s is open after its end was acknowledged", u.Key)
	}
	for number := range u.acknowledged {
		if !slices.ContainsFunc(parts, func(part Part) bool { return part.Number == number }) {
			return fmt.Errorf("the upload of %s lacks the acknowledged part %d", u.Key, number)
		}
	}
	for _, part := range parts {
		if expected := u.acknowledged[part.Number].etag; part.ETag != expected && !slices.Contains(u.unknown, part) {
			return fmt.Errorf("part %d of the upload of %s has the ETag %s, expected %s", part.Number, u.Key, part.ETag, expected)
		}
	}
	return nil
}

// CheckObject checks the final content of Key, which is zero if there is no object.
func (u *Upload) CheckObject(value Value) error {
	if (value == 0 && u.end != Succeeded) || (value == u.objectValue && !u.IsOpen()) {
		return nil
	}
	return fmt.Errorf("%s has the content %d after an end of its upload with content %d and outcome %q", u.Key, value, u.objectValue, u.end)
}

// AddUploadViolation adds the result of a check of an Upload, unless it is nil.
func (r *Report) AddUploadViolation(err error) {
	if err != nil {
		r.addViolation(RuleUpload, 0, "%v", err)
	}
}
