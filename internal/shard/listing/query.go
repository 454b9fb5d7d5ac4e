package listing

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
)

//go:generate go tool msgp -file query.go -o codec_gen.go -io=false -tests=false
//msgp:replace object.BucketID with:uint64
//msgp:replace object.UserID with:string
//msgp:replace VersionScope with:uint8
//msgp:vartuple Query Position Entry NodePage

// Query selects the objects or the multipart uploads of a bucket.
type Query struct {
	Bucket    object.BucketID
	IsUploads bool
	Versions  VersionScope
	Prefix    string
	Delimiter string
	// After excludes every entry up to it, and the common prefix that contains it.
	After Position
	Limit int
	// From is where an earlier round stopped reading deleted records. No lower name is read.
	From string
}

// MatchesPrefix reports whether a change to key can affect the listing.
func (q *Query) MatchesPrefix(key object.Key) bool {
	isPrefix, key := key.GetNamespace() == object.NamespacePrefixes, key.GetObjectKey()
	return key.Bucket == q.Bucket && (strings.HasPrefix(key.Name, q.Prefix) || isPrefix && strings.HasPrefix(q.Prefix, key.Name))
}

// Position orders the entries of a listing.
type Position struct {
	Name    string
	Upload  *object.UploadID    // Nil sorts after every upload of Name.
	Version *object.VersionInfo // Nil sorts after every version of Name.
}

// Compare orders positions by name, then by upload ID or from the highest version down.
func (p Position) Compare(other Position) int {
	switch {
	case p.Name != other.Name:
		return strings.Compare(p.Name, other.Name)
	case p.Upload != nil && other.Upload != nil:
		return bytes.Compare(p.Upload[:], other.Upload[:])
	case p.Version != nil && other.Version != nil:
		return other.Version.GetPosition().Compare(p.Version.GetPosition())
	}
	return cmp.Compare(other.countIDs(), p.countIDs())
}

func (p Position) countIDs() int {
	if p.Upload == nil && p.Version == nil {
		return 0
	}
	return 1
}

// Entry is an object, an upload or a common prefix.
type Entry struct {
	Position Position
	IsPrefix bool
	IsLatest bool // Set only for AllVersions.
	Size     int64
	ETag     string
	Time     int64 // Last-Modified of an object or the start of an upload, in Unix milliseconds.
	Owner    object.UserID
	// IsDeleted marks the deleted record at which a node stopped, to bound the work of one
	// request. It ends that node's reply, and is never part of a Page.
	IsDeleted bool
}

// NodePage is the answer of one node to a Query, for the shards that it leads.
type NodePage struct {
	Entries []Entry
	HasMore bool
}
