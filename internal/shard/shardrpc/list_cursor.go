package shardrpc

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// cursor iterates over one shard's entries under the prefix of a query. Its
// methods return nil at the end or after an error, which close reports.
type cursor interface {
	seek(name string) *ListEntry // To the first entry whose name is at or above name.
	next() *ListEntry
	close() error
}

// mergeCursors returns the first query.Limit entries of the union of cursors,
// with names rolled up into common prefixes, and whether more follow. It seeks
// past a common prefix, so its cost follows the page and not the bucket.
func mergeCursors(cursors []cursor, query *ListQuery) (entries []ListEntry, hasMore bool) {
	heads := make([]*ListEntry, len(cursors))
	for index, source := range cursors {
		heads[index] = source.seek(max(query.Prefix, query.After.Name, query.From))
	}
	for {
		lowest := -1 // A node leads few shards, so a linear search is faster than a heap.
		for index, head := range heads {
			if head != nil && (lowest < 0 || head.Position.Compare(heads[lowest].Position) < 0) {
				lowest = index
			}
		}
		if lowest < 0 {
			return entries, false
		}
		entry := *heads[lowest]
		if prefix, found := findCommonPrefix(entry.Position.Name, query); found {
			entry = ListEntry{Position: ListPosition{Name: prefix}, IsPrefix: true}
		}
		if entry.Position.Compare(query.After) > 0 {
			if len(entries) == query.Limit {
				return entries, true
			}
			if heads[lowest].IsDeleted {
				return append(entries, *heads[lowest]), true
			}
			entries = append(entries, entry)
		}
		if !entry.IsPrefix {
			heads[lowest] = cursors[lowest].next()
			continue
		}
		for index, head := range heads {
			if head != nil && strings.HasPrefix(head.Position.Name, entry.Position.Name) {
				heads[index] = seekPastPrefix(cursors[index], entry.Position.Name)
			}
		}
	}
}

// findCommonPrefix returns name up to and including the first delimiter after the prefix.
func findCommonPrefix(name string, query *ListQuery) (string, bool) {
	index := strings.Index(name[len(query.Prefix):], query.Delimiter)
	if query.Delimiter == "" || index < 0 {
		return "", false
	}
	return name[:len(query.Prefix)+index+len(query.Delimiter)], true
}

func seekPastPrefix(source cursor, prefix string) *ListEntry {
	for end := len(prefix) - 1; end >= 0; end-- {
		if prefix[end] != 0xff {
			return source.seek(prefix[:end] + string([]byte{prefix[end] + 1}))
		}
	}
	return nil
}

func openCursor(replica *shard.Shard, query *ListQuery) (cursor, error) {
	prefix := object.Key{Bucket: query.Bucket, Name: query.Prefix}
	if query.Versions != NullVersions {
		versions, err := replica.NewVersionCursor(prefix)
		return &versionCursor{versions: versions, query: query}, err
	}
	if !query.IsUploads {
		records, err := replica.NewCursor(prefix)
		return recordCursor{records, query}, err
	}
	uploads, err := replica.ListLocalUploads(&prefix) // First, because they can turn into records.
	if err != nil {
		return nil, err
	}
	records, err := replica.NewCursor(prefix.MakeUploadPrefix())
	merged := &uploadCursor{records: recordCursor{records, query}}
	for _, upload := range uploads {
		position := ListPosition{Name: upload.Key.Name, Upload: &upload.ID}
		merged.local = append(merged.local, ListEntry{Position: position, Time: upload.CreatedAt, Owner: upload.Record.Content.Owner})
	}
	return merged, err
}

// recordCursor iterates over the records of objects or uploads.
type recordCursor struct {
	records *shard.Cursor
	query   *ListQuery
}

func (c recordCursor) seek(name string) *ListEntry {
	key := object.Key{Bucket: c.query.Bucket, Name: name}
	if after := c.query.After; c.query.IsUploads && after.Name == name && after.Upload != nil {
		key = key.MakeUploadKey(*after.Upload)
	} else if c.query.IsUploads {
		key = key.MakeUploadPrefix()
	}
	return c.makeEntry(c.records.Seek(key))
}

func (c recordCursor) next() *ListEntry { return c.makeEntry(c.records.Next()) }
func (c recordCursor) close() error     { return c.records.Close() }

func (c recordCursor) makeEntry(isValid bool) *ListEntry {
	if !isValid {
		return nil
	}
	key, record := c.records.Key, c.records.Record
	entry := &ListEntry{Position: ListPosition{Name: key.GetObjectKey().Name}, IsDeleted: record == nil}
	if c.query.IsUploads {
		entry.Position.Upload = new(key.GetUploadID())
	}
	if record != nil {
		entry.describeRecord(record)
	}
	return entry
}

func (e *ListEntry) describeRecord(record *object.Record) {
	e.Size, e.ETag, e.Time, e.Owner = record.Content.GetPlaintextSize(), record.Content.GetETag(), record.GetLastModified(), record.Content.Owner
}

// uploadCursor merges a shard's local uploads into its upload records. It only moves forward.
type uploadCursor struct {
	records  cursor
	record   *ListEntry // The current entry of records.
	hasEnded bool       // records has no further entry.
	local    []ListEntry
}

func (c *uploadCursor) seek(name string) *ListEntry {
	c.local = slices.DeleteFunc(c.local, func(entry ListEntry) bool { return entry.Position.Name < name })
	if !c.hasEnded {
		c.record = c.records.seek(name)
	}
	return c.selectLowest()
}

func (c *uploadCursor) next() *ListEntry {
	if c.selectLowest() == c.record {
		c.record = c.records.next()
	} else {
		c.local = c.local[1:]
	}
	return c.selectLowest()
}

func (c *uploadCursor) selectLowest() *ListEntry {
	if c.hasEnded = c.record == nil; len(c.local) > 0 && (c.hasEnded || c.local[0].Position.Compare(c.record.Position) <= 0) {
		return &c.local[0]
	}
	return c.record
}

func (c *uploadCursor) close() error { return c.records.close() }
