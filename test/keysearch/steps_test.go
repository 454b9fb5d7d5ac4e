package keysearch

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/s3client"
)

type action uint8

const (
	// Requests to the primary.
	actionPut action = iota
	actionDelete
	actionSetACL
	actionSetTags
	actionCopy // Onto itself, with new headers.
	actionPurge
	actionLockStep
	actionSetVersioning

	actionFailOver
	actionForceFailOver // The new primary has missed every change of versioning in the history.

	// Events on the link.
	actionRecoverSettings // The versioning state that a forced failover missed returns.
	actionPull            // An anonymous read. From here to the next failover, requests can pull.
	actionSend            // Both clusters read their backlog, and the offers stay in flight.
	actionDeliver
	actionRedeliver // The first delivered message arrives again.
	actionCollect   // Everything drains, and both clusters collect their tombstones.
)

// A body's size is its base size plus the label of its write.
const (
	labelName        = "label"
	digestHeader     = "x-amz-meta-md5" // Its value is the label of the upload.
	labelLimit       = 1 << 10
	deferredBodySize = 8 << 10          // It does not travel with its first offer.
	chunkedBodySize  = object.ChunkSize // It does not travel with a pull either.
)

const publicACLDocument = `<AccessControlPolicy><AccessControlList><Grant><Grantee><URI>http://acs.amazonaws.com/groups/global/AllUsers</URI></Grantee>
<Permission>READ</Permission></Grant></AccessControlList></AccessControlPolicy>`

func getBodyLabel(size int) int { return size % labelLimit }

// step is one event of a history.
type step struct {
	name          string
	action        action
	user          string
	acl           acl
	baseSize      int
	isConditional bool // If-None-Match: *
	namesNull     bool // versionId=null, even if the primary shows no null version.
	isBound       bool // If-Match with the ETag that the primary shows.
	isDated       bool // With isBound: If-Unmodified-Since with the date that the primary shows, instead of If-Match.
	replacesTags  bool // Of a self-copy.
	copiesDigest  bool // A self-copy restates the digest header that the primary shows.
	isMultipart   bool // A self-copy is a multipart upload.
	isDocument    bool // An ACL edit has its grants in the body.
	isStrict      bool // The bucket is strict during the request alone, so that the checker can read what the request has stored.
	// position selects the primary's nth newest version, or the sender's nth message. Zero stands for no version ID.
	position      int
	isFromPrimary bool
	status        control.VersioningStatus
	lock          *lockStep
}

func (s *step) isWrite() bool { return s.action <= actionSetVersioning }
func (s *step) isFailover() bool {
	return s.action == actionFailOver || s.action == actionForceFailOver
}
func (s *step) isLinkEvent() bool { return s.action >= actionRecoverSettings }

func (s *step) addsVersion() bool {
	return s.action == actionPut || s.action == actionCopy || (s.action == actionDelete && !s.removesVersion())
}

func (s *step) removesVersion() bool {
	return s.action == actionDelete && (s.position > 0 || s.namesNull)
}

var allSteps = append(defineSteps(), defineLockSteps()...)

func defineSteps() history {
	steps := history{
		{name: "create", action: actionPut, isConditional: true},
		{name: "delete", action: actionDelete},
		{name: "delete@null", action: actionDelete, namesNull: true},
		{name: "purge", action: actionPurge},
		{name: "tag", action: actionSetTags},
		{name: "strict-tag", action: actionSetTags, isStrict: true},
		{name: "strict-set-private", action: actionSetACL, acl: aclPrivate, isStrict: true},
		{name: "strict-set-public", action: actionSetACL, acl: aclPublic, isStrict: true},
		{name: "strict-set-guest", action: actionSetACL, acl: aclGuest, isStrict: true},
		{name: "enable", action: actionSetVersioning, status: control.VersioningEnabled},
		{name: "suspend", action: actionSetVersioning, status: control.VersioningSuspended},
		{name: "failover", action: actionFailOver},
		{name: "force", action: actionForceFailOver},
		{name: "recover", action: actionRecoverSettings},
		{name: "pull", action: actionPull},
		{name: "collect", action: actionCollect},
		{name: "send", action: actionSend},
		{name: "redeliver", action: actionRedeliver},
	}
	addStep := func(s step, format string, arguments ...any) {
		s.name = fmt.Sprintf(format, arguments...)
		steps = append(steps, &s)
	}
	for grants := range (aclPublic | aclGuest) + 1 {
		addStep(step{action: actionPut, acl: grants}, "put-%s", grants)
		addStep(step{action: actionPut, acl: grants, baseSize: deferredBodySize}, "put-deferred-%s", grants)
		addStep(step{action: actionPut, acl: grants, baseSize: chunkedBodySize}, "put-chunked-%s", grants)
		addStep(step{action: actionCopy, acl: grants}, "copy-%s", grants)
		addStep(step{action: actionCopy, acl: grants, isMultipart: true}, "multipart-copy-%s", grants)
		addStep(step{action: actionCopy, acl: grants, isBound: true}, "bound-copy-%s", grants)
		addStep(step{action: actionCopy, acl: grants, isBound: true, isDated: true}, "dated-copy-%s", grants)
		addStep(step{action: actionCopy, acl: grants, isBound: true, isDated: true, replacesTags: true}, "dated-tagging-copy-%s", grants)
		addStep(step{action: actionCopy, acl: grants, copiesDigest: true}, "digest-copy-%s", grants)
		addStep(step{action: actionSetACL, acl: grants}, "set-%s", grants)
		addStep(step{action: actionSetACL, acl: grants, isBound: true}, "bound-set-%s", grants)
		addStep(step{action: actionSetACL, acl: grants, isBound: true, isDated: true}, "dated-set-%s", grants)
		addStep(step{action: actionSetACL, acl: grants, isBound: true, user: guestName}, "guest-bound-set-%s", grants)
		addStep(step{action: actionSetACL, acl: grants, user: guestName}, "guest-set-%s", grants)
	}
	for position := 1; position <= 6; position++ {
		addStep(step{action: actionDelete, position: position}, "delete@%d", position)
		addStep(step{action: actionSetTags, position: position}, "tag@%d", position)
		addStep(step{action: actionSetACL, position: position}, "set-private@%d", position)
		addStep(step{action: actionSetACL, position: position, acl: aclPublic}, "set-public@%d", position)
		addStep(step{action: actionDeliver, position: position}, "to-primary@%d", position)
		addStep(step{action: actionDeliver, position: position, isFromPrimary: true}, "to-standby@%d", position)
	}
	addStep(step{action: actionSetACL, acl: aclPublic, isDocument: true}, "document-public")
	addStep(step{action: actionSetTags, isBound: true}, "bound-tag")
	addStep(step{action: actionSetTags, isBound: true, isDated: true}, "dated-tag")
	addStep(step{action: actionSetTags, user: guestName}, "guest-tag")
	addStep(step{action: actionSetTags, user: guestName, position: 1}, "guest-tag@1")
	return steps
}

