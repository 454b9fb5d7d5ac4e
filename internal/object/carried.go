package object

import (
	"regexp"
	"slices"
	"strings"
)

//msgp:ignore CarriedState

// Clients edit an object by reading all of its metadata and writing it back. What they only copied
// may be stale, so it must not take effect above a change of an earlier epoch that has yet to drain.

// CarriedState is a set of the ways in which a self-copy depends on the metadata that its client has read.
type CarriedState uint8

// The members of a CarriedState.
const (
	// CarriesContentHeaders says that it restates a header for which IsContentHeader is true.
	CarriesContentHeaders CarriedState = 1 << iota
	// CarriesGrants says that it restates the grants of a shared object.
	CarriesGrants
	// ResetsGrants says that it makes a shared object private. s3cmd then restates the grants in a second request.
	ResetsGrants
	// CarriesHeadersAndTags says that it changes no header and no tag.
	CarriesHeadersAndTags
	// CarriesDigests says that it restates a header for which IsDigestHeader is true. It applies from release.VersionRecoveryRules.
	CarriesDigests
)

// Has reports whether the set contains any member of other.
func (s CarriedState) Has(other CarriedState) bool { return s&other != 0 }

// FindCarriedState returns what a self-copy of source only copies. requested has the values that it
// states for registers; it keeps the others. owner is the effective owner of source.
func FindCarriedState(requested *Record, registers Registers, source *Record, owner UserID) (state CarriedState) {
	headers, grants := requested.Headers.Values, requested.ACL.Grants
	isRestatedContentHeader := func(header Pair) bool {
		return IsContentHeader(header.Name) && slices.Contains(source.Headers.Values, header)
	}
	if registers.Has(HeadersRegister) && slices.ContainsFunc(headers, isRestatedContentHeader) {
		state |= CarriesContentHeaders
	}
	isRestatedDigest := func(header Pair) bool {
		return IsDigestHeader(header) && slices.Contains(source.Headers.Values, header)
	}
	if registers.Has(HeadersRegister) && slices.ContainsFunc(headers, isRestatedDigest) {
		state |= CarriesDigests
	}
	if registers.Has(ACLRegister) && grants.Restates(source.ACL.Grants, owner) {
		state |= CarriesGrants
	}
	if registers.Has(ACLRegister) && !grants.IsShared(owner) && source.ACL.Grants.IsShared(owner) {
		state |= ResetsGrants
	}
	keepsHeaders := !registers.Has(HeadersRegister) || slices.Equal(selectComparedHeaders(headers), selectComparedHeaders(source.Headers.Values))
	keepsTags := !registers.Has(TagsRegister) || slices.Equal(sortPairs(requested.Tags.Values), sortPairs(source.Tags.Values))
	if keepsHeaders && keepsTags {
		state |= CarriesHeadersAndTags
	}
	return state
}

// DefaultContentType is the Content-Type that a read returns for an object that has none.
const DefaultContentType = "binary/octet-stream"

// contentMetadataMarkers occur in the names of the user metadata in which clients keep a digest of the body or its encryption envelope.
var contentMetadataMarkers = [...]string{"md5", "checksum", "chksum", "s3cmd-attrs", "x-amz-key", "x-amz-iv"}

// IsContentHeader reports whether the stored header with the lower-case name describes the bytes, and so is wrong for any other content.
func IsContentHeader(name string) bool {
	suffix, isUserMetadata := strings.CutPrefix(name, "x-amz-meta-")
	if !isUserMetadata {
		return name == "content-encoding"
	}
	return slices.ContainsFunc(contentMetadataMarkers[:], func(marker string) bool { return strings.Contains(suffix, marker) })
}

// contentQualifiers are the words by which a name says that a digest is that of the object's bytes.
const contentQualifiers = `(content|file|object|body|payload|data)`

// These patterns are part of the log's format. A false match lets an older upload cancel an acknowledged edit, so they are narrow.
var (
	// algorithmNamePattern matches a digest's algorithm as a whole word, so neither "natasha-1" nor "xxhdpi".
	algorithmNamePattern = regexp.MustCompile(`(^|[^a-z])` + contentQualifiers +
		`?(sha[-_]?(1|2|3|224|256|384|512)|crc[-_]?(32c?|64(nvme|ecma)?)|blake(2[bs]?|3)|xxh(ash)?(3|32|64|128)?|etag)(sum|hash|hex)?([^a-z0-9]|$)`)
	// digestNamePattern matches a whole name without an algorithm, so neither "geo-hash" nor "device-fingerprint".
	digestNamePattern = regexp.MustCompile(`^(` + contentQualifiers + `[-_]?)?(sha|crc|fingerprint)$`)
	// ambiguousNamePattern is like digestNamePattern for the words with other meanings, which also need digestValuePattern.
	ambiguousNamePattern = regexp.MustCompile(`^(` + contentQualifiers + `[-_]?)?(hash|digest)$`)
	// digestValuePattern matches a value that contains 32 bits in hexadecimal or 128 bits in base64.
	digestValuePattern = regexp.MustCompile(`[0-9a-fA-F]{8}|[0-9a-zA-Z+/]{22}`)
)

// IsDigestHeader reports whether header, whose name is in lower case, is user metadata with a digest of the bytes, beyond those that IsContentHeader knows.
func IsDigestHeader(header Pair) bool {
	suffix, isUserMetadata := strings.CutPrefix(header.Name, "x-amz-meta-")
	return isUserMetadata && (algorithmNamePattern.MatchString(suffix) || digestNamePattern.MatchString(suffix) ||
		(ambiguousNamePattern.MatchString(suffix) && digestValuePattern.MatchString(header.Value)))
}

// selectComparedHeaders returns headers in order, without those in which a client's copy differs from its source unasked:
// mc drops Expires and adds the tag count, and every client restates the default Content-Type.
func selectComparedHeaders(headers []Pair) []Pair {
	return slices.DeleteFunc(sortPairs(headers), func(header Pair) bool {
		return header.Name == "expires" || header.Name == "x-amz-meta-x-amz-tagging-count" || header == Pair{Name: "content-type", Value: DefaultContentType}
	})
}

// sortPairs returns a copy of pairs, ordered by name.
func sortPairs(pairs []Pair) []Pair {
	return slices.SortedStableFunc(slices.Values(pairs), func(x, y Pair) int { return strings.Compare(x.Name, y.Name) })
}

// RestatesResetGrants reports whether grants share the object again, and give no permission beyond a.ResetGrants.
// They may give fewer, because a bucket that ignores public ACLs hides those from the client.
func (a *ACL) RestatesResetGrants(grants Grants, owner UserID) bool {
	return grants.IsShared(owner) && grants.IsSubsetOf(a.ResetGrants, owner)
}
