package shardrpc

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// VersionScope selects the versions that a listing of objects includes.
type VersionScope uint8

// The values of ListQuery.Versions.
const (
	NullVersions    VersionScope = iota // All that an unversioned bucket has.
	CurrentVersions                     // Without the keys whose current version is a delete marker.
	AllVersions
)

// versionCursor iterates over CurrentVersions or AllVersions.
type versionCursor struct {
	versions *shard.VersionCursor
	query    *ListQuery
}

func (c *versionCursor) seek(name string) *ListEntry {
	versions, after := c.versions, c.query.After
	isValid := versions.Seek(object.Key{Bucket: c.query.Bucket, Name: name})
	switch {
	case !isValid || versions.Record == nil || versions.Key.Name != after.Name:
	case after.Version == nil:
		isValid = versions.Seek(object.Key{Bucket: c.query.Bucket, Name: name + "\x00"})
	case after.Version.GetPosition().Compare(versions.Record.GetPosition()) <= 0:
		isValid = versions.SkipThrough(after.Version.GetPosition())
	}
	return c.makeEntry(isValid)
}

func (c *versionCursor) next() *ListEntry {
	if c.query.Versions == CurrentVersions {
		return c.makeEntry(c.versions.NextKey())
	}
	return c.makeEntry(c.versions.Next())
}

func (c *versionCursor) close() error { return c.versions.Close() }

func (c *versionCursor) isAtHiddenKey() bool {
	return c.query.Versions == CurrentVersions && c.versions.IsAtHiddenKey()
}

func (c *versionCursor) makeEntry(isValid bool) *ListEntry {
	if isValid && c.isAtHiddenKey() {
		isValid = c.versions.SkipHiddenKeys()
	}
	if !isValid {
		return nil
	}
	record := c.versions.Record
	entry := &ListEntry{Position: ListPosition{Name: c.versions.Key.Name}, IsDeleted: record == nil || c.isAtHiddenKey()}
	if entry.IsDeleted {
		return entry
	}
	if entry.describeRecord(record); c.query.Versions == AllVersions {
		entry.Position.Version, entry.IsLatest = new(record.Content.GetVersionInfo()), c.versions.IsLatest
	}
	return entry
}