type history []*step

// parseHistory reverses history.String. It panics at an unknown name.
func parseHistory(text string) (steps history) {
	for name := range strings.FieldsSeq(text) {
		index := slices.IndexFunc(allSteps, func(s *step) bool { return s.name == name })
		if index < 0 {
			panic(fmt.Sprintf("step %q is not one of: %s", name, allSteps))
		}
		steps = append(steps, allSteps[index])
	}
	return steps
}

func (h history) String() string {
	names := make([]string, len(h))
	for index, s := range h {
		names[index] = s.name
	}
	return strings.Join(names, " ")
}

func (h history) countSteps(matches func(*step) bool) (count int) {
	for _, s := range h {
		if matches(s) {
			count++
		}
	}
	return count
}

// getLastEpoch returns the steps after the last failover.
func (h history) getLastEpoch() history {
	for index, s := range slices.Backward(h) {
		if s.isFailover() {
			return h[index+1:]
		}
	}
	return h
}

// hasSubsequence reports whether leaving out steps of h can give other.
func (h history) hasSubsequence(other history) bool {
	for _, s := range h {
		if len(other) > 0 && other[0] == s {
			other = other[1:]
		}
	}
	return len(other) == 0
}

// makeRequest returns the S3 request of a write, without its version ID.
func (s *step) makeRequest(label int, guest object.UserID) *s3client.Request {
	request := &s3client.Request{Method: http.MethodPut}
	addHeader := func(name, value string) {
		request.Headers = append(request.Headers, s3client.Header{Name: name, Value: value})
	}
	switch s.action {
	case actionDelete:
		return &s3client.Request{Method: http.MethodDelete}
	case actionPurge:
		return &s3client.Request{Method: http.MethodDelete, Query: "purge="}
	case actionSetTags:
		request.Query = "tagging="
		request.Body = fmt.Appendf(nil, "<Tagging><TagSet><Tag><Key>%s</Key><Value>%d</Value></Tag></TagSet></Tagging>", labelName, label)
		return request
	case actionSetACL:
		if request.Query = "acl="; s.isDocument {
			request.Body = []byte(publicACLDocument)
			return request
		}
	case actionCopy:
		addHeader("x-amz-copy-source", bucketName+"/"+keyName)
		addHeader("x-amz-metadata-directive", "REPLACE")
		addHeader("x-amz-meta-"+labelName, strconv.Itoa(label))
		if s.replacesTags {
			addHeader("x-amz-tagging-directive", "REPLACE")
			addHeader("x-amz-tagging", labelName+"="+strconv.Itoa(label))
		}
	default:
		request.Body = make([]byte, s.baseSize+label)
		addHeader(digestHeader, strconv.Itoa(label))
	}
	if s.isConditional {
		addHeader("if-none-match", "*")
	}
	if s.acl == aclPrivate {
		addHeader("x-amz-acl", "private")
	}
	if s.acl&aclPublic != 0 {
		addHeader("x-amz-grant-read", "uri=http://acs.amazonaws.com/groups/global/AllUsers")
	}
	if s.acl&aclGuest != 0 {
		addHeader("x-amz-grant-full-control", "id="+string(guest))
	}
	return request
}
